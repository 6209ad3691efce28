// All that the core knows of the processes behind requests. fuse/processes.h reads it from /proc.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace wick::mount {

// A thread that is waiting in a close.
struct Closer {
  // Its descriptors can be looked at only while it is running.
  enum class Stage : uint8_t { running, in_execve, exiting };

  pid_t process = 0;
  Stage stage = Stage::running;
  int signal = 0;  // The one that is ending it, unless Linux hides that.
};

class ProcessFacts {
 public:
  virtual ~ProcessFacts() = default;

  virtual bool for_job() const = 0;
  // The process that a thread belongs to; the thread itself if that is unknown.
  virtual pid_t process_of(pid_t thread) const = 0;
  virtual Closer closer(pid_t thread) const = 0;
  virtual bool has_ended(pid_t process) const = 0;
  virtual bool may_inspect(pid_t thread) const = 0;

  // Whether that descriptor is open for writing to the inode. The thread must be waiting for the mount, and
  // not in `execve`.
  virtual bool writes_to(pid_t thread, int descriptor, uint64_t inode_number) const = 0;
  // The same for all its descriptors, unless it has very many.
  virtual bool any_descriptor_writes_to(pid_t thread, uint64_t inode_number) const = 0;
  // These two are for any process, and block.
  virtual bool has_as_standard_error(pid_t process, uint64_t inode_number) const = 0;
  virtual bool has_mapped(pid_t process, uint64_t inode_number) const = 0;
};

}  // namespace wick::mount
