// For a long-lived node, whose jobs and files should not wait for handshakes.
#pragma once

#include "client/locator.h"
#include "wick/session.h"

namespace wick {

// From now on the session has a channel to every group and server, though it be idle. Never blocks.
inline void keep_channels_open(Session& session) {
  session.background().spawn([&session] {
    const auto open = [&](const std::string& wire) {
      if (const Result<Port> port = Port::from_wire(wire)) session.kernel().warm(*port);
    };
    for (;; session.loop().sleep_for(30s)) {
      const auto map = session.locator().map(session.loop().now() + 30s);
      if (!map) continue;
      for (const std::string& port : (*map)->group_ports()) open(port);
      for (const proto::ServerRecord& server : (*map)->servers()) {
        if (server.state() != proto::ServerRecord::GONE) open(server.port());
      }
    }
  });
}

}  // namespace wick
