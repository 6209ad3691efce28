// The receiving half of a UDP socket. It takes datagrams in batches, and knows how long each has waited.
//
// Linux keeps one queue for a socket, first come first served, and drops what does not fit. So each favoured
// sender gets a lane: a further socket at the same address, connected to that sender.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <map>
#include <memory>

#include "platform/linux/descriptor.h"
#include "platform/linux/hot_socket.h"
#include "platform/socket.h"
#include "wick/linux_loop.h"

namespace wick {

inline sockaddr_in to_linux(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.udp_port), .sin_addr = {htonl(address.ip)}};
}

inline Address from_linux(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

// Not yet bound, with large buffers.
Descriptor make_udp_socket();

class UdpIntake {
 public:
  UdpIntake(LinuxLoop& loop, int socket, Address address, HotSocket& hot);
  ~UdpIntake();

  // As in `Socket`.
  void set_receiver(Socket::Receiver receiver) { receiver_ = std::move(receiver); }
  Duration waited();
  void favour(std::span<const Address> senders);

 private:
  class Lane;

  static constexpr size_t kBatch = 16;
  // Linux may hand over a whole burst of datagrams at once. The odd size keeps the buffers' beginnings, which
  // are all that small datagrams use, out of each other's way in the CPU's cache.
  static constexpr size_t kLandingSize = 65536 + 1600;

  // Where Linux tells the time of arrival, and the size of the datagrams in a burst.
  struct alignas(cmsghdr) Notes : std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> {};

  Descriptor connect_to(Address sender);
  bool deliver(int count);
  size_t read_notes(mmsghdr& received);

  LinuxLoop& loop_;
  int socket_;
  Address address_;
  HotSocket& hot_;
  Socket::Receiver receiver_;
  bool* destroyed_ = nullptr;
  bool stamping_ = false;
  Duration arrived_{};  // On the wall clock; zero if not known.
  std::array<mmsghdr, kBatch> headers_{};
  std::array<iovec, kBatch> vectors_{};
  std::array<sockaddr_in, kBatch> senders_{};
  std::array<Notes, kBatch> notes_{};
  // Not cleared, so not resident until used.
  std::array<std::array<uint8_t, kLandingSize>, kBatch> landings_;
  std::unique_ptr<Lane> common_;
  std::map<Address, std::pair<Descriptor, std::unique_ptr<Lane>>> favoured_;
};

}  // namespace wick
