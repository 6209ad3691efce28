// A kernel's socket, which carries channels round a cut link between a server and a machine that is none.
// Either may open the channel. All its packets then go through one other server, sealed from end to end.
//
// That server keeps nothing for a channel, since each packet names its far end. It writes the sender's
// address there, so the receiver knows who calls, and a packet is passed on only once.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "kernel/detours.h"
#include "kernel/server_list.h"
#include "kernel/wire/packet.h"
#include "platform/socket.h"
#include "wick/loop.h"

namespace wick::kernel {

class Bypasses final : public Socket {
 public:
  // A server is known by its socket, which is a `Detours`.
  Bypasses(Loop& loop, std::unique_ptr<Socket> socket);

  // Null except on a server.
  const Detours* detours() const { return detours_; }
  // Null leaves no bypasses.
  void set_servers(const ServerList* list) { list_ = list; }
  // The servers through which a channel to `peer` may go.
  std::vector<Address> ways_to(Address peer) const;
  // For a channel that this kernel opens, which must have the servers' label.
  void open(Address peer, ChannelId channel, Address via) { opened_[{peer, channel}] = via; }
  void close(Address peer, ChannelId channel) { opened_.erase({peer, channel}); }

  Address address() const override { return socket_->address(); }
  void set_receiver(Receiver receiver) override;
  Duration waited() override { return socket_->waited(); }
  void favour(std::span<const Address> senders) override { socket_->favour(senders); }
  void send(Address to, std::span<const uint8_t> datagram) override;
  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override;
  void send_written(Address to, size_t size, size_t each, BurstWriter write) override;
  bool sending() const override { return socket_->sending(); }
  void set_rush(bool rush) override { socket_->set_rush(rush); }

 private:
  using Channel = std::pair<Address, ChannelId>;
  using Vias = std::map<Channel, Address>;

  // When each kind of packet that has been passed on to one server will have been paid for.
  struct Ration {
    Instant hellos;
    Instant others;
  };

  bool is_server() const { return detours_ != nullptr; }
  bool is_listed(Address server) const;
  bool has_any_to(Address peer) const;
  void send_wrapped(Address next, uint8_t bits, Address far, std::span<const uint8_t> datagram);
  void receive(Address from, std::span<uint8_t> datagram);
  void pass_on(Address from, Address to, std::span<const uint8_t> datagram);
  bool afford(Address server, PacketType type);
  bool is_behind();
  bool admit(Address via, Address far, const Prefix& prefix);

  Loop& loop_;
  std::unique_ptr<Socket> socket_;
  const Detours* detours_;
  Receiver receiver_;
  const ServerList* list_ = nullptr;
  Vias opened_;
  Vias accepted_;
  std::deque<Channel> accepted_order_;
  std::map<Address, Ration> rations_;
  int64_t packets_overdue_ = 0;
  Instant behind_until_;
};

}  // namespace wick::kernel
