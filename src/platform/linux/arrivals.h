// Room for the datagrams that one system call takes from a UDP socket.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <span>

#include "wick/address.h"
#include "wick/time.h"

namespace wick {

inline sockaddr_in to_linux(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.udp_port), .sin_addr = {htonl(address.ip)}};
}

inline Address from_linux(const sockaddr_in& address) {
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

// Linux may hand over a whole burst of datagrams at once, end to end.
struct Arrival {
  Address from;
  Duration time{};  // On the wall clock; zero if not known.
  size_t datagram_size = 0;
  std::span<uint8_t> bytes;
};

class Arrivals {
 public:
  static constexpr int kBatch = 16;

  Arrivals();
  Arrivals(const Arrivals&) = delete;
  Arrivals& operator=(const Arrivals&) = delete;

  // Never blocks. The result is good until the next call.
  std::span<const Arrival> receive(int socket, int most);

 private:
  // The odd size keeps the buffers' beginnings, which are all that small datagrams use, out of each other's
  // way in the CPU's cache.
  static constexpr size_t kLandingSize = 65536 + 1600;

  // Where Linux tells the time of arrival, and the size of the datagrams in a burst.
  struct alignas(cmsghdr) Notes : std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> {};

  std::array<Arrival, kBatch> arrivals_{};
  std::array<mmsghdr, kBatch> headers_{};
  std::array<iovec, kBatch> vectors_{};
  std::array<sockaddr_in, kBatch> senders_{};
  std::array<Notes, kBatch> notes_{};
  // The buffers are not cleared, so they take no memory until they are used.
  std::array<std::array<uint8_t, kLandingSize>, kBatch> landings_;
};

}  // namespace wick
