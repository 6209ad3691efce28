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
#include <string>
#include <string_view>
#include <vector>

#include "mount/files/process_facts.h"
#include "wick/linux_loop.h"

namespace wick::mount {

class ProcFolder;

// One that is blocked waits where no signal reaches it. One at rest is asleep otherwise, stopped or gone.
enum class ThreadState : uint8_t { runnable, blocked, at_rest };

class Processes final : public ProcessFacts {
 public:
  // `device` is the mount's MAJOR:MINOR, unless it is a job's.
  Processes(LinuxLoop& loop, int proc_descriptor, bool for_job, std::string device);

  pid_t process_of(pid_t thread) const override;
  // 0 if it has none, or that is unknown.
  pid_t parent_of(pid_t process) const;
  std::set<pid_t> children_of(pid_t process) const;
  bool is_or_descends_from(pid_t process, const std::function<bool(pid_t)>& is_wanted) const;
  Closer closer(pid_t thread) const override;
  bool has_ended(pid_t process) const override;
  bool may_inspect(pid_t thread) const override;
  // Rounded down. One of its threads must be waiting for the mount.
  Duration started_after_boot(pid_t process) const;
  bool for_job() const override { return for_job_; }

  bool writes_to(pid_t thread, int descriptor, uint64_t inode_number) const override;
  bool any_descriptor_writes_to(pid_t thread, uint64_t inode_number) const override;
  bool has_as_standard_error(pid_t process, uint64_t inode_number) const override;
  bool has_mapped(pid_t process, uint64_t inode_number) const override;

  // Whether the thread has been told to end. Other signals never interrupt calls on a local disk, and
  // programs count on that.
  bool told_to_end(pid_t thread) const;
  ThreadState state_of(pid_t thread) const;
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

  // The last thread is remembered, because one that makes many files asks again and again.
  mutable KnownThread last_;
  LinuxLoop& loop_;
  std::shared_ptr<const ProcFolder> folder_;
  bool for_job_;
  std::string device_;
};

}  // namespace wick::mount
