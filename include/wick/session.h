// One node's connection to a cluster: its kernel, and the caches that all its logins share. It holds no
// authority over any object, and no cache answers a capability that the object's server would refuse.
#pragma once

#include <cstddef>
#include <memory>

#include "wick/kernel.h"
#include "wick/login.h"
#include "wick/threads.h"

namespace wick {

class Claimant;
class Claims;
class FileCache;
class Leases;
class Locator;
class NameCache;
class NameWatcher;
class Permits;
class Trails;

struct SessionOptions {
  Address address = {};  // To send from.
  // Says whose session it is: a login's file pass. Servers refuse calls without one, or once its user is
  // removed.
  std::optional<Capability> pass = std::nullopt;
  // The epoch of the job's attempt that it is part of, if any. Once that has ended, the queue and users'
  // services refuse its calls.
  uint64_t attempt = 0;
  size_t file_cache_bytes = 256 << 20;
  size_t name_cache_bytes = 40 << 20;  // At most; it takes memory only as it fills.
  // For all the unsaved files together; more goes to the servers. Each may also keep the 256 KiB that it is
  // appending to, up to `file_cache_bytes` in all.
  size_t draft_bytes = 64 << 20;
  bool serve_peers = false;  // Whether other nodes may fetch from this one's file cache.
};

class Session {
 public:
  // Sends nothing yet.
  static Result<std::unique_ptr<Session>> open(Loop& loop, const ClusterAddress& cluster,
                                               const SessionOptions& options);
  // The same on a kernel that is open already, so `options.address` is not used.
  static std::unique_ptr<Session> open(std::unique_ptr<Kernel> kernel, const ClusterAddress& cluster,
                                       const SessionOptions& options);
  ~Session();

  // Gives back any cache leases, so that no change waits for this node once it has gone. Blocks briefly.
  void leave();

  Loop& loop() { return kernel_->loop(); }
  Kernel& kernel() { return *kernel_; }
  const SessionOptions& options() const { return options_; }
  // For work that outlives its caller. Cancelled first when the session ends.
  Threads& background() { return *background_; }

  Locator& locator() { return *locator_; }
  Leases& leases() { return *leases_; }
  Claims& claims() { return *claims_; }
  Permits& permits() { return *permits_; }
  NameCache& name_cache() { return *name_cache_; }
  Trails& trails() { return *trails_; }
  FileCache& file_cache() { return *file_cache_; }
  InstanceFences& instances() { return *instances_; }

 private:
  Session() = default;

  SessionOptions options_;
  std::shared_ptr<InstanceFences> instances_;
  std::unique_ptr<Kernel> kernel_;
  std::unique_ptr<Locator> locator_;
  std::shared_ptr<Leases> leases_;
  std::shared_ptr<Claims> claims_;
  std::unique_ptr<Permits> permits_;
  std::shared_ptr<NameCache> name_cache_;
  std::shared_ptr<Trails> trails_;
  std::shared_ptr<FileCache> file_cache_;
  std::unique_ptr<Threads> background_;
};

// One login on one session. It is cheap to copy, and the session must outlive it.
struct Client {
  Session& session;
  Login login;
  // For each operation; in a long transfer or listing, for each step.
  Duration timeout = 30s;
  // Keeps names of its own, and updates them itself for changes made through this client.
  NameWatcher* watcher = nullptr;
  // Calls through this client do not recall the claims that this claimant holds.
  std::shared_ptr<Claimant> claimant = nullptr;

  Instant finish_by = kNever;

  Instant deadline() const { return std::min(session.loop().now() + timeout, finish_by); }
  // A copy for one short operation, all of whose steps share one timeout.
  Client briefly() const {
    Client copy = *this;
    copy.finish_by = deadline();
    return copy;
  }
};

}  // namespace wick
