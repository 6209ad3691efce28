// Proof that a client can hear at the address which it sends from. A server keeps nothing for a cookie that
// it hands out: it is a keyed hash of the address, the channel and the minute.
#pragma once

#include <sodium.h>

#include <optional>

#include "capability/random_secret.h"
#include "kernel/wire/packet.h"
#include "wick/bytes.h"
#include "wick/loop.h"

namespace wick::kernel {

class Cookies {
 public:
  explicit Cookies(Loop& loop) : loop_(loop) {}

  Cookie make(Address client, ChannelId channel) { return make_at(client, channel, loop_.now()); }

  bool proves(Cookie cookie, Address client, ChannelId channel) {
    const Instant now = loop_.now();
    return cookie == make_at(client, channel, now) || cookie == make_at(client, channel, now - kPeriod);
  }

 private:
  static constexpr Duration kPeriod = 1min;

  Cookie make_at(Address client, ChannelId channel, Instant time) {
    if (!key_) key_ = random_secret(loop_);
    std::array<uint8_t, 24> facts;
    Writer(facts.data())
        .number(client.packed())
        .number(channel)
        .number<uint64_t>(time.time_since_epoch() / kPeriod);
    std::array<uint8_t, crypto_shorthash_BYTES> hash;
    crypto_shorthash(hash.data(), facts.data(), facts.size(), key_->data());
    return Reader(view_of(hash)).number<Cookie>();
  }

  Loop& loop_;
  std::optional<Secret> key_;  // The key is made on first use, since most kernels never need one.
};

}  // namespace wick::kernel
