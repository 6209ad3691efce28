// The simulated network. A packet's fate is decided as it is sent; it then waits in the receiving machine's
// card, behind a timer of that machine's, so that a paused machine receives nothing.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "platform/random.h"
#include "platform/sim/world.h"
#include "platform/socket.h"

namespace wick::sim {

class NetworkCard;

// What the cards share.
struct Wires {
  explicit Wires(uint64_t seed) : random(seed) {}

  Network conditions;
  Random random;
  uint64_t digest = 0;
  bool one_way = false;
  std::set<std::pair<uint32_t, uint32_t>> cut_links;  // From one address to another.
  uint32_t next_ip = 0x0a000001;
  std::unordered_map<uint32_t, NetworkCard*> cards;  // Each card, under every address that it has had.
};

class NetworkCard {
 public:
  NetworkCard(Wires& wires, Loop& loop);

  uint32_t ip() const { return ip_; }
  void take_new_ip();
  Result<std::unique_ptr<Socket>> bind(uint16_t udp_port);

  void set_paused(bool paused);
  void set_plugged(bool plugged) { plugged_ = plugged; }
  void set_partitioned(bool partitioned) { partitioned_ = partitioned; }
  // Bounds the packets that may wait for a busy machine, and those that it gets in one turn.
  void read_as_linux_does() { like_linux_ = true; }

 private:
  class BoundSocket;

  struct Packet {
    Instant arrival;
    uint64_t order;
    Address from;
    Address to;
    std::vector<uint8_t> bytes;
  };

  static bool arrives_later(const Packet& a, const Packet& b);
  void send(Address from, Address to, std::span<const uint8_t> bytes);
  bool reaches(const NetworkCard& other) const;
  // Nothing if its queue is full.
  std::optional<Duration> wait_for_uplink(uint64_t size);
  void accept(Address from, Address to, std::span<const uint8_t> bytes, Duration wait);
  Instant next_arrival() const;
  void deliver();

  Wires& wires_;
  Loop& loop_;
  uint32_t ip_ = 0;
  uint16_t next_free_port_ = 0;
  bool plugged_ = true;
  bool partitioned_ = false;
  bool paused_ = false;
  bool like_linux_ = false;
  uint64_t bytes_while_paused_ = 0;
  std::deque<Instant> departures_;  // Of the packets that wait for the uplink.
  Instant stall_begins_;
  Instant stall_ends_;
  Instant link_free_;
  Instant last_arrival_;
  std::unordered_map<uint32_t, Instant>
      last_from_uplinks_;  // The same, by sender, with its own queue's wait.
  uint64_t next_order_ = 0;
  std::unordered_map<uint64_t, BoundSocket*> sockets_;
  std::vector<Address> favoured_;
  // Heaps. On a machine whose work takes time, all but the favoured senders' packets wait in the second.
  std::array<std::vector<Packet>, 2> queues_;
  Timer delivery_;
};

}  // namespace wick::sim
