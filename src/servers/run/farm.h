// Everything that the run service holds in memory for one reign of one leader. It is rebuilt from the store
// for the next, so nothing here needs undoing when a commit fails.
#pragma once

#include <memory>

#include "servers/common/grants.h"
#include "servers/run/attempts.h"
#include "servers/run/membership.h"
#include "servers/run/propagator.h"
#include "servers/run/service_watch.h"
#include "servers/run/steering.h"

namespace wick::run {

class Farm {
 public:
  Farm(ServerContext& server, const JournalMachine& machine);

  Result<void> open();
  // Stops all work, and wakes the calls in progress, which keep the farm alive until they have failed.
  void close();

  // Blocks until they have ended, or gives `busy` at the deadline.
  Result<void> end_jobs_of_removed_users(Instant deadline);

  // Frees the queue off the loop. For a farm that has closed, and that nobody else uses.
  void dismantle();

  ServerContext& context;
  Journal journal;
  Backlog backlog;
  JobTable jobs;
  Pool pool;
  Limits limits;
  Attempts attempts;
  SpawnedFences spawned;
  Membership membership;
  Steering steering;
  Grants grants{context};
  Threads show_finders{context.loop()};

 private:
  // Returns their passes.
  Result<std::vector<std::string>> kill_jobs_of_removed_users();
  Result<void> hold_restored_jobs();
  Result<void> lose_restored_attempts();
  Result<void> kill_jobs_of(const std::string& run_pass);

  Propagator propagator_;
  ServiceWatch service_watch_;
  Threads threads_;
};

// A *reign* is one span of this server's leadership. This holds the present reign's farm, if there is one.
class Reign {
 public:
  explicit Reign(ServerContext& context);

  // For serving a call. Blocks while a new leader loads the queue.
  Result<std::shared_ptr<Farm>> farm();

 private:
  void lead();
  void retire(std::shared_ptr<Farm> farm);

  ServerContext& context_;
  Group& group_;
  JournalMachine machine_;
  std::shared_ptr<Farm> farm_;
  Signal changed_;
  Threads dismantling_;
};

}  // namespace wick::run
