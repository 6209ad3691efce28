// Opening a channel: `hello` and `welcome` carry the two Noise messages. A hello is padded to be the larger,
// so a forged sender's address gains nothing.
//
// A channel's id is a label and then a hash of the hello. So a damaged copy of a hello cannot disturb the
// real channel. The label only chooses the loop that has the channel in a server with shards.
//
// A hello offers a range of versions, and the welcome names the newest that both ends speak. Both are in the
// transcript from which the keys come, so nobody on the path can make two ends settle for an older one.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "kernel/clock/peer_clocks.h"
#include "kernel/secure/noise.h"
#include "kernel/wire/packet.h"
#include "wick/loop.h"
#include "wick/version.h"

namespace wick::kernel {

using Label = uint16_t;
// Servers give this label to all the channels that they open, so that both ends are on their first loops and
// not on shards.
inline constexpr Label kServersLabel = 0;
// What any other client gives its channels to the port.
Label label_for(const Port& port);

// What a server tells a new client.
struct Terms {
  uint64_t stamp = 0;
  Duration idle_life{};  // How long it keeps a channel that it hears nothing on.
  ClockReading clock = 0;
  ProtocolVersion version = built_versions().newest;
  // The client is free for now to send long requests without asking. A welcome says so by one more byte.
  bool invites = false;
};

// The client's half.
class ClientHandshake {
 public:
  struct Accepted {
    Terms terms;
    noise::Keys keys;
  };

  ClientHandshake(const Ephemeral& ephemeral, const Port& port, ClockReading clock = 0,
                  Label label = kServersLabel, VersionRange versions = built_versions());

  ChannelId channel() const { return channel_; }
  // Each call of this counts as one sending of the hello.
  std::string hello();
  unsigned times_sent() const { return times_sent_; }
  // True only for the first cookie.
  bool take_cookie(Cookie cookie) { return !std::exchange(cookie_, cookie); }
  // Nothing unless the welcome answers this hello and proves the port's key.
  std::optional<Accepted> accept(std::string_view welcome) const;

 private:
  Port port_;
  VersionRange versions_;
  noise::Initiator initiator_;
  ChannelId channel_;
  std::optional<Cookie> cookie_;
  unsigned times_sent_ = 0;
};

// The newest of `ours` that the hello offers, if it offers any.
std::optional<ProtocolVersion> version_for_hello(std::string_view hello, VersionRange ours);
// The port that an undamaged hello, without its cookie, asks for.
std::optional<Port> port_of_hello(std::string_view hello);
// For a hello that `port_of_hello` has passed: its client's clock when it was first sent.
ClockReading clock_of_hello(std::string_view hello);

struct Welcome {
  std::string packet;
  noise::Keys keys;
  ProtocolVersion version = 0;
};

// For a hello that `port_of_hello` has passed.
std::optional<Welcome> answer_hello(const Ephemeral& ephemeral, std::string_view hello, const PortKey& key,
                                    const Terms& terms);

}  // namespace wick::kernel
