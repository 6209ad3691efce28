#include "servers/catalogue/audit.h"

#include <spdlog/spdlog.h>

#include "client/locate/locator.h"
#include "servers/catalogue/file_table.h"
#include "servers/common/growth.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 5s;
constexpr Duration kAdmissionCheckEvery = 20ms;
constexpr Duration kRest = 10s;
constexpr Duration kRestAfterTrouble = 1s;
// Once the first survey is over, the audit sleeps this many times as long as it works.
constexpr int kIdleFactor = 20;
constexpr Duration kLongestPause = 200ms;
constexpr size_t kLocalPage = 4096;
constexpr size_t kMaxListed = 1 << 22;
constexpr uint64_t kUnknown = UINT64_MAX;
constexpr size_t kFetchWidth = 128;

}  // namespace

Audit::Audit(ServerContext& context, Holdings& holdings, Repairer& repairer)
    : context_(context),
      loop_(context.loop()),
      holdings_(holdings),
      repairer_(repairer),
      ledger_(context.kernel()),
      threads_(loop_) {
  threads_.spawn([this] { run(); });
}

Via Audit::via(GroupId group) const { return context_.to_group(group, loop_.now() + kCallTime); }

void Audit::run() {
  while (true) {
    const Result<std::vector<uint64_t>> lacking = survey();
    rounds_ended_ = rounds_begun_;
    changed_.notify_all();
    uint64_t owed = 0;
    if (lacking && !lacking->empty()) {
      spdlog::info("fetching {} files that are missing from this server", lacking->size());
      std::ignore = parallel_for(loop_, lacking->size(), kFetchWidth, [&](size_t index) -> Result<void> {
        const Result<void> fetched = fetch((*lacking)[index], owed);
        if (fetched || fetched.error().code == Code::not_found) --missing_;
        return {};
      });
    }
    if (lacking && has_checked() && owed != kUnknown) holdings_.chunk_store().set_owed(owed);
    changed_.wait_for([&] { return is_hurried(); },
                      loop_.now() + (lacking && missing_ == 0 ? kRest : kRestAfterTrouble));
    ++rounds_begun_;

    // Just after the clock has started or jumped, it does not tell how old earlier receipts are. Counting on
    // from their own stamps does, so a server that keeps restarting still erases.
    const uint64_t now = is_steady() ? holdings_.stamp_now() : inherited_time();
    // A failure only puts off erasing. An idle server commits nothing, since all its stamps are below the
    // horizon already.
    if (now > horizon_ + kReceiptLife.count() && horizon_ <= holdings_.newest_stamp())
      std::ignore = raise_horizon(now - kReceiptLife.count());
  }
}

void Audit::await_round() {
  rounds_wanted_ = rounds_begun_ + 1;
  changed_.notify_all();
  changed_.wait_for([&] { return !is_hurried(); });
}

bool Audit::is_steady() const { return loop_.now() >= holdings_.clock_set_at() + kReceiptLife; }

uint64_t Audit::inherited_time() const {
  return inherited_stamp_ == 0 ? 0 : inherited_stamp_ + (loop_.now() - inherited_at_).count();
}

void Audit::inherit(uint64_t stamp) {
  if (stamp <= inherited_time()) return;
  inherited_stamp_ = stamp;
  inherited_at_ = loop_.now();
}

Result<void> Audit::raise_horizon(uint64_t stamp) {
  proto::Horizon horizon;
  horizon.set_server(context_.self);
  horizon.set_stamp(stamp);
  WICK_TRY(for_each_name_group(context_, [&](GroupId group) -> Result<void> {
    WICK_TRY(ledger_.raise_horizon(context_.keys.server_pass(), horizon, via(group)));
    return {};
  }));
  horizon_ = horizon.stamp();
  return {};
}

// A listing is final only once the group refuses the receipts of earlier runs.
Result<proto::CopiesPage> Audit::page_of(GroupId group, const proto::CopiesRequest& request) {
  while (true) {
    auto page = WICK_TRY(ledger_.list_copies(context_.keys.server_pass(), request, via(group)));
    if (page.run() == holdings_.run()) return page;
    proto::NewRun run;
    run.set_server(context_.self);
    run.set_run(holdings_.run());
    run.set_after(page.run());
    WICK_TRY(ledger_.start_run(context_.keys.server_pass(), run, via(group)));
  }
}

