#include "platform/sim/wires.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

namespace wick::sim {
namespace {

constexpr uint16_t kFirstFreePort = 32768;
constexpr uint64_t kHeaderBytes = 66;  // Ethernet, IPv4 and UDP.

}  // namespace

class NetworkCard::BoundSocket final : public Socket {
 public:
  BoundSocket(NetworkCard& card, Address address) : card_(card), address_(address) {
    card_.sockets_[address_.packed()] = this;
  }
  ~BoundSocket() override { card_.sockets_.erase(address_.packed()); }

  Address address() const override { return address_; }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() override { return card_.loop_.now() - arrival_; }
  // Receiving takes no time here, so no datagram waits for another.
  void favour(std::span<const Address> /*senders*/) override {}
  void send(Address to, std::span<const uint8_t> datagram) override { card_.send(address_, to, datagram); }

  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override {
    for (size_t at = 0; at < bytes.size(); at += size) {
      send(to, bytes.subspan(at, std::min(size, bytes.size() - at)));
    }
  }

  void receive(Packet& packet) {
    arrival_ = packet.arrival;
    if (receiver_) receiver_(packet.from, packet.bytes);
  }

 private:
  NetworkCard& card_;
  Address address_;
  Receiver receiver_;
  Instant arrival_;
};

NetworkCard::NetworkCard(Wires& wires, Loop& loop)
    : wires_(wires), loop_(loop), delivery_(loop, [this] { deliver(); }) {
  take_new_ip();
}

void NetworkCard::take_new_ip() {
  ip_ = wires_.next_ip++;
  wires_.cards[ip_] = this;
}

Result<std::unique_ptr<Socket>> NetworkCard::bind(uint16_t udp_port) {
  Address address{ip_, udp_port};
  while (address.udp_port == 0 || (udp_port == 0 && sockets_.contains(address.packed()))) {
    address.udp_port = next_free_port_++ | kFirstFreePort;
  }
  if (sockets_.contains(address.packed())) return fail(Code::exists, address.text() + " is in use");
  return std::make_unique<BoundSocket>(*this, address);
}

void NetworkCard::set_paused(bool paused) {
  if (paused != paused_) bytes_while_paused_ = 0;
  paused_ = paused;
}

bool NetworkCard::arrives_later(const Packet& a, const Packet& b) {
  return std::tie(a.arrival, a.order) > std::tie(b.arrival, b.order);
}

void NetworkCard::send(Address from, Address to, std::span<const uint8_t> bytes) {
  WICK_CHECK(bytes.size() <= kMaxDatagram);
  if (!plugged_) return;
  const uint64_t context = wires_.digest + loop_.now().time_since_epoch().count() + to.packed();
  wires_.digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), context);

  const auto found = wires_.cards.find(to.ip);
  if (found == wires_.cards.end() || !reaches(*found->second)) return;
  if (wires_.random.chance(wires_.conditions.loss)) return;
  found->second->accept(from, to, bytes);
  if (wires_.random.chance(wires_.conditions.duplicate)) found->second->accept(from, to, bytes);
}

bool NetworkCard::reaches(const NetworkCard& other) const {
  return partitioned_ == other.partitioned_ || (wires_.one_way && !partitioned_);
}

void NetworkCard::accept(Address from, Address to, std::span<const uint8_t> bytes) {
  const Network& conditions = wires_.conditions;
  Random& random = wires_.random;
  const auto time_to_carry = [&](uint64_t size) {
    return Duration(static_cast<int64_t>(1e9 * size / conditions.link_bytes_per_second));
  };
  const Instant now = loop_.now();
  const uint64_t size = bytes.size() + kHeaderBytes;
  if (paused_) bytes_while_paused_ += size;
  if (link_free_ - now > time_to_carry(conditions.link_queue_bytes) ||
      bytes_while_paused_ > conditions.link_queue_bytes) {
    ++loop_.counter("link_drops_total");
    return;
  }
  link_free_ = std::max(link_free_, now) + time_to_carry(size);

  // Jitter alone keeps packets in order, as a switch does.
  Instant arrival = link_free_ + conditions.delay + Duration(random.below(conditions.jitter.count()));
  last_arrival_ = arrival = std::max(arrival, last_arrival_);
  if (random.chance(conditions.reorder))
    arrival += Duration(random.below((2 * conditions.delay + 1ms).count()));

  Packet packet{arrival, next_order_++, from, to, {bytes.begin(), bytes.end()}};
  if (!bytes.empty() && random.chance(conditions.corrupt)) {
    const uint64_t bit = random.below(bytes.size() * 8);
    packet.bytes[bit / 8] ^= 1 << bit % 8;
  }
  if (arriving_.empty() || arrival < arriving_.front().arrival) delivery_.start(arrival);
  arriving_.push_back(std::move(packet));
  std::ranges::push_heap(arriving_, arrives_later);
}

void NetworkCard::deliver() {
  while (!arriving_.empty() && arriving_.front().arrival <= loop_.now()) {
    std::ranges::pop_heap(arriving_, arrives_later);
    Packet packet = std::move(arriving_.back());
    arriving_.pop_back();
    const auto found = sockets_.find(packet.to.packed());
    if (found != sockets_.end()) found->second->receive(packet);
  }
  if (!arriving_.empty()) delivery_.start(arriving_.front().arrival);
}

}  // namespace wick::sim
