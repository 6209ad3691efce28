// Sends messages as chunks until each has been acknowledged, within the window and at the pace that rate
// control allows.
//
// Every byte of a live message is in exactly one place: not yet sent, in flight, lost, or delivered. Chunks
// are cut to fill each packet, so several messages may share one, and a lost chunk is cut again if packets
// have become smaller. Repairs go first.
//
// A chunk is lost once a packet that left after it has arrived. On a path that has been seen to reorder
// packets, it must also be overdue. Parity counts as chunks do, except that its loss is not repaired.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "kernel/bulk/allowance.h"
#include "kernel/bulk/burst_turns.h"
#include "kernel/bulk/chunk_burst.h"
#include "kernel/bulk/parity.h"
#include "kernel/bulk/path_size.h"
#include "kernel/bulk/rate_control.h"
#include "kernel/bulk/send_queue.h"
#include "kernel/link/link_turns.h"
#include "kernel/wire/envelope.h"
#include "kernel/wire/packet.h"
#include "wick/loop.h"

namespace wick::kernel {

class ChannelEnd;

class Outflow {
 public:
  explicit Outflow(ChannelEnd& channel);

  // A channel that has no more than this to send does not wait for other channels' bursts.
  static constexpr size_t kLittleToSend = 20 << 10;

  // The slot must have no message here.
  void send(Ticket ticket, const Encoded& message, Urgency urgency);
  // True if part of the slot's message has never been sent.
  bool withdraw(uint16_t slot);
  bool empty() const { return transfers_.empty(); }
  bool carries(uint16_t slot) const { return transfers_.contains(slot); }
  Instant last_delivery() const { return last_delivery_; }

  void on_ack(const Ack& ack);
  void on_round_trip(Duration sample);
  void on_peer_heard();
  void on_fits(size_t datagram);
  // For a `free` or a `turn`.
  void on_grant(const Frame& grant);
  // Its receipt follows the turn's bytes, and so meets the same queue.
  void on_turn_tracer(uint32_t serial, Instant arrived);

 private:
  static constexpr int kLeastPatience = 4;
  static constexpr int kMostPatience = 16;

  struct Transfer {
    uint32_t sequence = 0;
    std::string head;
    Bytes bulk;
    SendQueue::Place place = {};
    uint32_t sent = 0;
    uint32_t delivered = 0;
    // Both are set once it has been decided to send parity, whose offsets follow the message's own.
    Grid grid = {};
    Bytes parity = {};

    uint32_t size() const { return head.size() + bulk.size(); }
    uint32_t unsent() const { return size() + parity.size() - sent; }
    // The part that lies in the head, and the part in the bulk.
    std::pair<std::string_view, std::string_view> parts_of(Extent extent) const;
    void make_parity();
  };
  struct Chunk : Extent {
    Ticket ticket;
  };
  struct Flight {
    Chunk chunk;
    uint64_t packet = 0;
    Instant sent_at;
    // Packets from this number on may have left before this one, so their arrival does not show that it is
    // lost.
    uint64_t rivals_from = UINT64_MAX;
    uint16_t datagram_size = 0;
    bool overtaken = false;
  };

  struct TurnTracer {
    uint32_t serial = 0;
    Instant arrived;
    uint64_t turn = 0;  // The position that had been granted.
  };

  void pump();
  void send_next_burst();
  Transfer* find(Ticket ticket);
  bool is_awaited(Chunk chunk);
  bool has_more();
  bool deserves_parity(const Transfer& transfer, uint32_t capacity) const;
  // `capacity` is the largest chunk that fits an empty packet, and `room` the largest that fits this one.
  std::optional<Chunk> take_lost(uint32_t room, uint32_t capacity);
  std::optional<Chunk> take_fresh(uint32_t room, uint32_t capacity);
  // Leaves out the part that lies in the bulk or the parity, and returns it.
  static std::string_view write_chunk(Writer& out, const Transfer& transfer, Chunk chunk, bool wants_ack);
  void send_with_small_frames(Chunk chunk);
  bool add_packet(ChunkBurst& burst, uint32_t capacity, size_t most);
  size_t send_burst(uint32_t capacity, size_t most);
  LinkTurns::Cost cost_of(size_t unsent) const;
  bool is_urgent(size_t unsent);
  bool has_turn(size_t unsent);
  Allowance& allowance();
  size_t allowed(size_t unsent, Instant now);
  void note_loss(size_t datagram_size);
  void judge_flights(const Ack& ack);
  void review_verdicts(const Ack& ack);
  void note_reordering();
  void deliver(Chunk chunk);
  void watch_for_loss();
  void probe();

  ChannelEnd& channel_;
  RateControl rate_;
  PathSize path_;
  std::map<uint16_t, Transfer> transfers_;
  SendQueue waiting_;
  size_t fresh_ = 0;  // Bytes that have never been sent.
  size_t bursts_ = 0;
  std::deque<Chunk> lost_;
  std::deque<Flight> in_flight_;
  size_t load_ = 0;  // The bytes in flight.
  // Packets that were taken for lost, kept for as long as an acknowledgement could still show that they
  // arrived.
  std::deque<uint64_t> given_up_;
  Instant reordering_until_;
  Instant burst_began_;
  Instant next_burst_at_;
  Instant last_delivery_ = Instant::min();
  Instant idle_at_ = Instant::min();
  unsigned unanswered_probes_ = 0;
  // The timer runs for this many quarters of the retry time, and for more after each needless repair.
  int patience_ = kLeastPatience;
  std::optional<uint64_t> timed_out_;  // The packet that it last gave up.
  // Silence says nothing of sizes, so this is judged by the next acknowledgement.
  std::optional<Flight> late_large_packet_;
  std::optional<Allowance> allowance_;  // Once a request has been long, or the peer has given a turn.
  std::deque<TurnTracer> turn_tracers_;
  bool is_rationed_ = false;  // It has less room than there is to send.
  BurstTurns::Sender sender_{[this] { pump(); }};
  LinkTurns::Sender link_sender_;
  Timer pump_timer_;
  Timer ask_timer_;
  Timer loss_timer_;
};

}  // namespace wick::kernel
