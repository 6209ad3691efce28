// A server's socket, which sends round a cut link. Groups' leaders call each other, and with several links
// cut no choice of leaders lets them all do so directly.
//
// Packets for a favoured peer that has long been silent also go through another one. They stay sealed from
// end to end, so that is only a longer wire. A detoured packet is no larger: the high bits of its type say
// what it is, and its channel's label, which between servers is always 0, names the far end.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kernel/link_loss.h"
#include "kernel/secure/handshake.h"
#include "platform/socket.h"
#include "wick/loop.h"

namespace wick::kernel {

class Detours final : public Socket {
 public:
  Detours(Loop& loop, std::unique_ptr<Socket> socket);

  // Whether the link to the peer carries too little in one direction, or in both.
  bool is_cut_off(Address peer) const;
  // Whether it is, or was a moment ago.
  bool was_lately_cut_off(Address peer) const;

  Address address() const override { return socket_->address(); }
  void set_receiver(Receiver receiver) override;
  Duration waited() override { return socket_->waited(); }
  void favour(std::span<const Address> senders) override;
  void send(Address to, std::span<const uint8_t> datagram) override;
  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override;
  void send_written(Address to, size_t size, size_t each, BurstWriter write) override;
  bool sending() const override { return socket_->sending(); }
  void set_rush(bool rush) override { socket_->set_rush(rush); }

 private:
  struct Peer {
    Address address;
    Instant unanswered_since = kNever;
    Instant came_back = Instant::min();
    Instant asked_until = Instant::min();   // It has said that it does not hear this server.
    Instant proven_until = Instant::min();  // Its packets have come through `via`.
    Address via = {};
    Instant next_via = Instant::min();
    Instant next_direct = Instant::min();
    LinkLoss loss = {};
    Instant shunned_until = Instant::min();  // Its link has lost so much that it counts as cut.
    // Of the packets that it has sent both ways meanwhile, how many have come by each.
    int samples_detoured = 0;
    int samples_direct = 0;

    bool is_unheard(Instant now) const;
    bool is_cut_off(Instant now) const { return is_unheard(now) || now < asked_until; }
  };

  Peer* find(Address address);
  std::optional<Address> labelled(Label label) const;
  Label label_of(Address peer) const;
  Peer* needing_detour(Address to);
  void send_round(Peer& peer, std::span<const uint8_t> datagram);
  void choose_via(Peer& peer, Instant now);
  void measure(Peer& peer, std::span<const uint8_t> datagram);
  void count_detoured(Peer& peer, std::span<const uint8_t> datagram);
  void receive(Address from, std::span<uint8_t> datagram);

  Loop& loop_;
  std::unique_ptr<Socket> socket_;
  Receiver receiver_;
  std::vector<Peer> peers_;
  int64_t& passed_on_;
};

}  // namespace wick::kernel
