// A thief who has had the cluster's secret may have listed servers of their own, and a server shows its pass
// to every listed port. So once the secret has changed, a server's port follows from the secret and its id,
// whatever its record says, and only those who were given the secret can serve one.
#pragma once

#include "protocol/cluster.h"
#include "protocol/common.pb.h"

namespace wick {

inline PortKey rekeyed_server_key(const ClusterSecret& secret, ServerId server) {
  return PortKey::from_secret(derive_secret(secret.present, "server port", server));
}

// Every record that is read from a disk must pass through this.
inline void put_port_in_force(const ClusterSecret& secret, proto::ServerRecord& server) {
  if (secret.is_changed()) server.set_port(rekeyed_server_key(secret, server.id()).port.wire());
}

}  // namespace wick
