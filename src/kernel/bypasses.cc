#include "kernel/bypasses.h"

#include <algorithm>
#include <array>

#include "kernel/secure/handshake.h"
#include "wick/bytes.h"

namespace wick::kernel {
namespace {

// A channel that is pushed out comes back with its client's next packet.
constexpr size_t kMostAccepted = 16384;

// What is passed on reaches a server's first loop among its peers' packets, so strangers get a bounded share.
constexpr Duration kPriceOfHello = 2ms;
constexpr Duration kCreditForHellos = 256 * kPriceOfHello;
constexpr Duration kPriceOfOther = 30us;
constexpr Duration kCreditForOthers = 2048 * kPriceOfOther;

// A shard reports its counters several times within this.
constexpr Duration kBehindFor = 200ms;

// A sealed packet must not grow, so the far end's address takes the place of its label and of half its
// number.
constexpr uint32_t kFirstShortProbe = kFirstProbe >> 32;
constexpr size_t kChannelTail = sizeof(ChannelId) - sizeof(Label);

bool is_sealed(uint8_t type) {
  return PacketType{type} == PacketType::to_server || PacketType{type} == PacketType::to_client;
}

// Gives the packet as its sender made it, or nothing if it is malformed.
std::span<uint8_t> unwrap(std::span<uint8_t> datagram, Address& far) {
  Reader reader(view_of(datagram));
  const uint8_t type = reader.number<uint8_t>() & kTypeBits;
  far.ip = reader.number<uint32_t>();
  far.udp_port = reader.number<uint16_t>();
  ChannelId channel = uint64_t{reader.number<uint16_t>()} << 32;
  channel |= reader.number<uint32_t>();
  const uint32_t number = is_sealed(type) ? reader.number<uint32_t>() : 0;
  if (reader.rest().empty() || datagram.size() > kMaxDatagram) return {};
  if (!is_sealed(type)) datagram = datagram.subspan(sizeof far.ip);
  Writer out = write_prefix(datagram.data(), PacketType{type}, channel);
  if (is_sealed(type)) out.number((number >= kFirstShortProbe ? kFirstProbe : 0) + number % kFirstShortProbe);
  return datagram;
}

}  // namespace

Bypasses::Bypasses(Loop& loop, std::unique_ptr<Socket> socket)
    : loop_(loop), socket_(std::move(socket)), detours_(dynamic_cast<const Detours*>(socket_.get())) {}

void Bypasses::set_receiver(Receiver receiver) {
  receiver_ = std::move(receiver);
  socket_->set_receiver(std::bind_front(&Bypasses::receive, this));
}

bool Bypasses::is_listed(Address server) const {
  return list_ != nullptr && std::ranges::count(list_->servers(), server) > 0;
}

std::vector<Address> Bypasses::ways_to(Address peer) const {
  std::vector<Address> ways;
  if (list_ == nullptr || is_listed(peer) == is_server()) return ways;
  std::ranges::copy_if(list_->servers(), std::back_inserter(ways),
                       [&](Address server) { return server != peer && server != address(); });
  return ways;
}

bool Bypasses::has_any_to(Address peer) const {
  return std::ranges::any_of(std::array{&opened_, &accepted_}, [&](const Vias* vias) {
    const auto first = vias->lower_bound({peer, 0});
    return first != vias->end() && first->first.first == peer;
  });
}

void Bypasses::send(Address to, std::span<const uint8_t> datagram) {
  const Channel channel{to, Reader(view_of(datagram.subspan(1))).number<ChannelId>()};
  for (const Vias* vias : {&opened_, &accepted_}) {
    if (const auto via = vias->find(channel); via != vias->end())
      return send_wrapped(via->second, kBypass, to, datagram);
  }
  socket_->send(to, datagram);
}

void Bypasses::send_many(Address to, std::span<const uint8_t> bytes, size_t size) {
  if (!has_any_to(to)) return socket_->send_many(to, bytes, size);
  for (size_t at = 0; at < bytes.size(); at += size)
    send(to, bytes.subspan(at, std::min(size, bytes.size() - at)));
}

void Bypasses::send_written(Address to, size_t size, size_t each, BurstWriter write) {
  if (has_any_to(to)) return write_and_send(to, size, each, write);
  socket_->send_written(to, size, each, std::move(write));
}

void Bypasses::send_wrapped(Address next, uint8_t bits, Address far, std::span<const uint8_t> datagram) {
  std::array<uint8_t, kMaxDatagram + sizeof far.ip> room;
  Reader reader(view_of(datagram));
  const auto type = reader.number<uint8_t>();
  reader.number<Label>();
  Writer out(room.data());
  out.number<uint8_t>(type | bits).number(far.ip).number(far.udp_port).bytes(reader.bytes(kChannelTail));
  if (is_sealed(type)) {
    const auto number = reader.number<uint64_t>();
    out.number(static_cast<uint32_t>(number | number >> 32));
  }
  out.bytes(reader.rest());
  socket_->send(next, std::span(room).first(datagram.size() + (is_sealed(type) ? 0 : sizeof far.ip)));
}

void Bypasses::receive(Address from, std::span<uint8_t> datagram) {
  if (datagram.empty() || !is_on_bypass(datagram[0])) return receiver_(from, datagram);
  const bool has_passed = (datagram[0] & kSecondLeg) != 0;
  Address far;
  datagram = unwrap(datagram, far);
  const std::optional<Prefix> prefix = read_prefix(view_of(datagram));
  if (!prefix) return;
  if (!has_passed) return pass_on(from, far, datagram);
  if (admit(from, far, *prefix)) receiver_(far, datagram);
}

void Bypasses::pass_on(Address from, Address to, std::span<const uint8_t> datagram) {
  if (!is_server() || to == address() || is_listed(from) == is_listed(to)) return;
  if (is_listed(to) && !afford(to, PacketType{datagram[0]})) return;
  ++loop_.counter("kernel_packets_bypassed_total");
  send_wrapped(to, kBypass | kSecondLeg, from, datagram);
}

bool Bypasses::afford(Address server, PacketType type) {
  const Instant now = loop_.now();
  if (!rations_.contains(server))
    std::erase_if(rations_, [&](const auto& one) { return !is_listed(one.first); });
  const bool is_hello = type == PacketType::hello;
  // The clients of a server that has been away are all greeting it themselves.
  if (is_hello && detours_->was_lately_cut_off(server)) return false;
  Instant& paid_at = is_hello ? rations_[server].hellos : rations_[server].others;
  if (paid_at >= now + (is_hello ? kCreditForHellos : kCreditForOthers)) return false;
  paid_at = std::max(paid_at, now) + (is_hello ? kPriceOfHello : kPriceOfOther);
  return true;
}

// Whether strangers' packets wait for so long that this kernel seems silent. The counter includes the
// shards'.
bool Bypasses::is_behind() {
  const int64_t overdue = loop_.counter("kernel_packets_overdue_total");
  if (std::exchange(packets_overdue_, overdue) != overdue) behind_until_ = loop_.now() + kBehindFor;
  return loop_.now() < behind_until_;
}

// Only a server's word is taken for the far end's address, by which fleets are admitted. Whoever forges that
// word gets no answer, since answers go to the server and then to the address.
bool Bypasses::admit(Address via, Address far, const Prefix& prefix) {
  const Channel channel{far, prefix.channel};
  if (prefix.type != PacketType::hello && prefix.type != PacketType::to_server)
    return opened_.contains(channel);
  if (!is_listed(via) || is_listed(far) == is_server()) return false;
  // An overload looks like a cut link, and a bypass would let its crowd go ahead of the other servers'
  // packets.
  if (prefix.type == PacketType::hello && is_behind()) return false;
  if (is_server() && !afford(address(), prefix.type)) return false;
  if (accepted_.insert_or_assign(channel, via).second) accepted_order_.push_back(channel);
  if (accepted_.size() > kMostAccepted) {
    accepted_.erase(accepted_order_.front());
    accepted_order_.pop_front();
  }
  return true;
}

}  // namespace wick::kernel
