#include "servers/catalogue/giving_way.h"

#include "client/locate/locator.h"
#include "servers/catalogue/copy_check.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/placement.h"
#include "servers/common/growth.h"

namespace wick::files {
namespace {

constexpr Duration kCheckEvery = 500ms;
constexpr Duration kLeastRest = 2s;
constexpr Duration kLongestRest = 1min;
constexpr int kRestFactor = 10;
constexpr Duration kCallTime = 5s;
// The other holders read all that is given up.
constexpr Duration kDropTime = 1h;
// Compaction leaves about this share of a disk as waste.
constexpr uint64_t kSlackShare = 32;

// Nothing unless erasing the blob would make room on one of these shelves.
Result<std::optional<Seal>> erasable_seal(std::span<const ShelfPointer> shelves, const BlobId& blob) {
  for (const ShelfPointer& shelf : shelves) {
    if (shelf->store.in_doubt() || shelf->refuses_writes()) continue;
    if (auto seal = WICK_TRY(WICK_TRY(shelf->store.access()).index().seal_of(blob))) return seal;
  }
  return std::nullopt;
}

}  // namespace

GivingWay::GivingWay(ServerContext& context, Holdings& holdings, Audit& audit, Compactor& compactor)
    : context_(context), holdings_(holdings), audit_(audit), compactor_(compactor) {
  threads_.spawn([this] { run(); });
}

// Meeting any one of them is enough for a round. The cheapest for a waiting save comes first.
Result<std::vector<GivingWay::Demand>> GivingWay::demands() {
  const bool are_nearly_full = is_nearly_full(WICK_TRY(shelves_.space()));
  std::vector<Demand> found;
  for (const ShelfPointer& shelf : shelves_.all()) {
    if (loop_.now() >= shelf->wanted_until) continue;
    const uint64_t room = shelf->store.room(Need::ordinary);
    found.push_back(
        {{shelf},
         room > shelf->wanted_room ? 0 : shelf->wanted_room - room + shelf->store.capacity() / kSlackShare});
  }
  std::ranges::sort(found, {}, &Demand::bytes);
  if (!found.empty() && found.front().bytes == 0) found.clear();
  if (are_nearly_full) found.push_back({shelves_.all(), shelves_.excess()});
  return found;
}

Result<bool> GivingWay::is_pressed() { return !WICK_TRY(demands()).empty(); }

void GivingWay::run() {
  while (true) {
    const Instant started = loop_.now();
    const bool may_make_room = !is_pressed().value_or(false) || round().value_or(false);
    for (const ShelfPointer& shelf : shelves_.all()) shelf->store.set_making_room(may_make_room);
    loop_.sleep_for(may_make_room
                        ? kCheckEvery
                        : std::clamp(kRestFactor * (loop_.now() - started), kLeastRest, kLongestRest));
  }
}

// Returns whether more room may come.
Result<bool> GivingWay::round() {
  std::vector<GroupId> groups;
  WICK_TRY(for_each_name_group(context_, [&](GroupId group) -> Result<void> {
    if (WICK_TRY(has_surplus(group))) groups.push_back(group);
    return {};
  }));
  if (groups.empty() && !std::exchange(has_given_up_, false)) return false;
  audit_.await_round();
  while (WICK_TRY(is_pressed()) && WICK_TRY(compactor_.compact()) > 0) {
  }
  // What the audit cannot erase now would be given up again in every round.
  if (!WICK_TRY(is_pressed()) || !audit_.has_checked()) return true;
  bool some_are_fresh = false;
  for (const Demand& demand : WICK_TRY(demands())) {
    uint64_t bytes = demand.bytes;
    for (const GroupId group : groups) some_are_fresh |= WICK_TRY(give_up(group, demand.shelves, bytes));
    has_given_up_ = bytes < demand.bytes;
    if (has_given_up_) break;
  }
  return has_given_up_ || some_are_fresh;
}

Result<bool> GivingWay::has_surplus(GroupId group) {
  const auto totals = WICK_TRY(
      ledger_.totals(context_.keys.server_pass(), {}, context_.to_group(group, loop_.now() + kCallTime)));
  return std::ranges::any_of(totals.totals(), [&](const proto::HolderTotal& total) {
    const Places places = places_of(total);
    return is_surplus(*context_.session.locator().known(), places, context_.self) &&
           std::ranges::none_of(places, [&](ServerId server) { return is_unreliable(context_, server); });
  });
}

// Takes what goes off `bytes`. Returns whether it passed over copies that are too new to be erased.
Result<bool> GivingWay::give_up(GroupId group, std::span<const ShelfPointer> shelves, uint64_t& bytes) {
  bool some_are_fresh = false;
  proto::CopiesRequest request;
  request.set_server(context_.self);
  for (bool more = true; more && bytes > 0;) {
    const proto::CopiesPage page = WICK_TRY(ledger_.list_copies(
        context_.keys.server_pass(), request, context_.to_group(group, loop_.now() + kCallTime)));
    proto::Surplus surplus;
    surplus.set_server(context_.self);
    surplus.set_bytes(bytes);
    for (int row = 0; row < std::min(page.blobs_size(), page.files_size()); ++row) {
      const BlobId blob = WICK_TRY(fixed_field<BlobId>(page.blobs(row)));
      const std::optional<Seal> seal = WICK_TRY(erasable_seal(shelves, blob));
      if (seal && seal->stamp < page.horizon() && seal->released) {
        surplus.add_files(page.files(row));
      } else {
        some_are_fresh |= seal.has_value();
      }
    }
    const Via via = context_.to_group(group, loop_.now() + kDropTime);
    bytes -=
        std::min(bytes, WICK_TRY(ledger_.drop_surplus(context_.keys.server_pass(), surplus, via)).bytes());
    request.set_from(page.next());
    more = !page.next().empty();
  }
  return some_are_fresh;
}

}  // namespace wick::files
