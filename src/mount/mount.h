// Serves a login's name space on one FUSE connection, from the node's loop and caches.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "wick/linux_loop.h"
#include "wick/session.h"

namespace wick {

class SharedIndexes;

struct MountOptions {
  // An open /dev/fuse that has been mounted already. The mount takes it over.
  int fuse_descriptor = -1;
  // The /proc of the pid namespace in which it was mounted, where writers are looked up. Borrowed.
  int proc_descriptor = -1;
  // The owner shown for everything, in the user namespace in which it was mounted.
  uint32_t uid = 0;
  uint32_t gid = 0;
  // For a job whose sandbox has the preloaded library. It must outlive the mount.
  SharedIndexes* indexes = nullptr;
  // A job may be user 0 in the namespace in which it was mounted, but is never privileged.
  bool for_job = true;
};

class Mount {
 public:
  static Result<std::unique_ptr<Mount>> serve(LinuxLoop& loop, const Client& client,
                                              const MountOptions& options);
  // Ends the connection, and drops what has not been published.
  virtual ~Mount() = default;

  // For a job that is about to start in `directory`: starts fetching what its arguments name, and returns the
  // shared index to show it, or nothing. Blocks briefly.
  virtual std::string prepare_for(std::string_view directory, std::span<const std::string> arguments) = 0;
  // For when a job's processes have all gone: blocks until every draft has been published or dropped. An
  // error if any file written through this mount could not be saved, whatever its writer made of that.
  // After a command that succeeded, it also waits for other changes, and fails if one may yet take effect.
  virtual Result<void> settle(bool command_succeeded) = 0;
  // Publishes nothing from now on. For a job that is being killed.
  virtual void abandon() = 0;
  // Whether a file is open, or a request has come since this was last asked.
  virtual bool in_use() = 0;
  // Blocks until Linux ends the connection.
  virtual void wait_until_unmounted() = 0;
};

}  // namespace wick
