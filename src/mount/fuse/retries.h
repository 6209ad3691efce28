// Asks Linux to retry a call. On ESTALE it looks the whole path up again and repeats the call, but only once.
#pragma once

#include <algorithm>
#include <cerrno>
#include <map>

#include "mount/fuse/inodes.h"
#include "mount/fuse/request.h"

namespace wick::mount {

class Retries {
 public:
  Retries(Loop& loop, Duration timeout) : loop_(loop), timeout_(timeout) {}

  // `file` is for a writer that is sent to look for the file's next inode.
  Result<void> ask_for(Request& request, const Inode* file = nullptr) {
    std::erase_if(due_, [&](const auto& item) {
      return item.second.by + timeout_ < loop_.now() || (item.first == request.thread() && item.first != 0);
    });
    due_.emplace(request.thread(), Due{loop_.now() + timeout_, file != nullptr ? file->serial : 0,
                                       file != nullptr ? file->entry.name : std::string()});
    ++loop_.counter("mount_retries_total");
    return request.refuse(ESTALE);
  }

  // Whether this is that one repeat. Ask once for each request.
  // The repeat may never have come, so an open must also be of the same name.
  bool is_retry(const Request& request, const Inode* file = nullptr) {
    const auto due = due_.extract(request.thread());
    return due && due.mapped().by >= loop_.now() &&
           (file == nullptr || due.mapped().name == file->entry.name);
  }

  // The lookups before a repeat may wait for the servers, and that time does not count.
  void waited(const Request& request, Duration time) {
    if (const auto due = due_.find(request.thread()); due != due_.end()) due->second.by += time;
  }

  // Whether a writer that has been sent back for this file has yet to come again.
  bool awaits_writer(const Inode& file) const {
    return std::ranges::any_of(due_, [&](const auto& item) {
      return item.second.serial == file.serial && item.second.by >= loop_.now();
    });
  }

 private:
  struct Due {
    Instant by;
    uint64_t serial = 0;
    std::string name;
  };

  Loop& loop_;
  Duration timeout_;
  std::multimap<pid_t, Due> due_;  // By thread. Those outside the mount's pid namespace all show as 0.
};

}  // namespace wick::mount
