// Eras. When the operator tells some servers to go on without the rest, or from old data, they become the
// *heirs* of a new era. Servers listen only to their own era.
//
// Any other server that hears of a later era takes no further part in its own. It asks the groups' leaders
// whether they have everything in its logs. If so, it is merely behind, and enters. If not, it stops, and its
// data is left as it is.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "replica/host/peers.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {

inline uint64_t doubted_in(const Era& era, GroupId group) {
  return group < era.doubted_in_size() ? era.doubted_in(group) : 0;
}

// The low bits of an era's number are those of its first heir's id, so that a point names that server.
inline constexpr uint64_t kHeirMask = 0xffff;
constexpr uint64_t heir_mark(uint64_t number) { return number & kHeirMask; }

class Eras {
 public:
  struct Handlers {
    // The end of each log that is not blank.
    std::function<std::vector<LogPosition>()> last_positions;
    // It has heard of a later era, and is no longer open.
    std::function<void()> closed;
    std::function<void(bool as_heir)> entered;
  };

  Eras(Loop& loop, SharedStore& store, Peers& peers, Handlers handlers);

  // These block, and unwind if the store is damaged.
  void load();
  void save() { write(era_, successors_); }
  Result<void> begin(const Era& era);
  // As if an heir had been heard in that era, but it outlasts a restart, since none may be in reach.
  void be_left_out(const Era& era);
  [[noreturn]] void run();

  // Whether the sender is of this era.
  bool hear(const Envelope& envelope);

  const Era& era() const { return era_; }
  uint64_t number() const { return era_.number(); }
  Heirs heirs() const;
  // Adds the heirs and the groups that are newer than it, since their data would otherwise be out of reach.
  void complete(proto::ClusterMap& roster) const;
  // Whether the operator has left that server out since this start, and it has not come back.
  bool is_given_up(ServerId server) const { return began_here_ && !present_.contains(server); }
  // Whether this server's members may hear from other servers.
  bool is_open() const { return ahead_.empty(); }
  // Empty if it is open.
  std::string waiting_for() const;
  // Why this server must stop; else empty.
  const std::string& refusal() const { return refusal_; }

 private:
  void close(ServerId successor);
  void ask(ServerId server);
  void enter(const Era& era, bool as_heir);
  void write(const Era& era, const std::set<ServerId>& successors);

  Loop& loop_;
  SharedStore& store_;
  Peers& peers_;
  Handlers handlers_;

  Era era_;  // As it is on disk.
  bool began_here_ = false;
  std::set<ServerId> present_;     // The heirs, and those that have been heard in this era.
  std::set<ServerId> ahead_;       // Those that have been heard in a later one.
  std::set<ServerId> successors_;  // Those of them that are on disk.
  // What the leaders of the era `asked_era_` have been found to have, by group.
  std::map<uint32_t, Position> kept_;
  uint64_t asked_era_ = 0;
  std::string refusal_;
  Semaphore entering_;
  Signal work_;
};

}  // namespace wick::replica
