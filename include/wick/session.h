// One node's connection to a cluster: its kernel, and the caches that all its logins share. It holds no
// authority of its own, and no cache answers a capability that the object's server would refuse.
#pragma once

#include <cstddef>
#include <memory>

#include "wick/kernel.h"
#include "wick/login.h"
#include "wick/threads.h"

namespace wick {

class FileCache;
class Leases;
class Locator;
class NameCache;
class NameWatcher;
class Permits;
class Trails;

struct SessionOptions {
  Address address = {};  // To send from.
  size_t file_cache_bytes = 256 << 20;
  size_t draft_bytes = 64 << 20;  // For all the unsaved files together; more goes to the servers.
  bool serve_peers = false;       // Whether other nodes may fetch from this one's file cache.
};

class Session {
 public:
  // Sends nothing yet.
  static Result<std::unique_ptr<Session>> open(Loop& loop, const ClusterAddress& cluster,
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
  Permits& permits() { return *permits_; }
  NameCache& name_cache() { return *name_cache_; }
  Trails& trails() { return *trails_; }
  FileCache& file_cache() { return *file_cache_; }

 private:
  Session() = default;

  SessionOptions options_;
  std::unique_ptr<Kernel> kernel_;
  std::unique_ptr<Locator> locator_;
  std::shared_ptr<Leases> leases_;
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
  // Its changes do not wait for the directories that are reserved whole under this number.
  uint64_t reserver = 0;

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
