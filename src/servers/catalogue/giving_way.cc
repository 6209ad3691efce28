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

}  // namespace

GivingWay::GivingWay(ServerContext& context, Holdings& holdings, Audit& audit, Compactor& compactor)
    : context_(context), holdings_(holdings), audit_(audit), compactor_(compactor) {
  threads_.spawn([this] { run(); });
}

Result<bool> GivingWay::is_pressed() { return is_nearly_full(WICK_TRY(shelves_.space())); }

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
  if (!WICK_TRY(is_pressed())) return true;
  const uint64_t excess = shelves_.excess();
  uint64_t bytes = excess;
  bool some_are_fresh = false;
  for (const GroupId group : groups) some_are_fresh |= WICK_TRY(give_up(group, bytes));
  has_given_up_ = bytes < excess;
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
Result<bool> GivingWay::give_up(GroupId group, uint64_t& bytes) {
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
      const Result<Seal> seal = holdings_.seal_of(blob);
      if (!seal && seal.error().code != Code::corrupt) return fail(seal.error());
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
