// Keeps a snapshot from its schedule while it is being read. A hold that is not let go lasts for
// `kSnapshotHold`, so whatever has been interrupted can be run again.
#pragma once

#include "protocol/snapshot.pb.h"
#include "wick/names.h"

namespace wick {

class SnapshotHold {
 public:
  // It needs `r`, `w` and `d`.
  static Result<SnapshotHold> take(const Client& client, const Capability& directory, std::string_view name);
  // Blocks briefly.
  void let_go();

 private:
  SnapshotHold(const Client& client, const Capability& directory) : client_(client), directory_(directory) {}

  Client client_;
  Capability directory_;
  proto::SnapshotHoldRequest request_;
};

}  // namespace wick
