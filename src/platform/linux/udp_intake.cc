#include "platform/linux/udp_intake.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "platform/linux/clock.h"

namespace wick {
namespace {

constexpr int kMostBatchesInTurn = 16;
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

template <typename Value>
Value value_of(const cmsghdr* note) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(note), sizeof value);
  return value;
}

}  // namespace

Descriptor make_udp_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  enlarge_buffer(socket.get(), SO_RCVBUFFORCE, SO_RCVBUF);
  enlarge_buffer(socket.get(), SO_SNDBUFFORCE, SO_SNDBUF);
  set_option(socket.get(), SOL_UDP, UDP_GRO, 1);
  return socket;
}

class UdpIntake::Lane final : public Pollable {
 public:
  Lane(UdpIntake& intake, int socket) : intake_(intake), socket_(socket) { set_watched(true); }
  ~Lane() { intake_.hot_.on_destroyed(*this); }

  void set_watched(bool watched) override {
    watch_ = watched ? intake_.loop_.watch(socket_, [this] { poll(); }) : nullptr;
  }

  bool poll() override {
    // A datagram that ends a spin is seldom one of several, and looking for a second would delay it.
    int count = receive(was_empty_ ? 1 : kBatch);
    was_empty_ = count <= 0;
    if (was_empty_) return false;
    intake_.hot_.on_received(*this);
    for (int batch = 1; intake_.deliver(count) && count == kBatch && batch < kMostBatchesInTurn; ++batch) {
      count = receive(kBatch);
    }
    return true;
  }

 private:
  int receive(unsigned most) { return recvmmsg(socket_, intake_.headers_.data(), most, 0, nullptr); }

  UdpIntake& intake_;
  int socket_;
  bool was_empty_ = false;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

UdpIntake::UdpIntake(LinuxLoop& loop, int socket, Address address, HotSocket& hot)
    : loop_(loop),
      socket_(socket),
      address_(address),
      hot_(hot),
      common_(std::make_unique<Lane>(*this, socket)) {
  for (size_t i = 0; i < kBatch; ++i) {
    vectors_[i] = {landings_[i].data(), kLandingSize};
    headers_[i].msg_hdr = {
        &senders_[i], sizeof senders_[i], &vectors_[i], 1, &notes_[i], sizeof notes_[i], 0};
  }
}

UdpIntake::~UdpIntake() {
  if (destroyed_ != nullptr) *destroyed_ = true;
}

Duration UdpIntake::waited() {
  // Only from the first question on, so that those who never ask pay nothing.
  if (!std::exchange(stamping_, true)) set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  return arrived_ == 0ns ? 0ns : std::max(read_clock(CLOCK_REALTIME) - arrived_, 0ns);
}

void UdpIntake::favour(std::span<const Address> senders) {
  std::erase_if(favoured_, [&](const auto& lane) { return std::ranges::count(senders, lane.first) == 0; });
  for (const Address sender : senders) {
    if (favoured_.contains(sender)) continue;
    // Without a lane, the sender is still heard in the common one.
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
  share(1);
  const bool connected = bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0 &&
                         connect(socket.get(), reinterpret_cast<const sockaddr*>(&other), sizeof other) == 0;
  share(0);
  return connected ? std::move(socket) : Descriptor();
}

// False if the receiver has destroyed the socket.
bool UdpIntake::deliver(int count) {
  bool destroyed = false;
  destroyed_ = &destroyed;
  for (int i = 0; i < count; ++i) {
    const size_t size = read_notes(headers_[i]);
    std::span rest(landings_[i].data(), headers_[i].msg_len);
    while (receiver_ && size <= kMaxDatagram && !rest.empty()) {
      const std::span datagram = rest.first(std::min(size, rest.size()));
      rest = rest.subspan(datagram.size());
      receiver_(from_linux(senders_[i]), datagram);
      if (destroyed) return false;
    }
  }
  destroyed_ = nullptr;
  return true;
}

// Returns the size of the datagrams.
size_t UdpIntake::read_notes(mmsghdr& received) {
  size_t size = received.msg_len;
  arrived_ = {};
  msghdr& header = received.msg_hdr;
  for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
    if (note->cmsg_level == SOL_UDP) size = value_of<int>(note);
    if (note->cmsg_level == SOL_SOCKET) arrived_ = duration_of(value_of<timespec>(note));
  }
  header.msg_controllen = sizeof(Notes);
  return size;
}

}  // namespace wick
