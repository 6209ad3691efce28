// Changes that have not reached the store yet, with at most one for each key. Finding a key is quick and
// finding a range is a pass over them all, which suits a few thousand changes that are seldom scanned.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "platform/disk.h"

namespace wick::replica {

// A key with its hash, which is worked out once for all the tables that it passes through.
struct HashedKey {
  explicit HashedKey(std::string_view key);
  HashedKey(std::string_view key, uint64_t known_hash) : text(key), hash(known_hash) {}

  std::string_view text;
  uint64_t hash;
};

class Changes {
 public:
  using Value = std::optional<std::string>;

  // Null if the key has not changed.
  const Value* find(const HashedKey& key) const;
  // The position of the key's change, which is added at the end if there is none.
  size_t place(std::string key, uint64_t hash);
  void prefetch(uint64_t hash) const {
    if (!slots_.empty()) __builtin_prefetch(&slots_[hash & (slots_.size() - 1)]);
  }
  Value& value_at(size_t position) { return changes_[position].value; }
  // Removes the changes added last.
  void truncate(size_t size);
  void clear();

  size_t size() const { return changes_.size(); }
  std::span<StoreChange> all() { return changes_; }
  std::string_view key_at(size_t position) const { return changes_[position].key; }
  uint64_t hash_at(size_t position) const { return summaries_[position].hash; }
  // Appends copies of those from `begin` up to but not including `end`.
  void copy_range(std::string_view begin, std::string_view end, std::vector<StoreChange>& out) const;

 private:
  // Lets most comparisons avoid the key itself, which is seldom in the processor's cache.
  struct Summary {
    uint64_t hash = 0;
    __uint128_t start = 0;  // The key's first 16 bytes, big-endian.
  };

  size_t slot_of(const HashedKey& key) const;

  std::vector<StoreChange> changes_;
  std::vector<Summary> summaries_;
  std::vector<uint32_t> slots_;  // Open addressing: a position plus one, or 0.
};

// Visits what `scan` would if `changes` had been made. Of two changes to one key, the earlier counts.
void scan_with(const std::vector<StoreChange>& changes,
               const std::function<void(const StoreReader::Visitor&)>& scan,
               const StoreReader::Visitor& visit);

}  // namespace wick::replica
