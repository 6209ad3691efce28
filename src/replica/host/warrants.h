// A leader's word to its server's shards that they may repeat a reply.
//
// A warrant names the keys that the call read and the objects that it observed. It ends when an entry that
// writes or invalidates one of them is applied, and it counts only while the leader's lease does.
#pragma once

#include <map>
#include <memory>

#include "platform/clock_stops.h"
#include "platform/thread.h"
#include "replica/storage/batch.h"
#include "shards/warrant.h"

namespace wick::replica {

class Warrants {
 public:
  explicit Warrants(Loop& loop);

  // Runs a call that wants a warrant, and gives it one if its handler and its reads allow that.
  Result<Message> serve(Call& call, uint64_t term, const Server::Proceed& proceed);
  // Where the present thread's reads are to be noted. Null unless it is within `serve`.
  Footprint* footprint() const;

  // Both must come before anyone can see the change.
  void on_written(const Changes& changes, size_t prefix_size);
  void on_invalidated(std::span<const Topic> topics);

  // Whenever it may have moved, either way.
  void set_lease_end(Instant end);
  void revoke_all();

 private:
  Loop& loop_;
  // Null until a warrant is wanted, so that followers and quiet groups mark nothing.
  std::shared_ptr<shards::ChangeBoard> board_;
  Instant lease_end_ = Instant::min();
  std::map<const Thread*, Footprint*> footprints_;
  ClockStopWatch clock_stops_;
};

}  // namespace wick::replica
