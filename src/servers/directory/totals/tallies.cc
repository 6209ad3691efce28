#include "servers/directory/totals/tallies.h"

#include "servers/directory/keys.h"

namespace wick::directory {
namespace {

bool is_unsettled(const proto::TreeTally& tally) { return tally.has_changed() || !tally.owed().empty(); }

}  // namespace

void add_to(proto::Totals& sum, const proto::Totals& more, int sign) {
  const auto factor = static_cast<uint64_t>(int64_t{sign});
  sum.set_bytes(sum.bytes() + factor * more.bytes());
  sum.set_files(sum.files() + factor * more.files());
  sum.set_kept_bytes(sum.kept_bytes() + factor * more.kept_bytes());
  sum.set_kept_files(sum.kept_files() + factor * more.kept_files());
  sum.set_folders(sum.folders() + factor * more.folders());
  sum.set_loose_bytes(sum.loose_bytes() + factor * more.loose_bytes());
  sum.set_loose_files(sum.loose_files() + factor * more.loose_files());
}

bool is_zero(const proto::Totals& totals) { return totals.ByteSizeLong() == 0; }

proto::Totals whole_of(const proto::TreeTally& tally) {
  proto::Totals whole = tally.own();
  add_to(whole, tally.below());
  // A sealed tree is removed with all its names in it.
  if (tally.is_removed()) {
    whole.set_kept_bytes(whole.kept_bytes() + whole.bytes());
    whole.set_kept_files(whole.kept_files() + whole.files());
    whole.clear_bytes();
    whole.clear_files();
  }
  return whole;
}

bool exceeds(const proto::Totals& totals, const proto::TreeQuota& quota) {
  return (quota.has_bytes() && all_bytes(totals) > quota.bytes()) ||
         (quota.has_files() && totals.files() + totals.kept_files() + totals.loose_files() > quota.files());
}

proto::TreeTally& Tallies::at(uint64_t directory) {
  const auto [place, is_new] = loaded_.try_emplace(directory);
  Loaded& loaded = place->second;
  if (is_new) {
    if (auto stored = get_record<proto::TreeTally>(transaction_, key::tally(directory)))
      loaded.tally = *std::move(stored);
    loaded.was_unsettled = is_unsettled(loaded.tally);
  }
  return loaded.tally;
}

proto::TreeTally& Tallies::changing(uint64_t directory) {
  proto::TreeTally& tally = at(directory);
  tally.set_has_changed(true);
  return tally;
}

void Tallies::store() {
  for (const auto& [directory, loaded] : loaded_) {
    const proto::TreeTally& tally = loaded.tally;
    const bool unsettled = is_unsettled(tally);
    if (unsettled && !loaded.was_unsettled) transaction_.put(key::unsettled(directory), {});
    if (!unsettled && loaded.was_unsettled) transaction_.erase(key::unsettled(directory));
    if (tally.has_changed()) names_.totals().note_change(directory);
    if (unsettled || !is_zero(tally.own()) || !is_zero(tally.below()) || !is_zero(tally.told())) {
      transaction_.put(key::tally(directory), tally.SerializeAsString());
    } else {
      transaction_.erase(key::tally(directory));
    }
  }
  loaded_.clear();
}

}  // namespace wick::directory
