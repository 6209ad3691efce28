#include "platform/linux/udp_intake.h"

#include <netinet/udp.h>

#include <algorithm>

#include "platform/linux/clock.h"
#include "platform/linux/read_ahead.h"

namespace wick {
namespace {

constexpr int kMostBatchesInTurn = 16;
// A batch of whole bursts is a megabyte, and the loop's other work must not wait for many.
constexpr size_t kMostBytesInTurn = 512 << 10;
// A loop that is behind for this many whole turns of full packets, within this time, is given help.
constexpr int kTurnsBehind = 12;
constexpr Duration kBehindMemory = 30ms;
constexpr int kBufferBytes = 8 << 20;

bool set_option(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, &value, sizeof value) == 0;
}

// Only an administrator may pass the machine's limit; anyone else gets the limit.
void enlarge_buffer(int socket, int privileged_option, int option) {
  if (!set_option(socket, SOL_SOCKET, privileged_option, kBufferBytes)) {
    set_option(socket, SOL_SOCKET, option, kBufferBytes);
  }
}

}  // namespace

Descriptor make_udp_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  enlarge_buffer(socket.get(), SO_RCVBUFFORCE, SO_RCVBUF);
  enlarge_buffer(socket.get(), SO_SNDBUFFORCE, SO_SNDBUF);
  set_option(socket.get(), SOL_UDP, UDP_GRO, 1);
  // This forbids fragments, and ignores what ICMP says of the path, which anyone can forge.
  set_option(socket.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  return socket;
}

class UdpIntake::Lane final : public Pollable {
 public:
  Lane(UdpIntake& intake, int socket) : intake_(intake), socket_(socket) { set_watched(true); }
  ~Lane() { intake_.hot_.on_destroyed(*this); }

  void set_watched(bool watched) override {
    watch_ =
        watched ? intake_.loop_.watch(ahead_ ? ahead_->doorbell() : socket_, [this] { poll(); }) : nullptr;
  }

  bool poll() override {
    // A datagram that ends a spin is seldom one of several, and looking for a second would delay it.
    std::span<const Arrival> batch = receive(was_empty_ ? 1 : Arrivals::kBatch);
    was_empty_ = batch.empty();
    if (was_empty_) {
      if (ahead_ && ahead_->ended()) set_ahead(nullptr);
      return false;
    }
    intake_.hot_.on_received(*this);
    size_t bytes = 0;
    for (int batches = 1;
         intake_.deliver(batch) && !batch.empty() && (ahead_ || batch.size() == Arrivals::kBatch);
         ++batches) {
      for (const Arrival& arrival : batch) bytes += arrival.bytes.size();
      if (batches == kMostBatchesInTurn || bytes >= kMostBytesInTurn) {
        on_behind(batch.back());
        break;
      }
      batch = receive(Arrivals::kBatch);
    }
    return true;
  }

 private:
  std::span<const Arrival> receive(int most) {
    intake_.arrived_after_ = emptied_at_;
    if (ahead_) return ahead_->take();
    const std::span<const Arrival> batch = intake_.arrivals_.receive(socket_, most);
    if (std::ssize(batch) < most) emptied_at_ = intake_.loop_.now();
    return batch;
  }

  void on_behind(const Arrival& latest) {
    if (latest.datagram_size < kSafeDatagram || latest.bytes.size() != latest.datagram_size) return;
    const Instant now = intake_.loop_.now();
    if (now - behind_since_ > kBehindMemory) {
      behind_since_ = now;
      turns_behind_ = 0;
    }
    if (!intake_.cores_.available(now)) {
      if (ahead_) ahead_->stop();
    } else if (!ahead_ && ++turns_behind_ >= kTurnsBehind) {
      turns_behind_ = 0;
      ++intake_.loop_.counter("socket_read_aheads_total");
      set_ahead(ReadAhead::start(socket_, intake_.cores_));
    }
  }

  void set_ahead(std::unique_ptr<ReadAhead> ahead) {
    const bool watched = std::exchange(watch_, nullptr) != nullptr;
    ahead_ = std::move(ahead);
    set_watched(watched);
  }

  UdpIntake& intake_;
  int socket_;
  bool was_empty_ = false;
  int turns_behind_ = 0;
  Instant behind_since_;
  Instant emptied_at_ = intake_.loop_.now();
  std::unique_ptr<ReadAhead> ahead_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

UdpIntake::UdpIntake(LinuxLoop& loop, int socket, Address address, HotSocket& hot, SpareCores& cores)
    : loop_(loop),
      socket_(socket),
      address_(address),
      hot_(hot),
      cores_(cores),
      common_(std::make_unique<Lane>(*this, socket)) {}

UdpIntake::~UdpIntake() {
  if (destroyed_ != nullptr) *destroyed_ = true;
}

Duration UdpIntake::waited() {
  // Timestamps are turned on only when they are first asked for, so that other sockets pay nothing.
  if (!std::exchange(stamping_, true)) set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (arrived_ == 0ns) return 0ns;
  return clock_.waited(read_clock(CLOCK_REALTIME) - arrived_,
                       [this] { return loop_.now() - arrived_after_; });
}

void UdpIntake::favour(std::span<const Address> senders) {
  std::erase_if(favoured_, [&](const auto& lane) { return std::ranges::count(senders, lane.first) == 0; });
  for (const Address sender : senders) {
    if (favoured_.contains(sender)) continue;
    // If a sender gets no socket of its own, its datagrams still arrive in the common one.
    Descriptor socket = connect_to(sender);
    if (!socket) continue;
    auto lane = std::make_unique<Lane>(*this, socket.get());
    favoured_.try_emplace(sender, std::move(socket), std::move(lane));
  }
}

// The address is open to sharing only for this moment, so that nobody else can take it over.
Descriptor UdpIntake::connect_to(Address sender) {
  Descriptor socket = make_udp_socket();
  const auto share = [&](int allowed) {
    for (const auto& [other, lane] : favoured_)
      set_option(lane.first.get(), SOL_SOCKET, SO_REUSEADDR, allowed);
    for (const int each : {socket_, socket.get()}) set_option(each, SOL_SOCKET, SO_REUSEADDR, allowed);
  };
  const sockaddr_in own = to_linux(address_);
  const sockaddr_in other = to_linux(sender);
  set_option(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  // A server with shards has further sockets at the address, which share it in another way.
  int among_loops = 0;
  socklen_t size = sizeof among_loops;
  getsockopt(socket_, SOL_SOCKET, SO_REUSEPORT, &among_loops, &size);
  set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, among_loops);
  share(1);
  const bool connected = bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0 &&
                         connect(socket.get(), reinterpret_cast<const sockaddr*>(&other), sizeof other) == 0;
  share(0);
  return connected ? std::move(socket) : Descriptor();
}

// False if the receiver has destroyed the socket.
bool UdpIntake::deliver(std::span<const Arrival> arrivals) {
  bool destroyed = false;
  destroyed_ = &destroyed;
  for (const Arrival& arrival : arrivals) {
    const size_t size = arrival.datagram_size;
    std::span rest = arrival.bytes;
    arrived_ = arrival.time;
    while (receiver_ && size <= kMaxDatagram && !rest.empty()) {
      const std::span datagram = rest.first(std::min(size, rest.size()));
      rest = rest.subspan(datagram.size());
      receiver_(arrival.from, datagram);
      if (destroyed) return false;
    }
  }
  destroyed_ = nullptr;
  return true;
}

}  // namespace wick
