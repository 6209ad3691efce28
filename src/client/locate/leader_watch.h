// Steers a session's calls to each group's leader. When the server that a group's calls go to is silent or
// refuses them, this asks any one server who leads. That server answers as soon as it knows of another
// leader, so a leader that is only busy costs no handshakes, and a new one is found within a round trip of
// its being known. One question is open at a time, and it is about all the groups that are in doubt.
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

  // As in `Locator`.
  bool is_silent(GroupId group) const;
  GroupId await_silent();

 private:
  struct Doubt {
    Port port;
    Address address;
    Resolver::Failure how{};
    Instant since;
  };

  void ask();
  void settle(GroupId group, std::optional<Address> leader);

  Kernel& kernel_;
  Loop& loop_;
  Locator& locator_;
  Port cluster_port_;
  Shortcut shortcut_;
  int64_t& queries_;
  std::map<GroupId, Doubt> doubts_;
  std::map<GroupId, Instant> next_doubt_;  // When each group's leader may next be asked for.
  std::map<GroupId, Instant> silent_at_;   // When each silent leader was last said to lead.
  GroupId last_silent_ = 0;
  Signal found_silent_{loop_};
  Instant last_asked_;
  Timer next_question_;  // It replaces the one that is open.
  Threads question_;
};

}  // namespace wick
