#pragma once

#include <vector>

#include "protocol/common.pb.h"
#include "wick/address.h"

namespace wick {

// Where the map's servers are, except those that have gone.
inline std::vector<Address> server_addresses(const proto::ClusterMap& map) {
  std::vector<Address> addresses;
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.state() != proto::ServerRecord::GONE) addresses.push_back(Address::unpack(server.address()));
  }
  return addresses;
}

}  // namespace wick
