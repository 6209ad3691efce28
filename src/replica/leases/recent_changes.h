// The names that have changed lately in the directories that caches mirror, so that a mirror can catch up
// without being sent again. Forgetting any of it costs only that.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "replica/group.h"

namespace wick {

class RecentChanges {
 public:
  // Records the directory's changes from this log index on, unless it does so already.
  void watch(uint64_t directory, uint64_t index);
  void note(uint64_t index, const Topic& topic);
  // The names that have changed after that index. Nothing if the record does not reach back so far.
  std::optional<std::set<std::string>> since(uint64_t directory, uint64_t index) const;
  void clear() { directories_.clear(); }

 private:
  struct Record {
    uint64_t complete_after = 0;
    uint64_t last_use = 0;
    std::deque<std::pair<uint64_t, std::string>> changes;  // With their indexes, oldest first.
  };

  std::unordered_map<uint64_t, Record> directories_;
  uint64_t uses_ = 0;
};

}  // namespace wick
