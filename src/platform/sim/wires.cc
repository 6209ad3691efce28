#include "platform/sim/wires.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

namespace wick::sim {
namespace {

constexpr uint16_t kFirstFreePort = 32768;
constexpr uint64_t kHeaderBytes = 66;    // Ethernet, IPv4 and UDP.
constexpr size_t kMostWaiting = 20'000;  // This many small datagrams fit in a socket's 16 MB.
constexpr size_t kMostInTurn = 256;

Duration time_to_carry(uint64_t size, uint64_t bytes_per_second) {
  return Duration(static_cast<int64_t>(1e9 * size / bytes_per_second));
}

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
  void favour(std::span<const Address> senders) override {
    card_.favoured_.assign(senders.begin(), senders.end());
  }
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

  const std::optional<Duration> wait = wait_for_uplink(bytes.size() + kHeaderBytes);
  const auto found = wires_.cards.find(to.ip);
  if (!wait || found == wires_.cards.end() || !reaches(*found->second)) return;
  const auto own_mtu = wires_.conditions.mtu_into.find(found->second->ip());
  if (bytes.size() + 28 >
      (own_mtu != wires_.conditions.mtu_into.end() ? own_mtu->second : wires_.conditions.mtu))
    return;
  if (wires_.conditions.drops != nullptr && wires_.conditions.drops(bytes)) return;
  if (wires_.random.chance(wires_.conditions.loss)) return;
  found->second->accept(from, to, bytes, *wait);
  if (wires_.random.chance(wires_.conditions.duplicate)) found->second->accept(from, to, bytes, *wait);
}

std::optional<Duration> NetworkCard::wait_for_uplink(uint64_t size) {
  const auto found = wires_.conditions.uplinks.find(ip_);
  if (found == wires_.conditions.uplinks.end()) return 0ns;
  const Instant now = loop_.now();
  while (!departures_.empty() && departures_.front() <= now) departures_.pop_front();
  const Uplink& uplink = found->second;
  const Duration queued = departures_.empty() ? 0ns : departures_.back() - now;
  if (departures_.size() >= uplink.queue_packets ||
      queued + time_to_carry(size, uplink.bytes_per_second) >
          time_to_carry(uplink.queue_bytes, uplink.bytes_per_second)) {
    ++loop_.counter("uplink_drops_total");
    return std::nullopt;
  }
  Instant free = departures_.empty() ? now : departures_.back();
  if (const Duration longest = uplink.longest_stall; longest > 0ns) {
    while (free >= stall_ends_) {
      stall_begins_ = std::max(stall_ends_, now - 1s) + Duration(wires_.random.below(longest.count()));
      stall_ends_ = stall_begins_ + Duration(wires_.random.below(longest.count()));
    }
    if (free >= stall_begins_) free = stall_ends_;
  }
  return departures_.emplace_back(free + time_to_carry(size, uplink.bytes_per_second)) - now;
}

bool NetworkCard::reaches(const NetworkCard& other) const {
  if (wires_.cut_links.contains({ip_, other.ip_})) return false;
  return partitioned_ == other.partitioned_ || (wires_.one_way && !partitioned_);
}

void NetworkCard::accept(Address from, Address to, std::span<const uint8_t> bytes, Duration wait) {
  const Network& conditions = wires_.conditions;
  Random& random = wires_.random;
  const Instant now = loop_.now();
  const uint64_t size = bytes.size() + kHeaderBytes;
  if (paused_) bytes_while_paused_ += size;
  std::vector<Packet>& queue = queues_[like_linux_ && std::ranges::count(favoured_, from) == 0 ? 1 : 0];
  if (link_free_ - now > time_to_carry(conditions.link_queue_bytes, conditions.link_bytes_per_second) ||
      bytes_while_paused_ > conditions.link_queue_bytes || (like_linux_ && queue.size() >= kMostWaiting)) {
    ++loop_.counter("link_drops_total");
    return;
  }
  link_free_ = std::max(link_free_, now) + time_to_carry(size, conditions.link_bytes_per_second);

  // Jitter alone keeps packets in order, as a switch does.
  Instant arrival = link_free_ + conditions.delay + Duration(random.below(conditions.jitter.count()));
  last_arrival_ = arrival = std::max(arrival, last_arrival_);
  if (wait > 0ns) {
    Instant& last = last_from_uplinks_[from.ip];
    last = arrival = std::max(arrival + wait, last);
  }
  if (random.chance(conditions.reorder))
    arrival += Duration(random.below((2 * conditions.delay + 1ms).count()));

  Packet packet{arrival, next_order_++, from, to, {bytes.begin(), bytes.end()}};
  if (!bytes.empty() && random.chance(conditions.corrupt)) {
    const uint64_t bit = random.below(bytes.size() * 8);
    packet.bytes[bit / 8] ^= 1 << bit % 8;
  }
  if (arrival < next_arrival()) delivery_.start(arrival);
  queue.push_back(std::move(packet));
  std::ranges::push_heap(queue, arrives_later);
}

Instant NetworkCard::next_arrival() const {
  Instant next = kNever;
  for (const std::vector<Packet>& queue : queues_) {
    if (!queue.empty()) next = std::min(next, queue.front().arrival);
  }
  return next;
}

void NetworkCard::deliver() {
  for (std::vector<Packet>& queue : queues_) {
    for (size_t count = 0; !queue.empty() && queue.front().arrival <= loop_.now(); ++count) {
      if (like_linux_ && count == kMostInTurn) break;
      std::ranges::pop_heap(queue, arrives_later);
      Packet packet = std::move(queue.back());
      queue.pop_back();
      const auto found = sockets_.find(packet.to.packed());
      if (found != sockets_.end()) found->second->receive(packet);
    }
  }
  if (const Instant next = next_arrival(); next != kNever) delivery_.start(next);
}

}  // namespace wick::sim
