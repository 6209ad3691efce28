// One end of an open channel, below the level of calls: it gathers frames into sealed packets, refuses
// forged and replayed ones, measures the round trip and acknowledges chunks.
//
// No packet is ever sent again later: a repeated frame goes in a new packet, with a new number. Each packet
// carries its sender's clock, and echoes the last clock heard plus the time since, so every answer measures
// the round trip without the time that a handler took.
//
// Beside bulk, a few more packets cost next to nothing, and waiting for a timer costs a lot. So chunks earn
// spare copies, which are spent on the packets whose loss would hold something up. The replay window drops
// all but the first to arrive.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kernel/bulk/outflow.h"
#include "kernel/clock/peer_clocks.h"
#include "kernel/endpoint.h"
#include "kernel/secure/cipher.h"
#include "kernel/secure/noise.h"
#include "kernel/secure/replay_window.h"
#include "kernel/serving/intake.h"
#include "kernel/timing.h"
#include "kernel/wire/envelope.h"

namespace wick::kernel {

// With this many calls at once on a channel, later packets show a loss sooner than a timer does.
inline constexpr size_t kManyCalls = 16;

// A shorter wait for the link is hidden in a round trip's jitter, and nobody is told of it.
inline constexpr Duration kNotableWait = 500us;
// A server's word for a longer wait is not taken, so that its death is still noticed soon.
inline constexpr Duration kLongestTurn = 250ms;

class ChannelEnd : public Flushable {
 public:
  ChannelId id() const { return id_; }
  Address peer() const { return peer_; }
  Instant last_heard() const { return last_heard_; }
  virtual ProtocolVersion version() const = 0;

  // Opens a sealed packet in place and acts on its frames. False if it is forged or a replay.
  bool receive(std::span<uint8_t> datagram);
  void flush() override;

 protected:
  ChannelEnd(Endpoint& endpoint, ChannelId id, Address peer, PacketType sends);

  void set_keys(const noise::Keys& keys);
  // Called at the client. Its first packet echoes the server's clock, so that the server knows the round trip
  // in time for its first reply.
  void on_handshake(ClockReading server_clock, std::optional<Duration> round_trip);
  void on_invited() { invited_at_ = last_heard_; }
  // Called before a packet's frames. The packet has an echo if the peer has heard from this end since its
  // previous packet.
  virtual void on_packet(const Timestamps& packet) = 0;
  virtual void on_frame(const Frame& frame) = 0;
  // Called after the frames of a packet that has overtaken another, which is most likely lost.
  virtual void on_gap() {}
  virtual void on_ack(const Ack& /*ack*/) {}
  virtual void on_round_trip(Duration /*sample*/) {}
  virtual void on_probe(size_t /*datagram*/) {}
  void acknowledge_soon();
  // The packet that the latest frame will go in, unless chunks overtake it.
  uint64_t gathering() const { return next_packet_; }

  // Room for a frame of exactly `size` bytes in the next packet.
  Writer add_frame(size_t size);
  void add_ticket_frame(FrameType type, Ticket ticket);
  // Room for a whole message of `size` bytes.
  Writer add_message(Ticket ticket, size_t size);
  // For each slot from `first` on, `started` has the last sequence that reached a thread.
  void add_close(size_t slots, size_t first, std::span<const uint32_t> started);

  // Says how long bulk waits for each turn on this machine's link.
  static void write_queued(Writer& out, Duration wait);

  // Made on first use, since most channels never send chunks.
  Outflow& outflow();
  // So is this, which hands the peer its turns.
  Intake& intake();
  bool has_intake() const { return intake_ != nullptr; }
  // Whether its bulk waits for the link's turns. That of an earlier release cannot be traced.
  bool takes_turns() const;
  // Stops sending this slot's message. True if part of it has never been sent.
  bool withdraw(uint16_t slot) { return outflow_ && outflow_->withdraw(slot); }
  bool has_undelivered() const { return outflow_ && !outflow_->empty(); }
  bool is_sending(uint16_t slot) const { return outflow_ && outflow_->carries(slot); }
  Instant last_delivery() const { return outflow_ ? outflow_->last_delivery() : Instant::min(); }
  virtual void on_outflow_resized(int64_t /*bytes*/) {}

  Endpoint& endpoint() const { return endpoint_; }
  Instant now() const { return endpoint_.loop().now(); }
  Duration queue_on_path(Instant now) const { return round_trip_.queue(now); }
  // How much longer the last round trip was than the shortest.
  Duration last_delay() const { return round_trip_.last_delay(); }
  // An answer that waits in this end's own socket is not lost, and asking again would lengthen that queue.
  Duration retry_time(Instant now) const {
    return std::max(round_trip_.retry_time(now), 2 * endpoint_.lag(peer_, now));
  }
  Duration least_round_trip() const { return round_trip_.surely_needed(); }
  // The retry time, or more if the kernel's other channels have met more delay.
  virtual Duration time_for_answer(Instant now) const { return retry_time(now); }
  uint64_t packets_exchanged() const { return next_packet_ + arrived_.newest(); }

 private:
  friend class Intake;
  friend class Outflow;
  friend class RangeAnswerer;
  friend class RangeReader;

  // Returns the number that it has given the packet.
  uint64_t write_header(char* packet, Instant now);
  // Gives the size of the packet, with its tag.
  size_t seal(char* packet, uint64_t number, const char* end) const;
  void earn_spare_copies(Instant now);
  bool take_spare_copy();
  size_t copies_of_gathered(Instant now);
  Timestamps read_timestamps(Reader& reader);
  // In microseconds, as of the last packet heard.
  uint32_t server_clock() const;
  // As `LinkTurns::admits`.
  bool may_burst(LinkTurns::Sender& sender, bool has_little);
  // After each burst of bulk. A tracer may be gathered, to follow it.
  void note_burst(LinkTurns::Sender& sender, size_t bytes, LinkTurns::Cost cost);
  void add_tracer(FrameType type, std::optional<uint32_t> serial, uint64_t packets = 0);
  void send_receipt(FrameType type, uint32_t serial, uint8_t count, Duration waited);
  void send_turn_receipt(uint32_t serial, Duration waited);
  void note_chunk(const Frame& chunk);
  void probe_size(size_t size);
  void add_ack();
  void send_gathered(bool more_follow);

  Endpoint& endpoint_;
  ChannelId id_;
  Address peer_;
  PacketType sends_;
  bool ack_due_ = false;
  bool message_tail_heard_ = false;
  uint32_t copy_credit_ = 0;
  uint32_t link_period_ = 0;
  Instant last_chunk_at_;
  Instant invited_at_ = Instant::min();
  uint64_t newest_acknowledged_ = 0;
  std::optional<uint32_t> clock_to_echo_;
  Instant last_heard_;
  RoundTrip round_trip_;
  uint64_t next_packet_ = 1;
  uint64_t burst_began_ = 1;  // With this packet.
  uint64_t turn_began_ = 1;
  uint64_t packets_heard_ = 0;
  uint64_t next_probe_ = kFirstProbe;
  uint64_t next_probe_heard_ = kFirstProbe;
  size_t gathered_size_ = 0;
  std::vector<char> gathered_;
  std::unique_ptr<Outflow> outflow_;
  std::unique_ptr<Intake> intake_;
  ReplayWindow arrived_;
  std::shared_ptr<const Cipher> sealer_;
  std::unique_ptr<Cipher> opener_;
};

}  // namespace wick::kernel
