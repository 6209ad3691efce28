#include "replica/storage/changes.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>

#include "platform/encoding.h"

namespace wick::replica {
namespace {

__uint128_t start_of(std::string_view key) {
  std::array<char, 16> bytes{};
  key.copy(bytes.data(), bytes.size());
  return __uint128_t{get_big_endian<uint64_t>(&bytes[0])} << 64 | get_big_endian<uint64_t>(&bytes[8]);
}

}  // namespace

HashedKey::HashedKey(std::string_view key) : text(key), hash(XXH3_64bits(key.data(), key.size())) {}

// The slot that has the key, or the empty one where it belongs.
size_t Changes::slot_of(const HashedKey& key) const {
  for (size_t slot = key.hash;; ++slot) {
    slot &= slots_.size() - 1;
    const uint32_t found = slots_[slot];
    if (found == 0 || (summaries_[found - 1].hash == key.hash && changes_[found - 1].key == key.text))
      return slot;
  }
}

const Changes::Value* Changes::find(const HashedKey& key) const {
  const uint32_t found = changes_.empty() ? 0 : slots_[slot_of(key)];
  return found == 0 ? nullptr : &changes_[found - 1].value;
}

size_t Changes::place(std::string key, uint64_t hash) {
  if (2 * size() >= slots_.size()) {
    slots_.assign(std::max<size_t>(32, 4 * slots_.size()), 0);
    for (size_t i = 0; i < size(); ++i) slots_[slot_of({changes_[i].key, hash_at(i)})] = i + 1;
    changes_.reserve(slots_.size() / 2);
    summaries_.reserve(slots_.size() / 2);
  }
  uint32_t& found = slots_[slot_of({key, hash})];
  if (found == 0) {
    summaries_.push_back({hash, start_of(key)});
    changes_.push_back({std::move(key), std::nullopt});
    found = size();
  }
  return found - 1;
}

// Slots are emptied newest first. Only that is safe with open addressing, since nothing added earlier can
// have probed past them.
void Changes::truncate(size_t new_size) {
  for (; size() > new_size; changes_.pop_back(), summaries_.pop_back()) {
    slots_[slot_of({changes_.back().key, summaries_.back().hash})] = 0;
  }
}

void Changes::clear() {
  changes_.clear();
  summaries_.clear();
  std::ranges::fill(slots_, 0);
}

void Changes::copy_range(std::string_view begin, std::string_view end, std::vector<StoreChange>& out) const {
  const __uint128_t least = start_of(begin);
  const __uint128_t most = start_of(end);
  for (size_t i = 0; i < size(); ++i) {
    if (summaries_[i].start < least || summaries_[i].start > most) continue;
    if (changes_[i].key >= begin && changes_[i].key < end) out.push_back(changes_[i]);
  }
}

void scan_with(const std::vector<StoreChange>& changes,
               const std::function<void(const StoreReader::Visitor&)>& scan,
               const StoreReader::Visitor& visit) {
  if (changes.empty()) return scan(visit);
  std::map<std::string_view, const Changes::Value*> sorted;
  for (const auto& [key, value] : changes) sorted.try_emplace(key, &value);

  auto next = sorted.begin();
  bool wanted = true;
  const auto visit_next = [&] {
    const auto& [key, value] = *next++;
    if (*value) wanted = visit(key, **value);
  };
  scan([&](std::string_view key, std::string_view value) {
    bool changed = false;
    while (wanted && next != sorted.end() && next->first <= key) {
      changed = next->first == key;
      visit_next();
    }
    if (wanted && !changed) wanted = visit(key, value);
    return wanted;
  });
  while (wanted && next != sorted.end()) visit_next();
}

}  // namespace wick::replica
