// Keeps an append whole that Linux sends as several writes.
//
// Linux cuts a call at 1 MiB, after 256 pieces of memory, and at the end of a first page that it lacks. If a
// save came between the parts, another machine's line would go there. So a write that may have been cut keeps
// the inode's turn and hands it to the next, and whoever else wants the turn comes after the whole call.
// Linux does not mark the last part, but counts each thread's finished calls.
#pragma once

#include <map>
#include <optional>

#include "mount/drafts/processes.h"
#include "mount/drafts/releases.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

// Where written bytes come from.
enum class WriteKind : uint8_t { placed, appended, mapped };

struct Write {
  uint64_t handle = 0;
  uint64_t offset = 0;
  std::string_view data;
  WriteKind kind = WriteKind::placed;
  bool through_pages = false;
};

class SplitAppends {
 public:
  // The call that a write is part of.
  struct Call {
    pid_t thread = 0;
    std::optional<uint64_t> calls_before = std::nullopt;  // Linux may hide the count.
    Instant began = {};
    bool may_go_on = false;
    Semaphore::Held turn = {};  // The inode's, if the part before has kept it.
  };

  SplitAppends(const Processes& processes, Releases& releases)
      : processes_(processes), releases_(releases), watches_(processes.loop()) {}

  // For each write, before anything blocks.
  Call begin_write(const Inode& inode, pid_t thread, const Write& write);
  // Keeps the turn until the next write, or until the call is known to have ended.
  void keep_turn(Inode& inode, Call call);
  // The write has been answered, so from now on its thread does not sleep in the middle of the call.
  void answered(const Inode& inode);
  void give_up_turn(const Inode& inode) { kept_.erase(inode.id); }
  // The thread has made another call, so it is not in the middle of a write.
  void heard_from(pid_t thread);

 private:
  struct Kept {
    InodeRef inode;
    uint64_t number = 0;
    Call call;
  };

  void watch(uint64_t id, uint64_t number);

  const Processes& processes_;
  Releases& releases_;
  std::map<uint64_t, Kept> kept_;  // By the inode's id.
  uint64_t count_ = 0;
  Threads watches_;
};

}  // namespace wick::mount
