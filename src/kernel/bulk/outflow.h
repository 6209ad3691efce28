// Sends messages as chunks until each has been acknowledged, within the window and at the pace that rate
// control allows.
//
// Every chunk of a live message is in exactly one place: not yet sent, in flight, lost, or delivered.
// Repairs go first, then short and long messages take turns, each kind in order of arrival.
//
// A chunk is lost once a packet that left after it has arrived. On a path that has been seen to reorder
// packets, it must also be overdue. Parity counts as chunks do, except that its loss is not repaired.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "kernel/bulk/chunk_burst.h"
#include "kernel/bulk/parity.h"
#include "kernel/bulk/rate_control.h"
#include "kernel/wire/envelope.h"
#include "kernel/wire/packet.h"
#include "wick/loop.h"

namespace wick::kernel {

class ChannelEnd;

class Outflow {
 public:
  explicit Outflow(ChannelEnd& channel);

  // The slot must have no message here.
  void send(Ticket ticket, const Encoded& message);
  // True if part of the slot's message has never been sent.
  bool withdraw(uint16_t slot);
  bool empty() const { return transfers_.empty(); }
  bool carries(uint16_t slot) const { return transfers_.contains(slot); }
  Instant last_delivery() const { return last_delivery_; }

  void on_ack(const Ack& ack);
  void on_round_trip(Duration sample);
  void on_peer_heard();

 private:
  struct Transfer {
    uint32_t sequence = 0;
    std::string head;
    Bytes bulk;
    uint32_t sent = 0;
    uint32_t delivered = 0;
    uint32_t stripes = 0;  // Above 0 once it has been decided to send parity.

    size_t size() const { return head.size() + bulk.size(); }
    uint32_t chunks() const { return chunks_in(size()); }
    uint32_t to_send() const { return chunks() + stripes; }
    // The part of one of its own chunks that lies in the head, and the part in the bulk.
    std::pair<std::string_view, std::string_view> parts_of(uint32_t index) const;
    Parity parity_of(uint32_t stripe) const;
  };
  struct Chunk {
    Ticket ticket;
    uint32_t index = 0;
  };
  struct Flight {
    Chunk chunk;
    uint64_t packet = 0;
    Instant sent_at;
    // Packets from this number on may have left before this one, so their arrival does not show that it is
    // lost.
    uint64_t rivals_from = UINT64_MAX;
    bool overtaken = false;
  };

  Transfer* find(Ticket ticket);
  bool deserves_parity(const Transfer& transfer) const;
  std::optional<Chunk> take_next();
  std::optional<Chunk> take_fresh(std::deque<Ticket>& queue);
  // Leaves out the part that lies in the bulk, and returns it.
  std::string_view write_chunk(Writer& out, FrameType type, Chunk chunk);
  void send_with_small_frames(Chunk chunk);
  void add_to_burst(ChunkBurst& burst, FrameType type, Chunk chunk, size_t copies, Instant now);
  size_t send_burst(size_t most);
  void pump();
  void judge_flights(const Ack& ack);
  void review_verdicts(const Ack& ack);
  void note_reordering();
  void deliver(Chunk chunk);
  void watch_for_loss();
  void probe();

  ChannelEnd& channel_;
  RateControl rate_;
  std::map<uint16_t, Transfer> transfers_;
  std::array<std::deque<Ticket>, 2> waiting_;
  size_t fresh_ = 0;  // Chunks that have never been sent.
  size_t turn_ = 0;
  std::deque<Chunk> lost_;
  std::deque<Flight> in_flight_;
  // Packets that were taken for lost, kept for as long as an acknowledgement could still show that they
  // arrived.
  std::deque<uint64_t> given_up_;
  Instant reordering_until_;
  Instant next_burst_at_;
  Instant last_delivery_ = Instant::min();
  Instant idle_at_ = Instant::min();
  unsigned unanswered_probes_ = 0;
  Timer pump_timer_;
  Timer loss_timer_;
};

}  // namespace wick::kernel
