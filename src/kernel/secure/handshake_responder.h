// Does a server's key exchanges. A few are quickest on the loop. A crowd of them, such as a new leader gets,
// would hold up every call for half a second, so it is left to other cores.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <unordered_set>

#include "kernel/endpoint.h"
#include "kernel/secure/handshake.h"
#include "wick/threads.h"

namespace wick::kernel {

class HandshakeResponder {
 public:
  struct Hello {
    Address from;
    ChannelId channel = 0;
    std::string datagram;  // It has passed `port_of_hello`.
    PortKey key;
    Terms terms;
    Instant heard_at;
  };
  using Welcomed = std::function<void(const Hello&, Welcome)>;

  HandshakeResponder(Endpoint& endpoint, size_t most_waiting, Welcomed welcomed);

  bool is_answering(ChannelId channel) const { return channels_.contains(channel); }
  // False if the hello is refused at once.
  bool answer(Hello hello);

 private:
  void answer_waiting();

  Endpoint& endpoint_;
  size_t most_waiting_;
  Welcomed welcomed_;
  Ephemerals ephemerals_{endpoint_.loop()};
  Instant loop_repaid_at_;
  std::deque<Hello> waiting_;
  // The channels of the hellos that are waiting, or are being answered on another core.
  std::unordered_set<ChannelId> channels_;
  Threads workers_;
};

}  // namespace wick::kernel
