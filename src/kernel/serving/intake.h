// Hands one channel its turns on the machine's way in. kernel/bulk/allowance.h is the other end.
//
// The way in is one queue, as the way out is, and has the same kind of window. A turn counts as a burst that
// has been sent, and the client returns its tracer behind the bytes. So a slow or dead sender holds nobody
// up. While there is no crowd and the link is not slow, senders are told that they are free.
//
// The bytes are a client's requests, or the replies to a server that is fetching copies.
#pragma once

#include "kernel/link/link_turns.h"
#include "kernel/serving/arrivals.h"
#include "kernel/wire/packet.h"

namespace wick::kernel {

class ChannelEnd;

class Intake {
 public:
  explicit Intake(ChannelEnd& channel);
  ~Intake();

  // One want may bring many turns, so a client whose address is in doubt is left free.
  void on_want(const Frame& want, bool is_address_doubted);

  void on_chunk(size_t bytes, ClockReading sent);
  // Has a sender that is free ask for turns from now on, if they are being handed out.
  void end_freedom_if_crowded();

 private:
  bool seems_far();
  // Whether it needs no turns though others do.
  bool is_spared();
  void offer();
  void give_turn();
  void say_free();
  void say_position();
  void add_tracer(std::optional<uint32_t> serial);

  ChannelEnd& channel_;
  LinkTurns& turns_;
  LinkTurns::Sender sender_;
  bool makes_crowd_;  // Servers take turns in a crowd, but make none.
  Arrivals arrivals_;
  int64_t uncounted_ = 0;  // Bytes that the link has yet to be told of.
  uint32_t period_ = 0;
  Instant last_want_ = Instant::min();
  size_t expected_ = 0;  // Of its opening.
  uint64_t granted_ = 0;
  uint64_t wanted_ = 0;
  size_t turns_given_ = 0;
  bool was_near_ = false;
};

}  // namespace wick::kernel
