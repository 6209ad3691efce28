#include "servers/catalogue/audit.h"

#include <spdlog/spdlog.h>

#include "client/locate/locator.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/refill.h"
#include "servers/common/growth.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 5s;
constexpr Duration kAdmissionCheckEvery = 20ms;
constexpr Duration kRest = 10s;
constexpr Duration kRestAfterTrouble = 1s;
// This outlasts a rest, and an ordinary start or election.
constexpr Duration kPatience = 15s;
// Once the first survey is over, the audit sleeps this many times as long as it works.
constexpr int kIdleFactor = 20;
constexpr Duration kLongestPause = 200ms;
constexpr size_t kLocalPage = 4096;
constexpr size_t kMaxListed = 1 << 22;
constexpr int kRowsPerTurn = 64;
constexpr Duration kPauseBetweenRows = 5ms;
constexpr size_t kRehouseWidth = 16;

}  // namespace

Audit::Audit(ServerContext& context, Holdings& holdings, Restorer& restorer, Repairer& repairer)
    : context_(context),
      loop_(context.loop()),
      holdings_(holdings),
      restorer_(restorer),
      repairer_(repairer),
      ledger_(context.kernel()),
      threads_(loop_) {
  threads_.spawn([this] { run(); });
  threads_.spawn([this] { follow_drops(); });
}

Via Audit::via(GroupId group) const { return context_.to_group(group, loop_.now() + kCallTime); }

void Audit::run() {
  for (Instant patient_until = loop_.now() + kPatience;;) {
    Result<Findings> findings = survey();
    rounds_ended_ = rounds_begun_;
    changed_.notify_all();
    const bool is_calm = findings && findings->homeless.empty();
    if (findings || loop_.now() >= patient_until) {
      findings ? act_on(std::move(*findings)) : fetch_meanwhile();
      patient_until = loop_.now() + kPatience;
    }
    const Instant end = loop_.now() + (is_calm && missing_ == 0 ? kRest : kRestAfterTrouble);
    // A disk that is added or comes back cuts the rest short too.
    do {
      changed_.wait_for([&] { return is_hurried(); }, std::min(end, loop_.now() + kRestAfterTrouble));
    } while (!is_hurried() && has_checked() && loop_.now() < end);
    ++rounds_begun_;
    // Hurried rounds may come twice a second.
    advance_horizon(/*sparingly=*/is_hurried());
  }
}

// Sparingly, it commits nothing until that would pass some blob's stamp.
void Audit::advance_horizon(bool sparingly) {
  // Just after the clock has started or jumped, it does not tell how old earlier receipts are. Counting on
  // from their own stamps does, so a server that keeps restarting still erases.
  const uint64_t now = is_steady() ? holdings_.stamp_now() : inherited_time();
  const uint64_t to_pass = sparingly ? std::max(horizon_, std::min(oldest_unexpired_, now)) : horizon_;
  // A failure only puts off erasing. An idle server commits nothing, since all its stamps are below the
  // horizon already.
  if (now > to_pass + kReceiptLife.count() && horizon_ <= holdings_.newest_stamp())
    std::ignore = raise_horizon(now - kReceiptLife.count());
}

// It stops once the shelves have changed, since what is lacking then may be more urgent.
void Audit::act_on(Findings findings) {
  if (!findings.lacking.empty())
    spdlog::info("fetching {} files that are missing from this server", findings.lacking.size());
  Refill refill(context_, shelves_, restorer_, [this] { return has_checked(); }, missing_);
  if (const std::optional<uint64_t> owed = refill.fetch_all(std::move(findings.lacking));
      owed && has_checked()) {
    for (const ShelfPointer& shelf : shelves_.all()) shelf->store.set_owed(*owed);
  }
  refill.give_away(findings.homeless, /*may_drop=*/true);
  std::ignore =
      parallel_for(loop_, findings.doubled.size(), kRehouseWidth, [&](size_t index) -> Result<void> {
        if (!has_checked()) return fail(Code::busy);
        const Result<void> single = holdings_.rehouse(findings.doubled[index]);
        if (!single && single.error().code == Code::corrupt) repairer_.report(findings.doubled[index]);
        return {};
      });
}

Result<void> Audit::list_lacking(GroupId group, std::vector<uint64_t>& files) {
  proto::CopiesRequest request;
  request.set_server(context_.self);
  do {
    const proto::CopiesPage page = WICK_TRY(page_of(group, request));
    for (int row = 0; row < std::min(page.blobs_size(), page.files_size()); ++row) {
      const BlobId blob = WICK_TRY(fixed_field<BlobId>(page.blobs(row)));
      if (!WICK_TRY(holdings_.is_sealed_on_open_shelf(blob))) files.push_back(page.files(row));
      if (row % kRowsPerTurn == 0) loop_.sleep_for(kPauseBetweenRows);
    }
    request.set_from(page.next());
  } while (!request.from().empty() && files.size() < kMaxListed);
  return {};
}

