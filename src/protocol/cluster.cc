#include "protocol/cluster.h"

#include <fmt/format.h>

namespace wick {
namespace {

constexpr std::string_view kClusterPort = "cluster port";

}  // namespace

std::string group_name(GroupId group) {
  if (group == kLocateGroup) return "locate";
  if (group == kRunGroup) return "run";
  return fmt::format("names-{}", group - kFirstNameGroup);
}

ClusterKeys::ClusterKeys(const ClusterSecret& secret)
    : secret_(secret), mint_(derive("mint")), cluster_key_(PortKey::from_secret(derive(kClusterPort))) {
  for (GroupId group = 0; group < kMostGroups; ++group) {
    group_keys_[group] = PortKey::from_secret(derive_secret(secret.present, "group port", group));
  }
  server_pass_ = make(object_number(kLocateGroup, ObjectKind::server_pass, 0), 0);
}

Port ClusterKeys::first_cluster_port() const {
  return PortKey::from_secret(derive_lasting(kClusterPort)).port;
}

Capability ClusterKeys::make(uint64_t object, uint64_t generation, Rights rights, GrantId grant) const {
  return mint_.make(group_key(group_of(object)).port, object, generation, rights, grant);
}

Result<void> ClusterKeys::require_server(const Capability& capability) const {
  if (capability == server_pass_) return {};
  return fail(Code::bad_capability, "only the cluster's servers may make this call");
}

}  // namespace wick
