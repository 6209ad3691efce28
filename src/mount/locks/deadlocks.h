// Finds cycles among processes that wait for each other's `fcntl` locks, on any machines.
//
// Each wait has a number, and hears of the numbers of the waits ahead of it: its holders', and those that
// they have heard of. It passes on only those above its own. So in a cycle just the latest wait hears of
// itself.
#pragma once

#include <map>

#include "client/claims/file_lock.h"

namespace wick::mount {

class Deadlocks {
 public:
  class Wait {
   public:
    Wait(Deadlocks& all, FileLock::Owner owner, uint64_t wall_time)
        : all_(all),
          number_(all.latest_ = std::max(all.latest_ + 1, wall_time)),
          place_(all.waits_.emplace(owner, FileLock::Waits{number_})) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() { all_.waits_.erase(place_); }

    bool closes_cycle(const FileLock::Waits& ahead) {
      place_->second = {number_};
      place_->second.insert(ahead.upper_bound(number_), ahead.end());
      return ahead.contains(number_);
    }

   private:
    Deadlocks& all_;
    uint64_t number_;
    std::multimap<FileLock::Owner, FileLock::Waits>::iterator place_;
  };

  // For whoever waits for the owner.
  FileLock::Waits ahead_of(FileLock::Owner owner) const {
    FileLock::Waits found;
    for (auto [each, end] = waits_.equal_range(owner); each != end; ++each)
      found.insert(each->second.begin(), each->second.end());
    return found;
  }

 private:
  uint64_t latest_ = 0;
  std::multimap<FileLock::Owner, FileLock::Waits> waits_;
};

}  // namespace wick::mount
