#include "replica/host/cluster_version.h"

#include <fmt/format.h>

#include <algorithm>

namespace wick::replica {

void ClusterVersion::tell(Envelope& envelope) const {
  envelope.set_newest_version(spoken_.newest);
  envelope.set_cluster_version(in_force_);
}

void ClusterVersion::hear(const Envelope& envelope) {
  builds_[envelope.from()] = envelope.newest_version();
  note(envelope.cluster_version());
}

void ClusterVersion::note(uint32_t version) { in_force_ = std::max(in_force_, version); }

void ClusterVersion::poll(const proto::ClusterMap& roster, bool hears_all) {
  // A roster with no version is only the list that this server started from.
  had_by_all_ = hears_all && roster.version() > 0 ? spoken_.newest : 0;
  for (const proto::ServerRecord& server : roster.servers()) {
    if (server.state() != proto::ServerRecord::GONE)
      had_by_all_ = std::min(had_by_all_, builds_[server.id()]);
  }
}

ProtocolVersion ClusterVersion::wanted() const {
  return std::min<uint32_t>(std::max({uint32_t{spoken_.oldest}, in_force_, had_by_all_}), spoken_.newest);
}

std::string ClusterVersion::refusal() const {
  if (!is_too_old()) return "";
  return fmt::format(
      "the cluster uses protocol version {}, and this release of Wick goes no further than {}; this server's "
      "data was left as it is, so install the release that the other servers have",
      in_force_, spoken_.newest);
}

}  // namespace wick::replica
