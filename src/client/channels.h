// For a node whose first job or file should not wait for handshakes.
#pragma once

#include "client/locator.h"
#include "wick/session.h"

namespace wick {

// Starts opening a channel to each known group and server that has none. Never blocks.
inline void open_channels(Session& session) {
  const auto map = session.locator().known();
  const auto open = [&](const std::string& wire) {
    if (const Result<Port> port = Port::from_wire(wire)) session.kernel().warm(*port);
  };
  for (const std::string& port : map->group_ports()) open(port);
  for (const proto::ServerRecord& server : map->servers()) {
    if (server.state() != proto::ServerRecord::GONE) open(server.port());
  }
}

}  // namespace wick
