// A hash table of bounded size, which drops the entry that was added longest ago.
//
// Its users are seldom in the processor's caches. So the entries lie in a ring, and are found through a flat
// index that has a part of each hash: a search touches one line of that, and then only the entry itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

namespace wick {

template <typename Key, typename Value, typename Hasher = std::hash<Key>>
class RecentMap {
 public:
  explicit RecentMap(size_t most) : most_(most) {}

  // Null if there is none. The entry lasts until the next one is added.
  Value* find(const Key& key) {
    const Slot& slot = slots_[place_of(key, hash_of(key))];
    return slot.is_free() ? nullptr : &entries_[slot.entry].second;
  }

  // Adds an empty one if there is none.
  Value& operator[](const Key& key) {
    if (Value* known = find(key)) return *known;
    size_t entry = entries_.size();
    if (entry == most_) {
      entry = std::exchange(oldest_, (oldest_ + 1) % most_);
      free_slot(place_of(entries_[entry].first, hash_of(entries_[entry].first)));
      entries_[entry] = {key, Value()};
    } else {
      entries_.emplace_back(key, Value());
      if (2 * entries_.size() > slots_.size()) grow();
    }
    add({hash_of(key), static_cast<uint32_t>(entry)});
    return entries_[entry].second;
  }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t entry = UINT32_MAX;

    bool is_free() const { return entry == UINT32_MAX; }
  };

  static uint32_t hash_of(const Key& key) {
    const uint64_t hash = Hasher()(key);
    return (hash ^ hash >> 32) * 0x9e3779b97f4a7c15 >> 32;
  }
  size_t wrapped(size_t place) const { return place & (slots_.size() - 1); }

  // The key's slot, or else a free one.
  size_t place_of(const Key& key, uint32_t hash) const {
    size_t place = wrapped(hash);
    while (!slots_[place].is_free() &&
           (slots_[place].hash != hash || entries_[slots_[place].entry].first != key))
      place = wrapped(place + 1);
    return place;
  }

  void add(Slot slot) {
    size_t place = wrapped(slot.hash);
    while (!slots_[place].is_free()) place = wrapped(place + 1);
    slots_[place] = slot;
  }

  // A search ends at a free slot, so those that follow it are added again.
  void free_slot(size_t place) {
    slots_[place] = {};
    while (!slots_[place = wrapped(place + 1)].is_free()) add(std::exchange(slots_[place], {}));
  }

  void grow() {
    for (const Slot slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
      if (!slot.is_free()) add(slot);
    }
  }

  size_t most_;
  size_t oldest_ = 0;
  std::deque<std::pair<Key, Value>> entries_;
  std::vector<Slot> slots_ = std::vector<Slot>(8);  // At most half are taken.
};

}  // namespace wick
