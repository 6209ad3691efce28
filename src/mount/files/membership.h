// A job's place in one show. Its capabilities there have the grant of all the members, so that the processor
// caches the show once. The mount therefore checks its own user's grant, and the servers do so for its
// changes.
#pragma once

#include "mount/files/inodes.h"
#include "wick/session.h"

namespace wick::mount {

class Membership {
 public:
  // For an inode that has just been made, or looked up again.
  static void note(const Client& client, Inode& inode);

  explicit Membership(const Client& client) : client_(client) {}

  // Fails once the user has been taken off the show. It blocks only if the servers have been silent, or the
  // job has left the show alone for some time.
  Result<void> check();

 private:
  const Client& client_;
  Capability own_;
  // Taking a member off waits out a lease after the last cache has heard, so it cannot have returned by then.
  Instant trusted_until_;
};

}  // namespace wick::mount
