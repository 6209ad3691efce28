// What all the channels of one kernel share: the socket, and the moment at which gathered frames are sent.
#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <string_view>
#include <vector>

#include "kernel/bulk/burst_turns.h"
#include "kernel/bulk/chunk_burst.h"
#include "kernel/bulk/parity.h"
#include "kernel/counters.h"
#include "kernel/link/link_turns.h"
#include "kernel/secure/handshake.h"
#include "kernel/tuning.h"
#include "kernel/wire/packet.h"
#include "platform/socket.h"
#include "wick/loop.h"

namespace wick::kernel {

// A list that its members leave when they are destroyed.
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Member>
using List = boost::intrusive::list<Member, boost::intrusive::constant_time_size<false>>;

class Flushable : public ListHook {
 public:
  virtual ~Flushable() = default;
  virtual void flush() = 0;
};

class Endpoint {
 public:
  Endpoint(Loop& loop, std::unique_ptr<Socket> socket, std::optional<VersionRange> versions = std::nullopt);

  Loop& loop() { return counters_.loop; }
  Socket& socket() { return *socket_; }
  Address address() const { return socket_->address(); }
  VersionRange versions() const { return versions_; }
  Counters& counters() { return counters_; }
  const Tuning& tuning() const { return tuning_; }
  BurstTurns& burst_turns() { return burst_turns_; }
  LinkTurns& link_turns() { return link_turns_; }
  LinkTurns& intake_turns() { return intake_turns_; }
  Ephemeral take_ephemeral() { return ephemerals_.take(); }

  void favour(std::vector<Address> peers) { socket_->favour(favoured_ = std::move(peers)); }
  bool favours(Address peer) const { return std::ranges::find(favoured_, peer) != favoured_.end(); }
  // Whether the peer's clock can be used to check this one. A kernel cannot check itself, but a server with
  // no peers need not, since nobody could take its leases over.
  bool is_independent(Address peer) const { return peer != address() || favoured_.empty(); }

  // The round trip of whichever channel measured one last: a first guess for the next.
  Duration usual_round_trip = 1ms;
  LossGauge loss;
  // Whether the replies of long transfers take turns on the way in, as they do on a cluster's server.
  bool rations_replies = false;

  // When the packet being read reached this machine.
  Instant arrival(Address from, Instant now);
  // How long the next packet from `peer` will probably wait to be read.
  Duration lag(Address peer, Instant now) const { return now < lag_ends_ && !favours(peer) ? lag_ : 0ns; }

  void send(Address to, std::string_view datagram);
  void send_hint(Address to, PacketType type, ChannelId channel);

  // Sealed packets are built in place, end to end, and leave in one system call while they are full and go to
  // one address. Whoever adds to a burst sends it before the loop sleeps.
  char* next_packet(Address to);
  void add_to_burst(size_t size);
  void send_burst();
  void send_chunks(Address to, ChunkBurst burst);
  // Cells are built there too, once any burst has left, and go in order as datagrams of `each` bytes.
  std::span<char> room_for_cells() { return {burst_.get(), kMaxBurst * kSafeDatagram}; }
  void send_cells(Address to, size_t size, size_t each);

  // Flushes once the ready threads have run, so that calls made together share a datagram.
  void flush_soon(Flushable& sender) {
    if (sender.is_linked()) return;
    if (unflushed_.empty()) flush_timer_.start_when_idle();
    unflushed_.push_back(sender);
    ++flushes_due_;
  }

 private:
  static constexpr size_t kMaxBurst = kMaxBurstBytes / kSafeDatagram;

  void flush_all();

  Counters counters_;
  Tuning tuning_ = Tuning::of(counters_.loop);
  std::unique_ptr<Socket> socket_;
  VersionRange versions_;
  std::vector<Address> favoured_;
  Duration lag_{};
  Instant lag_ends_;
  BurstTurns burst_turns_{counters_.loop};
  LinkTurns link_turns_{counters_.loop, SharedLink::Way::out};
  LinkTurns intake_turns_{counters_.loop, SharedLink::Way::in};
  Ephemerals ephemerals_{counters_.loop};
  std::unique_ptr<char[]> burst_ = std::make_unique_for_overwrite<char[]>(kMaxBurst * kSafeDatagram);
  size_t burst_size_ = 0;
  Address burst_to_;
  List<Flushable> unflushed_;
  size_t flushes_due_ = 0;
  Timer flush_timer_;
};

}  // namespace wick::kernel
