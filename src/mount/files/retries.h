// Asks Linux to retry a call. On ESTALE it looks the whole path up again and repeats the call, but only once.
#pragma once

#include <algorithm>
#include <cerrno>
#include <map>
#include <optional>

#include "mount/files/call.h"
#include "mount/files/inodes.h"

namespace wick::mount {

class Retries {
 public:
  Retries(Loop& loop, Duration timeout) : loop_(loop), timeout_(timeout) {}

  // For an open, which is sent to look for the file's next inode.
  Result<void> ask_for(Call& call, const Inode* file) {
    return ask(call, {.name = name_of(call, {file->parent, file->entry.name}), .serial = file->serial});
  }
  // The same for a reader, whose lookups are to give this inode.
  Result<void> send_to(Call& call, const InodeRef& file) {
    return ask(call, {.name = name_of(call, {file->parent, file->entry.name}), .serial = 0, .next = file});
  }
  InodeRef sent_to(const Call& call, const Place& place) const {
    const auto due = due_.find(call.thread());
    const InodeRef next = due != due_.end() && due->second.by >= loop_.now() ? due->second.next : nullptr;
    return next && next->parent == place.parent && next->entry.name == place.name ? next : nullptr;
  }
  // For a change of a name.
  Result<void> ask_for(Call& call, const Place& place) { return ask(call, {.name = name_of(call, place)}); }

  // Whether this is that one repeat. Ask once for each request.
  // The repeat may never have come, and a later open must not pass for it.
  bool is_retry(const Call& call, const Inode* file) {
    const std::optional<Due> due = take(call, {file->parent, file->entry.name});
    return due && due->serial && due->by >= loop_.now();
  }
  // Linux may queue this repeat behind others' calls for any time. A later change that passes for it is only
  // slower.
  bool is_retry(const Call& call, const Place& place) {
    const std::optional<Due> due = take(call, place);
    return due && !due->serial;
  }

  // The lookups before a repeat may wait for the servers, and that time does not count.
  void waited(const Call& call, Duration time) {
    if (const auto due = due_.find(call.thread()); due != due_.end()) due->second.by += time;
  }

  // Whether a writer that has been sent back for this file has yet to come again.
  bool awaits_writer(const Inode& file) const {
    return std::ranges::any_of(due_, [&](const auto& item) {
      return item.second.serial == file.serial && item.second.by >= loop_.now();
    });
  }

 private:
  using Name = std::pair<uint64_t, std::string>;
  struct Due {
    Name name;
    std::optional<uint64_t> serial = std::nullopt;  // Only for an open, and 0 for a reader's.
    InodeRef next = nullptr;
    Instant by = {};
  };

  // Repeats that are long overdue are forgotten once there are this many.
  static constexpr size_t kMany = 128;

  // Threads that all show as 0 are told apart by directory too. Another's repeat may find a new one at its
  // path.
  static Name name_of(const Call& call, const Place& place) {
    return {call.thread() == 0 && place.parent ? place.parent->entry.capability.object : 0, place.name};
  }

  Result<void> ask(Call& call, Due due) {
    if (call.thread() != 0) due_.erase(call.thread());
    if (due_.size() >= kMany)
      std::erase_if(due_, [&](const auto& item) { return item.second.by + timeout_ < loop_.now(); });
    due.by = loop_.now() + timeout_;
    due_.emplace(call.thread(), std::move(due));
    ++loop_.counter("mount_retries_total");
    return call.refuse(ESTALE);
  }

  // Of several, the latest is the likeliest still to be coming.
  std::optional<Due> take(const Call& call, const Place& place) {
    const Name name = name_of(call, place);
    const auto [first, last] = due_.equal_range(call.thread());
    auto found = last;
    for (auto each = first; each != last; ++each) {
      if (each->second.name == name) found = each;
    }
    if (found != last) return std::move(due_.extract(found).mapped());
    if (call.thread() != 0) due_.erase(first, last);
    return std::nullopt;
  }

  Loop& loop_;
  Duration timeout_;
  std::multimap<pid_t, Due> due_;  // By thread. Those outside the mount's pid namespace all show as 0.
};

}  // namespace wick::mount
