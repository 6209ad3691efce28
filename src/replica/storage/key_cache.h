// The values of recently read keys, absent ones too. A hit costs about a tenth of asking the store.
//
// A key can be in one of four slots, which share a line of the processor's cache and are kept in order of
// use.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "replica/storage/changes.h"

namespace wick::replica {

class KeyCache {
 public:
  explicit KeyCache(size_t most_bytes) : most_bytes_(most_bytes) {}

  // False, with `value` untouched, if the key is not here.
  bool get(const HashedKey& key, Changes::Value& value);
  // For a key that is not here.
  void add(const HashedKey& key, const Changes::Value& value);
  // Does nothing unless the key is here, since most of what is written is not read soon.
  void update(const HashedKey& key, const Changes::Value& value);
  void clear();
  void prefetch(uint64_t hash) const { __builtin_prefetch(&sets_[hash & (sets_.size() - 1)]); }
  size_t bytes() const { return bytes_; }
  size_t keys() const { return keys_; }

 private:
  struct Slot {
    uint32_t tag = 0;
    uint16_t key_size = 0;
    uint16_t value_size = 0;
    std::unique_ptr<char[]> bytes;  // The key, then the value.
  };
  struct alignas(64) Set : std::array<Slot, 4> {};

  Set& set_of(const HashedKey& key) { return sets_[key.hash & (sets_.size() - 1)]; }
  Slot* find(const HashedKey& key);
  void fill(Slot& slot, const HashedKey& key, const Changes::Value& value);
  void empty(Slot& slot);
  void grow();
  void limit_absent_keys();

  size_t most_bytes_;
  size_t bytes_ = 0;
  size_t keys_ = 0;
  size_t absent_keys_ = 0;  // Of `keys_`.
  size_t hand_ = 0;         // The next set to give up a key when room is needed.
  std::vector<Set> sets_{16};
};

}  // namespace wick::replica
