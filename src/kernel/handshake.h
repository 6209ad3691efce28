// Opening a channel: `hello` and `welcome` carry the two Noise messages. A hello is padded to be the larger,
// so a forged sender's address gains nothing.
//
// The channel's id is a hash of the hello. So a damaged copy of a hello cannot disturb the real channel.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "kernel/noise.h"
#include "kernel/packet.h"
#include "wick/loop.h"

namespace wick::kernel {

// What a server tells a new client.
struct Terms {
  uint64_t stamp = 0;
  Duration idle_life{};  // How long it keeps a channel that it hears nothing on.
};

// The key pairs that each serve one handshake. Making one is a third of either end's work, so the next is
// made while the other end does its part.
class Ephemerals {
 public:
  explicit Ephemerals(Loop& loop) : loop_(loop), timer_(loop, [this] { spare_ = make(loop_); }) {}

  static PortKey make(Loop& loop);
  PortKey take();

 private:
  Loop& loop_;
  std::optional<PortKey> spare_;
  Timer timer_;
};

// The client's half.
class Greeting {
 public:
  struct Accepted {
    Terms terms;
    noise::Keys keys;
  };

  Greeting(const PortKey& ephemeral, const Port& port);

  ChannelId channel() const { return channel_; }
  std::string hello() const;
  // True for the first.
  bool take_cookie(Cookie cookie) { return !std::exchange(cookie_, cookie); }
  // Nothing unless the welcome answers this hello and proves the port's key.
  std::optional<Accepted> accept(std::string_view welcome) const;

 private:
  Port port_;
  noise::Initiator initiator_;
  ChannelId channel_;
  std::optional<Cookie> cookie_;
};

// The port that an undamaged hello of this version, without its cookie, asks for.
std::optional<Port> port_of_hello(std::string_view hello);

struct Welcome {
  std::string packet;
  noise::Keys keys;
};

// For a hello that `port_of_hello` has passed.
std::optional<Welcome> answer_hello(const PortKey& ephemeral, std::string_view hello, const PortKey& key,
                                    const Terms& terms);

}  // namespace wick::kernel
