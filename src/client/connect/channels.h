// Keeps a long-lived node's channels open, so that its jobs and files never wait for a handshake.
#pragma once

#include "client/locate/locator.h"
#include "protocol/group_counts.h"
#include "protocol/keep_alive.h"
#include "wick/session.h"

namespace wick {

// From now on the session keeps a channel to every group and server, even while it is idle. Never blocks.
inline void keep_channels_open(Session& session) {
  session.background().spawn([&session] {
    const auto open = [&](const std::string& wire) {
      if (const Result<Port> port = Port::from_wire(wire)) session.kernel().warm(*port);
    };
    keep_alive(session.loop(), 30s, [&](Threads& /*calls*/) {
      const auto map = session.locator().map(session.loop().now() + 30s);
      if (!map) return true;
      for (GroupId group = 0; group < open_groups(**map); ++group) open((*map)->group_ports(group));
      for (const proto::ServerRecord& server : (*map)->servers()) {
        if (server.state() != proto::ServerRecord::GONE) open(server.port());
      }
      return true;
    });
  });
}

}  // namespace wick
