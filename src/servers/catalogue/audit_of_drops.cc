// The audit's steps for the copies that the groups have lately dropped. See dropped_copies.h.
#include "client/locate/locator.h"
#include "protocol/gates.h"
#include "protocol/group_counts.h"
#include "servers/catalogue/audit.h"
#include "servers/catalogue/file_table.h"

namespace wick::files {
namespace {

constexpr Duration kAskEvery = 5s;
// These outlast a receipt and a silent writer. A blob that is kept for longer is left to the survey.
constexpr int kMostTries = 24;
constexpr size_t kMostDropped = 1 << 18;

}  // namespace

void Audit::follow_drops() {
  for (;;) {
    loop_.sleep_for(kAskEvery);
    if (!is_open(Gate::dropped_copies, context_.replicas.version())) continue;
    const size_t groups = open_groups(*context_.session.locator().known()) - kFirstNameGroup;
    std::ignore = parallel_for(loop_, groups, groups, [&](size_t index) -> Result<void> {
      std::ignore = hear_of_drops(kFirstNameGroup + index);
      return {};
    });
    if (dropped_.empty() || !has_checked()) continue;
    advance_horizon(/*sparingly=*/false);
    for (auto next = dropped_.begin(); next != dropped_.end();) {
      proto::CopiesRequest request;
      request.set_server(context_.self);
      for (; next != dropped_.end() && std::cmp_less(request.blobs_size(), kCopiesPerPage); ++next)
        request.add_blobs(std::string(view_of(next->first)));
      if (!check_dropped(request)) break;
    }
  }
}

Result<void> Audit::hear_of_drops(GroupId group) {
  proto::DroppedRequest request;
  request.set_server(context_.self);
  for (bool has_more = true; has_more;) {
    request.set_after(drops_heard_[group]);
    const auto page = WICK_TRY(ledger_.list_dropped(context_.keys.server_pass(), request, via(group)));
    const bool fits = dropped_.size() + page.blobs_size() <= kMostDropped;
    // After so many drops, a whole survey at full speed is in proportion. The one at a start is so anyway.
    if (!fits || (page.has_gap() && request.after() != 0)) hurry();
    for (int row = 0; fits && row < page.blobs_size(); ++row)
      dropped_[WICK_TRY(fixed_field<BlobId>(page.blobs(row)))] = 0;
    drops_heard_[group] = page.through();
    has_more = page.has_more();
  }
  return {};
}

Result<void> Audit::check_dropped(const proto::CopiesRequest& request) {
  const Listing listing = WICK_TRY(list(request));
  for (const std::string& id : request.blobs()) {
    const BlobId blob = WICK_TRY(fixed_field<BlobId>(id));
    const bool is_listed = listing.files.contains(blob);
    bool is_left = false;
    for (const ShelfPointer& shelf : shelves_.all()) {
      const ChunkStore::Access access = WICK_TRY(shelf->store.access());
      const std::optional<Seal> seal = WICK_TRY(access.index().seal_of(blob));
      if (!seal) continue;
      WICK_TRY(erase_if_unwanted(*shelf, *seal, is_listed, listing.horizon));
      is_left |= !is_listed && WICK_TRY(access.index().seal_of(blob)).has_value();
    }
    if (!is_left || ++dropped_[blob] == kMostTries) dropped_.erase(blob);
  }
  return {};
}

}  // namespace wick::files
