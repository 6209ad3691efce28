// Decides whether to follow a server that says that it has moved. A copy of a server's folder proves the same
// ports as the original, so only the original's silence tells a move from a copy.
//
// A session therefore follows a beckoner only if no server on its map answers. Otherwise it merely tells the
// beckoner where those are, and hears of a real move from them. Nor does it follow one that lacks
// what it has seen.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "client/locate/locator.h"
#include "wick/threads.h"

namespace wick {

class Beckoners {
 public:
  // `follow` asks the server at that address for its map, and learns it.
  using Follow = std::function<void(Address, proto::MapQuery, Instant deadline)>;

  Beckoners(Kernel& kernel, Locator& locator, const Port& cluster_port, Follow follow);

  // Never blocks.
  void add(Address beckoner);

 private:
  void heed(Address beckoner);
  std::set<ServerId> join_next_roll();
  bool is_listed(Address address) const;
  bool has_history(Address beckoner);
  bool is_known_copy(Address beckoner);
  std::set<ServerId> call_the_roll();
  proto::MapQuery rumours() const;
  void direct(Address beckoner, const std::set<ServerId>& present);
  Result<proto::ServerRecord> identify(Address beckoner);
  Result<proto::ClusterMap> ask_aside(const Port& port, Address address, const proto::MapQuery& query,
                                      Duration patience);

  Kernel& kernel_;
  Locator& locator_;
  Port cluster_port_;
  Follow follow_;
  std::deque<Address> waiting_;  // Each has a thread.
  // Those that have run beside their originals, with their address versions, which rise at each start.
  std::map<uint64_t, uint64_t> copies_;
  Semaphore calling_roll_{kernel_.loop(), 1};
  uint64_t rolls_begun_ = 0;
  std::set<ServerId> last_present_;
  Semaphore following_{kernel_.loop(), 1};
  Threads threads_;
};

}  // namespace wick
