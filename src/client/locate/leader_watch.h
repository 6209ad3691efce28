// Steers a session's calls to each group's leader. When the server that a group's calls go to is silent or
// refuses them, this asks any one server who leads. That server answers as soon as it knows of another
// leader, so a leader that is only busy costs no handshakes, and a new one is found within a round trip of
// its being known.
#pragma once

#include <map>

#include "client/locate/locator.h"
#include "wick/threads.h"

namespace wick {

class LeaderWatch {
 public:
  // Gives a server to try without asking, if the map shows that none is at the doubted address any more.
  using Shortcut = std::function<std::optional<Address>(GroupId group, Address doubted)>;

  LeaderWatch(Kernel& kernel, Locator& locator, const Port& cluster_port, Shortcut shortcut);

  // Says that calls to that address fail. It is called again and again while they wait, and never blocks.
  void doubt(GroupId group, const Port& port, Address doubted, Resolver::Failure how);

 private:
  Result<Address> ask(GroupId group, Address doubted);

  Kernel& kernel_;
  Locator& locator_;
  Port cluster_port_;
  Shortcut shortcut_;
  int64_t& queries_;
  // When each group's leader may next be asked for. It is `kNever` while a question is open.
  std::map<GroupId, Instant> next_question_;
  Threads threads_;
};

}  // namespace wick
