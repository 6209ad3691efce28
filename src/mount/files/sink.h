// Where a publication goes: to the servers now, behind the job, or nowhere until its end.
//
// This class sends all of them now. A mount's own also asks outputs/ and behind/, and is all that the core
// sees of those.
#pragma once

#include "mount/files/inodes.h"

namespace wick::mount {

class Sink {
 public:
  virtual ~Sink() = default;

  // These four are as in `DeclaredOutputs`.
  virtual bool covers(const Place& /*place*/) const { return false; }
  virtual bool holds(const Place& /*place*/) const { return false; }
  virtual bool is_log(const Place& /*place*/) const { return false; }
  virtual bool hides(const Inode& /*directory*/, const std::string& /*name*/) const { return false; }

  // For a file whose attributes are about to change, which the shared index must stop giving.
  virtual void will_change(Inode& /*file*/) {}

  // Whether it is a job that can tell others of a close only by its output, its exit and its later changes.
  // Those then wait for the releases before them, and under a claim its closes wait for nothing.
  virtual bool is_behind() const { return false; }
  // The rest are for such a job, and are as in `Behind` and its parts.
  virtual bool covers_close(const Inode& /*file*/) { return false; }
  virtual bool prepare_lookup(const Place& /*place*/) { return false; }
  // False if the closed draft cannot be queued.
  virtual bool queue(Inode& /*file*/) { return false; }
  virtual void begin_upload(Inode& /*file*/) {}
  virtual void cancel_upload(Inode& /*file*/) {}
  virtual bool has_only_claimed_changes() { return true; }
  virtual void wait_for_room() {}
  virtual void wait_for_sent(const Inode& /*directory*/, const std::string& /*name*/) {}
  virtual void flush() {}
};

}  // namespace wick::mount