Result<Audit::Listing> Audit::list_from(const std::string& from) {
  proto::CopiesRequest request;
  request.set_server(context_.self);
  request.set_from(from);
  Listing listing;
  WICK_TRY(for_each_name_group(context_, [&](GroupId group) -> Result<void> {
    const proto::CopiesPage page = WICK_TRY(page_of(group, request));
    // An earlier run of this server may have had a clock that was ahead.
    holdings_.advance_clock_to(page.horizon() + kReceiptLife.count());
    inherit(page.horizon() + kReceiptLife.count());
    listing.horizon = std::min(listing.horizon, page.horizon());
    for (int row = 0; row < std::min(page.blobs_size(), page.files_size()); ++row) {
      listing.files[WICK_TRY(fixed_field<BlobId>(page.blobs(row)))] = page.files(row);
    }
    if (!page.next().empty() && (listing.next.empty() || page.next() < listing.next))
      listing.next = page.next();
    return {};
  }));
  return listing;
}

// Returns where the next page starts; empty after the last.
Result<std::string> Audit::compare_page(const std::string& from, std::vector<uint64_t>& lacking,
                                        uint64_t& count) {
  Listing listing = WICK_TRY(list_from(from));
  const std::vector<Seal> held =
      WICK_TRY(WICK_TRY(holdings_.chunk_store().access()).index().seals(from, kLocalPage));
  const auto in_page = [&](const BlobId& blob) {
    return listing.next.empty() || view_of(blob) < listing.next;
  };
  if (held.size() == kLocalPage && in_page(held.back().blob.id)) listing.next = view_of(held.back().blob.id);

  for (const Seal& seal : held) {
    if (!in_page(seal.blob.id)) continue;
    holdings_.note_stamp(seal.stamp);
    // If the wall clock was set back, a fresh blob is below the horizon. Its receipt will be renewed from it.
    const bool may_be_fresh = !is_steady() && holdings_.is_by_wall_clock(seal.stamp);
    if (!may_be_fresh) inherit(seal.stamp);
    if (listing.files.erase(seal.blob.id) > 0 || seal.stamp >= listing.horizon || may_be_fresh) {
      WICK_TRY(holdings_.release_if_idle(seal));
    } else {
      WICK_TRY(holdings_.erase(seal));
      loop_.yield();
    }
  }
  for (const auto& [blob, file] : listing.files) {
    if (!in_page(blob)) break;
    ++count;
    if (lacking.size() < kMaxListed) lacking.push_back(file);
  }
  return listing.next;
}

Result<std::vector<uint64_t>> Audit::survey() {
  // The only server has nobody to admit it.
  while (!require_admitted(context_) && context_.session.locator().known()->servers_size() != 1)
    loop_.sleep_for(kAdmissionCheckEvery);
  WICK_TRY(holdings_.chunk_store().access());
  const uint64_t opening = holdings_.chunk_store().openings();
  std::vector<uint64_t> lacking;
  uint64_t count = 0;
  std::string from;
  do {
    const Instant started = loop_.now();
    from = WICK_TRY(compare_page(from, lacking, count));
    missing_ = std::max(missing_, count);
    if (has_checked() && missing_ == 0 && !is_hurried())
      loop_.sleep_for(std::min(kLongestPause, kIdleFactor * (loop_.now() - started)));
  } while (!from.empty());
  missing_ = count;
  checked_opening_ = opening;
  ++loop_.counter("file_audits_total");
  return lacking;
}

Result<void> Audit::fetch(uint64_t file, uint64_t& owed) {
  proto::FileReference request;
  request.set_file(file);
  auto described = ledger_.describe(context_.keys.server_pass(), request, via(group_of(file)));
  if (!described && described.error().code != Code::not_found) owed = kUnknown;
  const proto::FileRecord record = WICK_TRY(std::move(described));
  const Content content = WICK_TRY(Content::parse(record.content()));
  if (std::ranges::count(content.places, context_.self) == 0) return {};
  const auto restored =
      repairer_.restore({content.blob, record.size(), content.root}, content.places, Need::ordinary);
  if (restored) return {};
  // A file of which no server has a good copy will never need the room.
  if (owed != kUnknown && restored.error().code != Code::corrupt) owed += record.size();
  return fail(restored.error());
}

}  // namespace wick::files