// A survey needs every group and every shelf, but fetching is safe without them. What a shelf turns out to
// have had all along is found twice by the next survey.
void Audit::fetch_meanwhile() {
  const bool is_settled = shelves_.is_settled();
  if (is_settled ? has_checked() && missing_ == 0 : !shelves_.has_absentees()) return;
  const uint64_t changes = shelves_.changes();
  std::vector<uint64_t> files;
  const size_t groups = open_groups(*context_.session.locator().known()) - kFirstNameGroup;
  std::ignore = parallel_for(loop_, groups, groups, [&](size_t index) -> Result<void> {
    std::ignore = list_lacking(kFirstNameGroup + index, files);
    return {};
  });
  uint64_t missing = files.size();
  // Copies that may prove needless must not make third ones give way.
  const uint64_t spared = shelves_.largest_capacity() / (is_settled ? 10 : 4);
  const uint64_t room = shelves_.most_room(Need::ordinary);
  Refill(
      context_, shelves_, restorer_, [&] { return shelves_.changes() == changes; }, missing)
      .fetch_what_fits(files, room - std::min(room, spared));
}

void Audit::hurry() {
  rounds_wanted_ = rounds_begun_ + 1;
  changed_.notify_all();
}

void Audit::await_round() {
  hurry();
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
  horizon_ = std::max(horizon_, horizon.stamp());
  return {};
}

// A listing is final only once the group refuses the receipts of earlier runs.
Result<proto::CopiesPage> Audit::page_of(GroupId group, const proto::CopiesRequest& request) {
  while (true) {
    const auto ask =
        request.blobs().empty() ? &proto::LedgerStub::list_copies : &proto::LedgerStub::find_copies;
    auto page = WICK_TRY((ledger_.*ask)(context_.keys.server_pass(), request, via(group)));
    if (page.run() == holdings_.run()) return page;
    proto::NewRun run;
    run.set_server(context_.self);
    run.set_run(holdings_.run());
    run.set_after(page.run());
    WICK_TRY(ledger_.start_run(context_.keys.server_pass(), run, via(group)));
  }
}

Result<Audit::Listing> Audit::list(const proto::CopiesRequest& request) {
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

// If the wall clock was set back, a fresh blob is below the horizon. Its receipt will be renewed from it.
bool Audit::may_be_fresh(const Seal& seal) const {
  return !is_steady() && holdings_.is_by_wall_clock(seal.stamp);
}

Result<void> Audit::erase_if_unwanted(Shelf& shelf, const Seal& seal, bool is_listed, uint64_t horizon) {
  repairer_.note_listing(seal.blob.id, is_listed);
  if (is_listed || seal.stamp >= horizon || may_be_fresh(seal) || !shelf.has_shown_points)
    return holdings_.release_if_idle(shelf, seal, is_listed);
  WICK_TRY(holdings_.erase(shelf, seal));
  loop_.yield();
  return {};
}

// Returns where the next page starts; empty after the last.
Result<std::string> Audit::compare_page(const std::string& from, Findings& findings) {
  proto::CopiesRequest request;
  request.set_server(context_.self);
  request.set_from(from);
  Listing listing = WICK_TRY(list(request));
  const auto in_page = [&](const BlobId& blob) {
    return listing.next.empty() || view_of(blob) < listing.next;
  };
  const std::vector<ShelfPointer> shelves = shelves_.all();
  std::vector<std::pair<Shelf*, Seal>> held;
  for (const ShelfPointer& shelf : shelves) {
    const size_t limit = kLocalPage / shelves.size();
    const std::vector<Seal> seals = WICK_TRY(WICK_TRY(shelf->store.access()).index().seals(from, limit));
    if (seals.size() == limit && in_page(seals.back().blob.id)) listing.next = view_of(seals.back().blob.id);
    for (const Seal& seal : seals) held.emplace_back(shelf.get(), seal);
  }

  std::map<BlobId, uint64_t> found;
  for (const auto& [shelf, seal] : held) {
    const BlobId& blob = seal.blob.id;
    if (!in_page(blob)) continue;
    holdings_.note_stamp(seal.stamp);
    if (seal.stamp >= listing.horizon) oldest_unexpired_ = std::min(oldest_unexpired_, seal.stamp);
    if (!may_be_fresh(seal)) inherit(seal.stamp);
    if (found.contains(blob) && findings.doubled.size() < kMaxListed) findings.doubled.push_back(blob);
    found.insert(listing.files.extract(blob));
    const auto listed = found.find(blob);
    if (listed != found.end() && shelf->retiring && findings.homeless.size() < kMaxListed &&
        shelves_.most_room(Need::ordinary) <= room_for_blob(seal.blob.size))
      findings.homeless.push_back(listed->second);
    WICK_TRY(erase_if_unwanted(*shelf, seal, listed != found.end(), listing.horizon));
  }
  for (const auto& [blob, file] : listing.files) {
    if (!in_page(blob)) break;
    ++findings.missing;
    if (findings.lacking.size() < kMaxListed) findings.lacking.push_back(file);
  }
  return listing.next;
}

Result<Audit::Findings> Audit::survey() {
  // The only server has nobody to admit it.
  while (!require_admitted(context_) && context_.session.locator().known()->servers_size() != 1)
    loop_.sleep_for(kAdmissionCheckEvery);
  WICK_TRY(shelves_.settle());
  const uint64_t changes = shelves_.changes();
  Findings findings;
  oldest_unexpired_ = UINT64_MAX;
  std::string from;
  do {
    const Instant started = loop_.now();
    from = WICK_TRY(compare_page(from, findings));
    missing_ = std::max(missing_, findings.missing);
    if (has_checked() && missing_ == 0 && !is_hurried())
      loop_.sleep_for(std::min(kLongestPause, kIdleFactor * (loop_.now() - started)));
  } while (!from.empty());
  missing_ = findings.missing;
  checked_changes_ = changes;
  ++loop_.counter("file_audits_total");
  return findings;
}

}  // namespace wick::files
