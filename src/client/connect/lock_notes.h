// How a workstation's mount tells its locks' holders, and their descendants, which claims their changes rest
// on. Commands and libraries are clients of their own, so the mount's fence does not stop them.
//
// A note can be read when the mount has stopped or died, which is just when a lock is lost.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "client/connect/notes.h"
#include "wick/login.h"

namespace wick {

struct HeldLock {
  std::string cluster;  // The port of its file passes.
  std::string device;   // The mount's, as MAJOR:MINOR.
  uint64_t inode = 0;
  pid_t process = 0;
  uint64_t claim = 0;
  uint64_t owner = 0;  // Tells one process's locks on one file apart.
};

class LockNote : public Note {
 public:
  explicit LockNote(const HeldLock& lock);
};

// For a mount that starts. Removes what dead mounts have left for this device, or for processes that have
// ended.
void clear_old_lock_notes(const std::string& device);

// The claims of the exclusive locks in the login's cluster that this process or an ancestor has taken, and
// whose files that one still has open.
std::vector<uint64_t> callers_locks(const Login& login);

}  // namespace wick
