// The processes that have opened a file for writing, or have emptied it, and are not known to have closed it.
// Linux does not say reliably who writes, and sends a close for every child that inherits a descriptor.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <ranges>
#include <set>

namespace wick::mount {

class Openers {
 public:
  void add(pid_t process, uint64_t handle) { all_.emplace(process, handle); }
  void closed_by(pid_t process) {
    all_.erase(all_.lower_bound({process, 0}), all_.lower_bound({process + 1, 0}));
  }
  void released(uint64_t handle) {
    std::erase_if(all_, [&](const auto& each) { return each.second == handle; });
  }

  bool includes(pid_t process) const {
    const auto found = all_.lower_bound({process, 0});
    return found != all_.end() && found->first == process;
  }
  std::set<pid_t> processes() const {
    const auto keys = all_ | std::views::keys;
    return {keys.begin(), keys.end()};
  }

 private:
  std::set<std::pair<pid_t, uint64_t>> all_;
};

}  // namespace wick::mount
