// The processes that have opened a file for writing, or have emptied it, until their handles are released.
// Linux does not say reliably who writes, and sends a close for every child that inherits a descriptor.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <ranges>
#include <set>

namespace wick::mount {

class Openers {
 public:
  void add(pid_t process, uint64_t handle, bool appends = false) {
    all_.emplace(process, handle);
    recent_.insert(process);
    if (appends) appending_.insert(handle);
  }
  // Nothing is left of the earlier openers' work, so their closes and deaths say nothing of the file.
  void emptied() { recent_.clear(); }
  void released(uint64_t handle) {
    const auto is_its = [&](const auto& each) { return each.second == handle; };
    if (const auto gone = std::ranges::find_if(all_, is_its); gone != all_.end())
      last_released_ = gone->first;
    std::erase_if(all_, is_its);
    std::erase_if(recent_, [&](pid_t process) { return !includes(process); });
    std::erase_if(opening_, is_its);
    appending_.erase(handle);
  }

  // The truncation of an `O_TRUNC` open names no handle. It follows its thread's open at once, whereas one by
  // name follows a lookup.
  void note_open(pid_t thread, uint64_t handle) { opening_[thread] = handle; }
  // Gives the handle, or 0.
  uint64_t end_open(pid_t thread) {
    const auto open = opening_.extract(thread);
    return open ? open.mapped() : 0;
  }

  bool includes(pid_t process) const {
    const auto found = all_.lower_bound({process, 0});
    return found != all_.end() && found->first == process;
  }
  // Whether its close or death counts for a private file.
  bool decides(pid_t process) const {
    return recent_.empty() ? includes(process) : recent_.contains(process);
  }
  const std::set<std::pair<pid_t, uint64_t>>& all() const { return all_; }
  bool appends(uint64_t handle) const { return appending_.contains(handle); }
  bool any_appends() const { return !appending_.empty(); }
  std::set<pid_t> processes() const {
    const auto keys = all_ | std::views::keys;
    return {keys.begin(), keys.end()};
  }
  // The same, or the last of them while its release may still be publishing the file.
  std::set<pid_t> with_closers() const { return all_.empty() ? std::set{last_released_} : processes(); }

 private:
  std::set<std::pair<pid_t, uint64_t>> all_;  // Processes and their handles.
  std::set<pid_t> recent_;  // Those of them that have opened it since it was last emptied, or emptied it.
  std::set<uint64_t> appending_;
  std::map<pid_t, uint64_t> opening_;  // By thread.
  pid_t last_released_ = 0;
};

}  // namespace wick::mount
