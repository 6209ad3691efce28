#include "replica/storage/key_cache.h"

#include <algorithm>
#include <utility>

namespace wick::replica {
namespace {

constexpr uint16_t kAbsent = UINT16_MAX;
constexpr size_t kLargest = 2048;
// What the allocator and the slots add to each key.
constexpr size_t kOverhead = 64;
constexpr size_t kSpareAbsentKeys = 16'384;
constexpr int kMostSetsSwept = 256;

size_t stored_size(size_t key_size, uint16_t value_size) {
  return key_size + (value_size == kAbsent ? 0 : value_size);
}

}  // namespace

KeyCache::Slot* KeyCache::find(const HashedKey& key) {
  for (Slot& slot : set_of(key)) {
    if (slot.tag == static_cast<uint32_t>(key.hash) && slot.bytes &&
        std::string_view(slot.bytes.get(), slot.key_size) == key.text) {
      return &slot;
    }
  }
  return nullptr;
}

bool KeyCache::get(const HashedKey& key, Changes::Value& value) {
  Slot* slot = find(key);
  if (slot == nullptr) return false;
  value.reset();
  if (slot->value_size != kAbsent) value.emplace(slot->bytes.get() + slot->key_size, slot->value_size);
  if (slot != set_of(key).data()) std::swap(*slot, *(slot - 1));
  return true;
}

void KeyCache::add(const HashedKey& key, const Changes::Value& value) {
  if (find(key) != nullptr) return;
  if (keys_ > 2 * sets_.size()) grow();
  Set& set = set_of(key);
  Slot* slot = std::ranges::find(set.data(), &set.back(), true, [](const Slot& each) { return !each.bytes; });
  fill(*slot, key, value);
  limit_absent_keys();
}

// There is no end to the keys that are looked for once and never made, and no change ever removes them. So
// they are kept in proportion to the others, or even a small store would in time fill the cache.
void KeyCache::limit_absent_keys() {
  const auto too_many = [&] { return absent_keys_ > keys_ - absent_keys_ + kSpareAbsentKeys; };
  for (int sets = 0; sets < kMostSetsSwept && too_many(); ++sets) {
    for (Slot& slot : sets_[hand_++ & (sets_.size() - 1)]) {
      if (slot.value_size == kAbsent) empty(slot);
    }
  }
}

void KeyCache::update(const HashedKey& key, const Changes::Value& value) {
  Slot* slot = find(key);
  if (slot == nullptr) return;
  // An erased key leaves the cache. Few are ever asked for again, so they would only fill it.
  if (!value) return empty(*slot);
  fill(*slot, key, value);
}

void KeyCache::fill(Slot& slot, const HashedKey& key, const Changes::Value& value) {
  empty(slot);
  const size_t size = key.text.size() + (value ? value->size() : 0);
  if (size > kLargest) return;
  slot = {static_cast<uint32_t>(key.hash), static_cast<uint16_t>(key.text.size()),
          value ? static_cast<uint16_t>(value->size()) : kAbsent,
          std::make_unique_for_overwrite<char[]>(size)};
  std::ranges::copy(key.text, slot.bytes.get());
  if (value) std::ranges::copy(*value, slot.bytes.get() + slot.key_size);
  bytes_ += size + kOverhead;
  ++keys_;
  if (!value) ++absent_keys_;
  while (bytes_ > most_bytes_) {
    Set& victim = sets_[hand_++ & (sets_.size() - 1)];
    const auto last = std::ranges::find(victim.rbegin(), victim.rend(), true,
                                        [](const Slot& each) { return each.bytes != nullptr; });
    if (last != victim.rend()) empty(*last);
  }
}

void KeyCache::empty(Slot& slot) {
  if (!slot.bytes) return;
  bytes_ -= stored_size(slot.key_size, slot.value_size) + kOverhead;
  --keys_;
  if (slot.value_size == kAbsent) --absent_keys_;
  slot = {};
}

// The tag is the low half of the hash, so no key need be read.
void KeyCache::grow() {
  std::vector<Set> old = std::exchange(sets_, std::vector<Set>(2 * sets_.size()));
  for (Set& set : old) {
    for (size_t way = 0; way < set.size(); ++way) {
      if (set[way].bytes) sets_[set[way].tag & (sets_.size() - 1)][way] = std::move(set[way]);
    }
  }
}

void KeyCache::clear() { *this = KeyCache(most_bytes_); }

}  // namespace wick::replica
