// A hash table for the length of one command. Once it is large it lies in a temporary file, so Linux keeps
// only as much of it in memory as there is room for.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "wick/error.h"

namespace wick::backup {

// All zeros.
Result<std::shared_ptr<void>> map_scratch(size_t bytes);

// Both types must be plain bytes.
template <typename Key, typename Value>
class ScratchTable {
 public:
  // The result is good until the next `put`.
  Value* find(const Key& key) {
    if (slots_.empty()) return nullptr;
    Slot& slot = slot_for(key);
    return slot.is_used ? &slot.value : nullptr;
  }

  Result<void> put(const Key& key, const Value& value) {
    if (4 * used_ >= 3 * slots_.size()) WICK_TRY(grow());
    Slot& slot = slot_for(key);
    if (!slot.is_used) ++used_;
    slot = {key, value, true};
    return {};
  }

 private:
  struct Slot {
    Key key;
    Value value;
    bool is_used;
  };

  static constexpr size_t kFirstSize = 1024;

  Slot& slot_for(const Key& key) {
    for (size_t place = std::hash<std::string_view>()({reinterpret_cast<const char*>(&key), sizeof key});;
         ++place) {
      Slot& slot = slots_[place & (slots_.size() - 1)];
      if (!slot.is_used || slot.key == key) return slot;
    }
  }

  Result<void> grow() {
    const size_t size = std::max(kFirstSize, 2 * slots_.size());
    const std::shared_ptr<void> old_memory =
        std::exchange(memory_, WICK_TRY(map_scratch(size * sizeof(Slot))));
    for (const Slot& slot : std::exchange(slots_, std::span(static_cast<Slot*>(memory_.get()), size))) {
      if (slot.is_used) slot_for(slot.key) = slot;
    }
    return {};
  }

  std::shared_ptr<void> memory_;
  std::span<Slot> slots_;
  size_t used_ = 0;
};

}  // namespace wick::backup
