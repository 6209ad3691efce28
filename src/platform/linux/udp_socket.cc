#include "platform/linux/udp_socket.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cstring>
#include <vector>

#include "platform/linux/descriptor.h"
#include "platform/linux/send_lanes.h"

namespace wick {
namespace {

// Enough to be worth waking a core for.
constexpr size_t kParcelDatagrams = 8;

// Datagrams for different addresses, end to end.
struct Parcel {
  std::vector<std::pair<Address, size_t>> labels;
  std::vector<uint8_t> bytes;

  void clear() {
    labels.clear();
    bytes.clear();
  }
};

class UdpSocket final : public Socket {
 public:
  UdpSocket(LinuxLoop& loop, Descriptor socket, Address address, HotSocket& hot)
      : socket_(std::move(socket)),
        address_(address),
        errors_(loop.counter("socket_send_errors_total")),
        intake_(loop, socket_.get(), address, hot, cores_),
        lanes_(loop, cores_) {}

  Address address() const override { return address_; }
  void set_receiver(Receiver receiver) override { intake_.set_receiver(std::move(receiver)); }
  Duration waited() override { return intake_.waited(); }
  void favour(std::span<const Address> senders) override { intake_.favour(senders); }

  void send(Address to, std::span<const uint8_t> datagram) override {
    if (uncounted_errors_.load(std::memory_order_relaxed) != 0) errors_ += uncounted_errors_.exchange(0);
    if (!rush_) return send_one(to, datagram);
    parcel_.labels.emplace_back(to, datagram.size());
    parcel_.bytes.insert(parcel_.bytes.end(), datagram.begin(), datagram.end());
    if (parcel_.labels.size() < kParcelDatagrams) return;
    lanes_.lend([this, parcel = parcel_] { send_parcel(parcel); });
    parcel_.clear();
  }

  void set_rush(bool rush) override {
    rush_ = rush;
    send_parcel(parcel_);
    parcel_.clear();
  }

  void send_many(Address to, std::span<const uint8_t> bytes, size_t size) override {
    if (bytes.size() > size && send_segmented(to, bytes, size)) return;
    for (size_t at = 0; at < bytes.size(); at += size) {
      send_one(to, bytes.subspan(at, std::min(size, bytes.size() - at)));
    }
  }

  void send_written(Address to, size_t size, size_t each, BurstWriter write) override {
    lanes_.send(size / each,
                [this, to, size, each, write = std::move(write)] { write_and_send(to, size, each, write); });
  }

  bool sending() const override { return lanes_.busy(); }

 private:
  void send_one(Address to, std::span<const uint8_t> datagram) {
    const sockaddr_in target = to_linux(to);
    if (sendto(socket_.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&target),
               sizeof target) < 0)
      note_error();
  }

  // It may run on a lane. Probes are meant to be too large at times.
  void note_error() {
    if (errno != EMSGSIZE) ++uncounted_errors_;
  }

  void send_parcel(const Parcel& parcel) {
    std::array<sockaddr_in, kParcelDatagrams> targets;
    std::array<iovec, kParcelDatagrams> vectors;
    std::array<mmsghdr, kParcelDatagrams> messages;
    int count = 0;
    for (auto* next = const_cast<uint8_t*>(parcel.bytes.data()); const auto& [to, size] : parcel.labels) {
      targets[count] = to_linux(to);
      vectors[count] = {std::exchange(next, next + size), size};
      messages[count] = {{&targets[count], sizeof(sockaddr_in), &vectors[count], 1}};
      ++count;
    }
    // A datagram that cannot be sent is skipped, so that the rest are still sent.
    for (int sent = 0; sent < count;) {
      const int taken = sendmmsg(socket_.get(), &messages[sent], count - sent, 0);
      if (taken < 0) note_error();
      sent += std::max(taken, 1);
    }
  }

  // False if the kernel, the route or the device does not segment.
  bool send_segmented(Address to, std::span<const uint8_t> bytes, uint16_t size) {
    sockaddr_in target = to_linux(to);
    iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof size)> control{};
    const msghdr message{&target, sizeof target, &vector, 1, control.data(), control.size(), 0};
    cmsghdr* option = CMSG_FIRSTHDR(&message);
    *option = {.cmsg_len = CMSG_LEN(sizeof size), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    std::memcpy(CMSG_DATA(option), &size, sizeof size);
    if (sendmsg(socket_.get(), &message, 0) >= 0) return true;
    if (errno != EAGAIN && errno != ENOBUFS) return false;
    note_error();
    return true;
  }

  Descriptor socket_;
  Address address_;
  int64_t& errors_;
  std::atomic<int64_t> uncounted_errors_ = 0;
  SpareCores cores_;
  UdpIntake intake_;
  bool rush_ = false;
  Parcel parcel_;
  SendLanes lanes_;
};

}  // namespace

Result<Address> bind_udp_socket(const Descriptor& socket, Address address) {
  if (!socket) return system_error("cannot make a socket");

  sockaddr_in bound = to_linux(address);
  socklen_t size = sizeof bound;
  if (bind(socket.get(), reinterpret_cast<sockaddr*>(&bound), size) != 0) {
    const int number = errno;
    if (number == EADDRINUSE)
      return fail(Code::exists, address.text() + " is in use: choose another address");
    return system_error("cannot listen on " + address.text(), number);
  }
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&bound), &size);
  return from_linux(bound);
}

std::unique_ptr<Socket> use_udp_socket(LinuxLoop& loop, Descriptor socket, Address address, HotSocket& hot) {
  return std::make_unique<UdpSocket>(loop, std::move(socket), address, hot);
}

}  // namespace wick
