// A hash table of bounded size, which drops the entry that was added longest ago.
#pragma once

#include <deque>
#include <unordered_map>

namespace wick {

template <typename Key, typename Value, typename Hasher = std::hash<Key>>
class RecentMap {
 public:
  explicit RecentMap(size_t most) : most_(most) {}

  // Null if there is none. The entry lasts until the next one is added.
  Value* find(const Key& key) {
    const auto found = entries_.find(key);
    return found == entries_.end() ? nullptr : &found->second;
  }

  // Adds an empty one if there is none.
  Value& operator[](const Key& key) {
    if (Value* known = find(key)) return *known;
    if (oldest_first_.size() == most_) {
      entries_.erase(oldest_first_.front());
      oldest_first_.pop_front();
    }
    oldest_first_.push_back(key);
    return entries_[key];
  }

 private:
  size_t most_;
  std::unordered_map<Key, Value, Hasher> entries_;
  std::deque<Key> oldest_first_;
};

}  // namespace wick
