// The READ requests that have not been answered yet.
//
// Linux reads ahead in the background, and each such request keeps its open file. So a file's RELEASE may be
// queued only by the answer to the last of them, long after `close` has returned. A read must therefore never
// wait for a release.
#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "mount/files/inodes.h"
#include "wick/threads.h"

namespace wick::mount {

class ReadsInHand {
 public:
  using Choice = std::function<bool(const Inode&)>;

  explicit ReadsInHand(Loop& loop) : answered_(loop) {}

  // Keep the result until the request has been answered.
  auto add(InodeRef file) {
    const auto read = reads_.emplace(next_++, std::move(file)).first;
    return Finally([this, read] {
      reads_.erase(read);
      answered_.notify_all();
    });
  }

  // Blocks until no read from before now keeps a release of the chosen files from being queued. False if none
  // did.
  bool wait(const Choice& chosen) {
    // A release also waits its turn behind reads of any file, once Linux has its fill of background requests.
    const bool is_crowded = reads_.size() >= kFewestBackgroundRequests;
    const auto is_awaited = [&, next = next_](const auto& read) {
      return read.first < next && (is_crowded || chosen(*read.second));
    };
    if (std::ranges::none_of(reads_, is_awaited)) return false;
    return answered_.wait_for([&] { return std::ranges::none_of(reads_, is_awaited); });
  }

 private:
  // Linux allows a plain user's mount one for each 3 MiB of the machine's memory.
  static constexpr size_t kFewestBackgroundRequests = 256;

  uint64_t next_ = 0;
  std::map<uint64_t, InodeRef> reads_;
  Signal answered_;
};

}  // namespace wick::mount
