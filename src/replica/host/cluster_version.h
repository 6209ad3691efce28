// Which protocol version the cluster uses. Each group keeps its own in its state, and a leader raises it by a
// log entry: once every listed server runs a build that has the new one, or once any other group has it. It
// never falls.
#pragma once

#include <map>
#include <string>

#include "protocol/cluster.h"
#include "replica/host/peers.pb.h"
#include "wick/version.h"

namespace wick::replica {

class ClusterVersion {
 public:
  ClusterVersion(ServerId self, VersionRange spoken) : spoken_(spoken), builds_{{self, spoken.newest}} {}

  void tell(Envelope& envelope) const;
  void hear(const Envelope& envelope);
  // Some group has reached this version.
  void note(uint32_t version);
  // What a server last said counts only while all are in touch, since it may be going back to an earlier
  // release.
  void poll(const proto::ClusterMap& roster, bool hears_all);

  // The highest that any group is known to have reached.
  uint32_t in_force() const { return in_force_; }
  // What a leader should raise its group to. Any server that it can reach has its own oldest version.
  ProtocolVersion wanted() const;
  bool is_too_old() const { return in_force_ > spoken_.newest; }
  // Says so, or is empty.
  std::string refusal() const;

 private:
  VersionRange spoken_;
  std::map<ServerId, uint32_t> builds_;  // The newest version of each.
  uint32_t in_force_ = 0;
  uint32_t had_by_all_ = 0;
};

}  // namespace wick::replica
