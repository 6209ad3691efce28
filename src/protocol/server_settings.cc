#include "protocol/server_settings.h"

#include <algorithm>

namespace wick {

ServerSettings ServerSettings::of(const proto::SharedSettings& message) {
  return {.retention = Duration(message.retention_ns()),
          .repair_after = Duration(message.repair_after_ns()),
          .job_memory = Duration(message.job_memory_ns()),
          .jobs_may_use_network = message.jobs_may_use_network()};
}

ServerSettings ServerSettings::of(const proto::ServerRecord& server) {
  return server.has_settings() ? of(server.settings()) : ServerSettings();
}

proto::SharedSettings ServerSettings::message() const {
  proto::SharedSettings message;
  message.set_retention_ns(retention.count());
  message.set_repair_after_ns(repair_after.count());
  message.set_job_memory_ns(job_memory.count());
  message.set_jobs_may_use_network(jobs_may_use_network);
  return message;
}

void ServerSettings::write_to(proto::ServerRecord& server) const {
  server.clear_settings();
  if (*this != ServerSettings()) *server.mutable_settings() = message();
}

ServerSettings safest(const ServerSettings& one, const ServerSettings& other) {
  return {.retention = std::max(one.retention, other.retention),
          .repair_after = std::min(one.repair_after, other.repair_after),
          .job_memory = std::max(one.job_memory, other.job_memory),
          .jobs_may_use_network = one.jobs_may_use_network && other.jobs_may_use_network};
}

ServerSettings safest(ServerSettings own, const proto::ClusterMap& map) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.state() != proto::ServerRecord::GONE) own = safest(own, ServerSettings::of(server));
  }
  return own;
}

}  // namespace wick
