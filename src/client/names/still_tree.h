// Holds a tree still for a long read, by a snapshot with no name. That ends by itself if this process does.
#pragma once

#include <optional>

#include "client/names/snapshot_hold.h"
#include "wick/names.h"
#include "wick/threads.h"

namespace wick {

class StillTree {
 public:
  explicit StillTree(const Client& client) : client_(client), renewing_(client.session.loop()) {}

  // `top` is what `tree` leads to. Gives one that can only be listed and described. Its names have the rights
  // and hard links that they had. If no snapshot can be had soon, as while a name group is down, that is the
  // live directory. So the caller must still stamp what it reads; see tree_stamps.h.
  Entry hold(const Target& tree, Entry top);
  // The same for a live directory, but it fails if no snapshot can be had.
  Result<Capability> borrow(const Capability& top, Instant deadline);
  // Blocks briefly.
  void let_go();

 private:
  Client client_;
  std::optional<Capability> borrowed_;
  std::optional<SnapshotHold> held_;
  Threads renewing_;
};

}  // namespace wick
