// The lease table's side of a change: whom to tell, and whom to wait for.
#include <algorithm>

#include "platform/encoding.h"
#include "replica/leases/lease_table.h"

namespace wick {
namespace {

constexpr size_t kMaxNoticesForEachHolder = 2048;
constexpr size_t kMaxWarnings = 64;

// A directory's *heat* measures how often it changes. Each change that another node would have to hear of
// adds a unit, and one unit drains away in this time.
constexpr Duration kHeatUnit = 2s;
constexpr Duration kTooHot = 4 * kHeatUnit;
constexpr Duration kHottest = 12 * kHeatUnit;
constexpr size_t kHeatSlots = 1021;

}  // namespace

void LeaseTable::changed(uint64_t index, std::span<const Topic> topics, uint64_t changer) {
  if (!leading_) return;
  for (const Topic& topic : topics) {
    recent_changes_.note(index, topic);
    if (topic.name.empty()) {
      object_changed(index, topic);
    } else {
      name_changed(index, topic, changer);
    }
  }
  if (unsettled_.empty() || unsettled_.back()->index != index) return;
  std::ranges::copy(topics, std::back_inserter(unsettled_.back()->topics));
  prune();
}

std::vector<LeaseHolder*> LeaseTable::holders_with(uint64_t object) const {
  std::vector<LeaseHolder*> holders;
  for (const auto& [id, holder] : holders_) {
    if (kind_of(object) == ObjectKind::removed_account || holder->objects.may_have(object))
      holders.push_back(holder.get());
  }
  return holders;
}

void LeaseTable::object_changed(uint64_t index, const Topic& topic) {
  const uint64_t object = topic.object;
  ++object_changes_;
  if (is_frozen(object) && sequence_of(object) == 0) return slot_ended(index, slot_of(object));
  std::vector<LeaseHolder*> holders = holders_with(object);
  rely_on_warnings(index, topic, holders);
  // Other changes do not wait for a claim's notices, so they must still send their own.
  if (topic.claimed_by != 0) return notify(index, topic, holders);
  for (const std::string& key : {big_endian(object), entries_key(object)}) {
    for (LeaseHolder* holder : others_covering(key, 0)) uncover(*holder, key);
  }
  notify(index, topic, holders);
}

// Each holder hears of its own directories, until it has more notices than are kept and must start afresh.
void LeaseTable::slot_ended(uint64_t index, uint16_t slot) {
  for (const auto& [id, holder] : holders_) {
    auto each = holder->frozen.lower_bound({slot, 0});
    for (size_t told = 0;
         each != holder->frozen.end() && each->first == slot && told <= kMaxNoticesForEachHolder;
         ++told, each = holder->frozen.erase(each)) {
      if (const std::string key = big_endian(each->second); holder->covered_names.contains(key))
        uncover(*holder, key);
      notify(index, {each->second}, {holder.get()});
    }
  }
}

std::vector<LeaseHolder*> LeaseTable::others_covering(const std::string& key, uint64_t changer) const {
  const auto found = covered_.find(key);
  std::vector<LeaseHolder*> holders = found == covered_.end() ? std::vector<LeaseHolder*>() : found->second;
  std::erase_if(holders,
                [&](const LeaseHolder* holder) { return holder->departed || holder->id == changer; });
  return holders;
}

// Gives the notice's number, or 0 if none was sent.
uint64_t LeaseTable::warn(LeaseHolder& holder, const Topic& topic) {
  if (holder.expires <= loop_.now() || holder.notices.size() >= kMaxNoticesForEachHolder) return 0;
  holder.notices.push_back({topic, nullptr, holder.expires});
  holder.has_news.notify_all();
  ++notices_sent_;
  return holder.last_notice();
}

void LeaseTable::wait_for_warning(uint64_t index, LeaseHolder& holder, uint64_t number) {
  ++loop_.counter("lease_notices_ahead_total");
  if (number <= holder.dropped || holder.expires <= loop_.now()) return;
  LeaseHolder::Notice& notice = holder.notices[number - holder.dropped - 1];
  WICK_CHECK(!notice.change);
  notice.change = change_at(index);
  notice.lease_end = holder.expires;
  notice.change->waiting_for.insert(holder.expires);
}

std::shared_ptr<void> LeaseTable::forewarn(uint64_t directory, std::string_view name, uint64_t changer) {
  if (name.empty()) return nullptr;
  const Topic topic = {directory, std::string(name)};
  const std::string one = big_endian(directory) + topic.name;
  for (LeaseHolder* holder : others_covering(one, changer)) {
    if (uint64_t& warned = holder->covered_names.at(one).warning; warned == 0) warned = warn(*holder, topic);
  }
  return forewarn_mirrors(
      directory, changer,
      too_hot(directory) ? nullptr : warn_all(topic, others_covering(big_endian(directory), changer)));
}

std::shared_ptr<void> LeaseTable::forewarn(const Topic& object) {
  return warn_all(object, holders_with(object.object));
}

std::shared_ptr<void> LeaseTable::warn_all(const Topic& topic, const std::vector<LeaseHolder*>& holders) {
  if (warnings_.size() >= kMaxWarnings) return nullptr;
  Warning warning{topic, {}};
  for (LeaseHolder* holder : holders) {
    if (const uint64_t number = warn(*holder, topic); number != 0)
      warning.told.push_back({holders_.at(holder->id), number, holder->covers_of(topic.object)});
  }
  if (warning.told.empty()) return nullptr;
  const auto kept = warnings_.insert(warnings_.end(), std::move(warning));
  return {this, [this, kept](void*) { warnings_.erase(kept); }};
}

// Removes from `holders` those that `forewarn` has already told. The first change to the name uses up all its
// warnings, since that change's own sender caches the result.
void LeaseTable::rely_on_warnings(uint64_t index, const Topic& topic, std::vector<LeaseHolder*>& holders) {
  for (Warning& warning : warnings_) {
    if (warning.topic.object != topic.object || warning.topic.name != topic.name ||
        warning.topic.claimed_by != topic.claimed_by)
      continue;
    for (const auto& [holder, number, covers] : std::exchange(warning.told, {})) {
      if (holder->covers_of(topic.object) == covers && std::erase(holders, holder.get()) != 0)
        wait_for_warning(index, *holder, number);
    }
  }
}

const std::shared_ptr<UnsettledChange>& LeaseTable::change_at(uint64_t index) {
  // Changes come in the order of the log.
  WICK_CHECK(unsettled_.empty() || unsettled_.back()->index <= index);
  if (unsettled_.empty() || unsettled_.back()->index != index)
    unsettled_.push_back(std::make_shared<UnsettledChange>(loop_, index));
  return unsettled_.back();
}

void LeaseTable::name_changed(uint64_t index, const Topic& topic, uint64_t changer) {
  // A changer has already dropped the names that it changes, but may not know which directories' times and
  // link counts it has set.
  const bool is_implied = topic.name == kDirectoryTime || kind_of(topic.object) == ObjectKind::link_sets;
  const uint64_t informed = is_implied ? 0 : changer;
  const std::string whole = big_endian(topic.object);
  const std::string one = whole + topic.name;
  const std::vector<LeaseHolder*> of_whole = others_covering(whole, informed);
  const std::vector<LeaseHolder*> of_name =
      topic.name == kDirectoryTime ? std::vector<LeaseHolder*>() : others_covering(one, informed);
  const bool is_mirrored = tell_mirrors(index, topic.object, informed);
  add_heat(topic.object, changer, is_mirrored || !of_whole.empty() || !of_name.empty());

  for (LeaseHolder* holder : of_name) {
    const uint64_t warning = holder->covered_names.at(one).warning;
    uncover(*holder, one);
    warning != 0 ? wait_for_warning(index, *holder, warning) : notify(index, topic, {holder});
  }
  if (topic.outdated_version != 0) entry_changed(index, topic, changer);
  std::vector<LeaseHolder*> unwarned = of_whole;
  rely_on_warnings(index, topic, unwarned);
  if (of_whole.empty()) return;
  if (!too_hot(topic.object)) return notify(index, topic, unwarned);
  ++loop_.counter("lease_hot_directories_total");
  for (LeaseHolder* holder : of_whole) uncover(*holder, whole);
  notify(index, {topic.object}, of_whole);
}

void LeaseTable::entry_changed(uint64_t index, const Topic& topic, uint64_t changer) {
  const std::string key = entries_key(topic.object);
  std::vector<LeaseHolder*> running;
  std::vector<LeaseHolder*> idle;
  for (LeaseHolder* holder : others_covering(key, 0)) {
    if (holder->covered_names.at(key).version < topic.outdated_version) continue;
    if (holder->id == changer) {
      // The changer will cache the result, so its cover is raised to the new version.
      cover_names(*holder, topic);
    } else {
      (holder->expires > loop_.now() ? running : idle).push_back(holder);
    }
  }
  notify(index, topic, running);
  // One notice for the whole directory keeps an idle holder's notices from overflowing.
  for (LeaseHolder* holder : idle) uncover(*holder, key);
  notify(index, {topic.object}, idle);
}

void LeaseTable::add_heat(uint64_t directory, uint64_t changer, bool notifies) {
  heat_.resize(kHeatSlots);
  Heat& heat = heat_[directory % kHeatSlots];
  const Instant now = loop_.now();
  if (heat.directory != directory) {
    // The table has collisions, and a quiet directory must not replace a hot one there.
    if (!notifies && heat.cool_at > now + kHeatUnit) return;
    heat = {directory, changer};
  }
  if (notifies || heat.changer != changer) {
    heat.cool_at = std::min(std::max(heat.cool_at, now) + kHeatUnit, now + kHottest);
  }
  heat.changer = changer;
}

bool LeaseTable::too_hot(uint64_t directory) const {
  if (heat_.empty()) return false;
  const Heat& heat = heat_[directory % kHeatSlots];
  return heat.directory == directory && heat.cool_at > loop_.now() + kTooHot;
}

void LeaseTable::notify(uint64_t index, const Topic& topic, const std::vector<LeaseHolder*>& holders) {
  if (holders.empty()) return;
  const Instant now = loop_.now();
  const std::shared_ptr<UnsettledChange>& change = change_at(index);
  // The notice for a name in a hot directory is for all its names.
  if (topic.name.empty()) change->topics.push_back(topic);
  for (LeaseHolder* holder : holders) {
    const bool running = holder->expires > now;
    if (running) {
      change->waiting_for.insert(holder->expires);
      ++notices_sent_;
    }
    if (holder->notices.size() >= kMaxNoticesForEachHolder) {
      // The holder will never acknowledge this notice, so the change waits for its lease to run out.
      holder->overflowed = true;
      continue;
    }
    holder->notices.push_back({topic, running ? change : nullptr, holder->expires});
    holder->has_news.notify_all();
  }
}

void LeaseTable::prune() {
  const Instant now = loop_.now();
  std::erase_if(unsettled_, [&](const auto& change) { return change->settled_at() <= now; });
}

template <typename Matches>
bool LeaseTable::wait_for_changes(uint64_t index, Matches matches) {
  const uint64_t reign = reign_;
  const auto deposed = [&] { return reign != reign_; };
  if (predecessor_leases_end_ != Instant::min()) {
    if (reign_ended_.wait_for(deposed, predecessor_leases_end_)) return false;
    predecessor_leases_end_ = Instant::min();
  }
  if (unsettled_.empty()) return leading_;
  prune();
  std::vector<std::shared_ptr<UnsettledChange>> changes;
  for (const auto& change : unsettled_) {
    if (change->index <= index && std::ranges::any_of(change->topics, matches)) changes.push_back(change);
  }
  for (const auto& change : changes) {
    while (!deposed() && change->settled_at() > loop_.now()) {
      if (!change->done.wait(change->settled_at())) ++leases_waited_out_;
    }
    if (deposed()) return false;
  }
  return leading_;
}

bool LeaseTable::settle(uint64_t index, std::span<const Topic> topics) {
  if (topics.empty()) return true;
  // The changes and the read can both have thousands of topics. The read's are sorted only if there is
  // something to wait for.
  using Key = std::pair<uint64_t, std::string_view>;
  std::vector<Key> sorted;
  return wait_for_changes(index, [&](const Topic& changed) {
    // A claim makes nothing stale until it has been granted, so only the grant waits. A mount cannot drop a
    // directory's names while a call in it is waiting, and that call would otherwise wait for the lease to
    // end.
    if (changed.claimed_by != 0 && std::ranges::count(topics, changed.claimed_by, &Topic::claimed_by) == 0)
      return false;
    if (sorted.empty()) {
      for (const Topic& topic : topics) sorted.emplace_back(topic.object, topic.name);
      std::ranges::sort(sorted);
    }
    const auto first = std::ranges::lower_bound(sorted, Key(changed.object, {}));
    if (first == sorted.end() || first->first != changed.object) return false;
    return changed.name.empty() || first->second.empty() ||
           std::binary_search(first, sorted.end(), Key(changed.object, changed.name));
  });
}

bool LeaseTable::settle_all(uint64_t index) {
  return wait_for_changes(index, [](const Topic&) { return true; });
}

}  // namespace wick
