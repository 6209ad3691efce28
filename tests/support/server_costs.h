// Makes a simulated server's work take time, in the proportions of a real server's profile.
#pragma once

#include <algorithm>
#include <utility>

#include "platform/sim/world.h"

namespace wick::test {

// Everything takes `slowness` times as long as on a real server. That is read anew at each turn.
inline void charge_as_a_server(sim::Machine& machine, const int& slowness) {
  const auto rise_of = [&](const char* name) {
    return [&counter = machine.loop().counter(name), last = machine.loop().counter(name)]() mutable {
      return std::max<int64_t>(counter - std::exchange(last, counter), 0);
    };
  };
  machine.charge_for_work([&slowness, received = rise_of("kernel_packets_received_total"),
                           sent = rise_of("kernel_packets_sent_total"),
                           requests = rise_of("kernel_requests_total"),
                           welcomes = rise_of("kernel_server_channels")]() mutable -> Duration {
    return slowness * (received() * 3us + sent() * 10us + requests() * 3us + welcomes() * 150us);
  });
}

}  // namespace wick::test
