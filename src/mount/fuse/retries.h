// Asks Linux to retry a call. On ESTALE it looks the whole path up again and repeats the call, but only once.
#pragma once

#include <cerrno>
#include <map>

#include "mount/fuse/request.h"

namespace wick::mount {

class Retries {
 public:
  Retries(Loop& loop, Duration timeout) : loop_(loop), timeout_(timeout) {}

  Result<void> ask_for(Request& request) {
    std::erase_if(due_, [&](const auto& item) { return item.second < loop_.now(); });
    due_[request.thread()] = loop_.now() + timeout_;
    ++loop_.counter("mount_retries_total");
    return request.refuse(ESTALE);
  }

  // Whether this is that one repeat. Ask once for each request.
  bool is_retry(const Request& request) {
    const auto due = due_.extract(request.thread());
    return due && due.mapped() >= loop_.now();
  }

 private:
  Loop& loop_;
  Duration timeout_;
  std::map<pid_t, Instant> due_;  // Threads, each with the time by which its repeat is due.
};

}  // namespace wick::mount
