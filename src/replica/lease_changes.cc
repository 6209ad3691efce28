// The lease table's side of a change: whom to tell, and whom to wait for.
#include <algorithm>

#include "platform/encoding.h"
#include "replica/lease_table.h"

namespace wick {
namespace {

constexpr size_t kMaxNoticesForEachHolder = 2048;
constexpr size_t kMaxWarnings = 64;

// Each change that another node would have to hear of adds a unit of heat, and a unit takes this long to go.
constexpr Duration kHeatUnit = 2s;
constexpr Duration kTooHot = 4 * kHeatUnit;
constexpr Duration kHottest = 12 * kHeatUnit;
constexpr size_t kHeatSlots = 1021;

}  // namespace

void LeaseTable::changed(uint64_t index, std::span<const Topic> topics, uint64_t changer) {
  if (!leading_) return;
  for (const Topic& topic : topics) {
    if (topic.name.empty()) {
      object_changed(index, topic.object);
    } else {
      name_changed(index, topic, changer);
    }
  }
  if (unsettled_.empty() || unsettled_.back()->index != index) return;
  std::ranges::copy(topics, std::back_inserter(unsettled_.back()->topics));
  prune();
}

void LeaseTable::object_changed(uint64_t index, uint64_t object) {
  ++object_changes_;
  std::vector<LeaseHolder*> holders;
  for (const auto& [id, holder] : holders_) {
    if (holder->objects.may_have(object)) holders.push_back(holder.get());
  }
  const std::string whole = big_endian(object);
  for (LeaseHolder* holder : holders) {
    if (holder->covered_names.contains(whole)) uncover(*holder, whole);
  }
  notify(index, {object}, holders);
}

std::vector<LeaseHolder*> LeaseTable::others_covering(const std::string& key, uint64_t changer) const {
  const auto found = covered_.find(key);
  std::vector<LeaseHolder*> holders = found == covered_.end() ? std::vector<LeaseHolder*>() : found->second;
  std::erase_if(holders, [&](const LeaseHolder* holder) { return holder->id == changer; });
  return holders;
}

// Only those who hold the whole directory: a job's output is a new name, which few have asked for.
std::shared_ptr<void> LeaseTable::forewarn(uint64_t directory, std::string_view name, uint64_t changer) {
  if (warnings_.size() >= kMaxWarnings || too_hot(directory)) return nullptr;
  const std::vector<LeaseHolder*> holders = others_covering(big_endian(directory), changer);
  if (holders.empty()) return nullptr;
  Warning warning{{directory, std::string(name)}, {}};
  for (LeaseHolder* holder : holders) {
    if (holder->expires <= loop_.now() || holder->notices.size() >= kMaxNoticesForEachHolder) continue;
    holder->notices.push_back({warning.topic, nullptr, holder->expires});
    holder->has_news.notify_all();
    ++notices_sent_;
    warning.told.push_back({holders_.at(holder->id), holder->last_notice(), holder->covers});
  }
  if (warning.told.empty()) return nullptr;
  const auto kept = warnings_.insert(warnings_.end(), std::move(warning));
  return {this, [this, kept](void*) { warnings_.erase(kept); }};
}

// Leaves in `holders` those that still need a notice. The first change to the name uses up all its warnings,
// since that change's own sender caches the result.
void LeaseTable::rely_on_warnings(uint64_t index, const Topic& topic, std::vector<LeaseHolder*>& holders) {
  for (Warning& warning : warnings_) {
    if (warning.topic.object != topic.object || warning.topic.name != topic.name) continue;
    for (const auto& [holder, number, covers] : std::exchange(warning.told, {})) {
      if (holder->covers != covers || std::erase(holders, holder.get()) == 0) continue;
      ++loop_.counter("lease_notices_ahead_total");
      if (number <= holder->dropped || holder->expires <= loop_.now()) continue;
      LeaseHolder::Notice& notice = holder->notices[number - holder->dropped - 1];
      notice.change = change_at(index);
      notice.lease_end = holder->expires;
      notice.change->waiting_for.insert(holder->expires);
    }
  }
}

const std::shared_ptr<UnsettledChange>& LeaseTable::change_at(uint64_t index) {
  if (unsettled_.empty() || unsettled_.back()->index != index)
    unsettled_.push_back(std::make_shared<UnsettledChange>(loop_, index));
  return unsettled_.back();
}

void LeaseTable::name_changed(uint64_t index, const Topic& topic, uint64_t changer) {
  // A changer drops the names that it changes, but may not know whose time it has set.
  const uint64_t informed = topic.name == kDirectoryTime ? 0 : changer;
  const std::string whole = big_endian(topic.object);
  const std::string one = whole + topic.name;
  const std::vector<LeaseHolder*> of_whole = others_covering(whole, informed);
  const std::vector<LeaseHolder*> of_name = others_covering(one, informed);
  add_heat(topic.object, changer, !of_whole.empty() || !of_name.empty());

  for (LeaseHolder* holder : of_name) uncover(*holder, one);
  notify(index, topic, of_name);
  std::vector<LeaseHolder*> unwarned = of_whole;
  rely_on_warnings(index, topic, unwarned);
  if (of_whole.empty()) return;
  if (!too_hot(topic.object)) return notify(index, topic, unwarned);
  ++loop_.counter("lease_hot_directories_total");
  for (LeaseHolder* holder : of_whole) uncover(*holder, whole);
  notify(index, {topic.object}, of_whole);
}

void LeaseTable::add_heat(uint64_t directory, uint64_t changer, bool notifies) {
  heat_.resize(kHeatSlots);
  Heat& heat = heat_[directory % kHeatSlots];
  const Instant now = loop_.now();
  if (heat.directory != directory) {
    // A quiet directory must not push out a hot one.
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
      // It will never acknowledge this one, so the change waits for its lease to run out.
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
  return wait_for_changes(index, [&](const Topic& changed) {
    return std::ranges::any_of(topics, [&](const Topic& topic) {
      return topic.object == changed.object &&
             (topic.name.empty() || changed.name.empty() || topic.name == changed.name);
    });
  });
}

bool LeaseTable::settle_all(uint64_t index) {
  return wait_for_changes(index, [](const Topic&) { return true; });
}

}  // namespace wick
