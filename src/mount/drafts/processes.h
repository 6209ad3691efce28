// What FUSE does not tell about the process behind a request, read from /proc.
//
// A process that is in `execve` closes files while holding a lock that much of its /proc folder needs. So
// only `status`, which takes no lock, is read on the loop while it may be in that state.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "wick/linux_loop.h"

namespace wick::mount {

class ProcFolder;

// A process that a signal is ending.
struct Death {
  int signal = 0;
  pid_t parent = 0;
};

// A thread that is waiting in a close.
struct Closer {
  pid_t process = 0;
  bool has_descriptors = false;  // It is neither exiting nor in `execve`, so they can be looked at.
  std::optional<Death> death = std::nullopt;
  bool end_is_hidden = false;  // It is exiting, and Linux does not say why.
};

// One that is blocked waits where no signal reaches it. One at rest is asleep otherwise, stopped or gone.
enum class ThreadState : uint8_t { runnable, blocked, at_rest };

class Processes {
 public:
  Processes(LinuxLoop& loop, int proc_descriptor, bool for_job);

  // The process that a thread belongs to; the thread itself if that is unknown.
  pid_t process_of(pid_t thread) const;
  // 0 if it has none, or that is unknown.
  pid_t parent_of(pid_t process) const;
  bool is_or_descends_from(pid_t process, const std::function<bool(pid_t)>& is_wanted) const;
  // The search stops at a few dozen processes. Blocks.
  std::set<pid_t> with_descendants(std::vector<pid_t> processes) const;
  Closer closer(pid_t thread) const;
  bool has_ended(pid_t process) const;
  // It has begun to exit, and one of its threads has yet to finish that.
  bool is_in_exit(pid_t process) const;
  // For one that is exiting: whether it has started no program of its own, and whether its status is not 0.
  bool is_fork(pid_t process) const;
  bool has_failed(pid_t thread) const;
  bool is_named(pid_t thread, std::string_view program) const;
  // Whether it is a `cp`, `mv` or `install` that would have overwritten its target, had it found one. It must
  // be waiting for the mount.
  bool copies_regardless(pid_t thread) const;
  bool for_job() const { return for_job_; }
  bool is_sandbox_keeper(pid_t process) const { return for_job_ && process == 1; }

  // Whether that descriptor is open for writing to the inode. The thread must be waiting for the mount, and
  // not in `execve`.
  bool writes_to(pid_t thread, int descriptor, uint64_t inode_number) const;
  // The same for any process. Blocks.
  bool has_as_standard_error(pid_t process, uint64_t inode_number) const;
  // The same for all the descriptors of these processes. It is true if they cannot be looked at in time.
  bool any_writes_to(std::set<pid_t> processes, uint64_t inode_number) const;
  // Blocks.
  bool has_mapped(pid_t process, uint64_t inode_number) const;

  // Whether the thread has been told to end. Other signals never interrupt calls on a local disk, and
  // programs count on that.
  bool told_to_end(pid_t thread) const;
  ThreadState state_of(pid_t thread) const;
  // Whether it waits for the answer of any FUSE mount.
  bool waits_for_fuse(pid_t thread) const;
  // The time for which the thread has had a core, unless that cannot be read now. Blocks.
  std::optional<Duration> run_time(pid_t thread) const;

  LinuxLoop& loop() const { return loop_; }
  // Shared with searches that run on threads of their own.
  const std::shared_ptr<const ProcFolder>& folder() const { return folder_; }

 private:
  struct KnownThread {
    pid_t thread = 0;
    pid_t process = 0;
    Instant until = {};
  };

  bool spares_no_target(pid_t thread) const;

  // The last thread is remembered, because one that makes many files asks again and again.
  mutable KnownThread last_;
  LinuxLoop& loop_;
  std::shared_ptr<const ProcFolder> folder_;
  bool for_job_;
};

}  // namespace wick::mount
