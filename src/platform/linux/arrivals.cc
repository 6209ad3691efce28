#include "platform/linux/arrivals.h"

#include <netinet/udp.h>

#include <cstring>

#include "platform/linux/clock.h"

namespace wick {
namespace {

template <typename Value>
Value value_of(const cmsghdr* note) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(note), sizeof value);
  return value;
}

}  // namespace

Arrivals::Arrivals() {
  for (size_t i = 0; i < kBatch; ++i) {
    vectors_[i] = {landings_[i].data(), kLandingSize};
    headers_[i].msg_hdr = {
        &senders_[i], sizeof senders_[i], &vectors_[i], 1, &notes_[i], sizeof notes_[i], 0};
  }
}

std::span<const Arrival> Arrivals::receive(int socket, int most) {
  const size_t count = std::max(0, recvmmsg(socket, headers_.data(), most, 0, nullptr));
  for (size_t i = 0; i < count; ++i) {
    const size_t size = headers_[i].msg_len;
    Arrival& arrival = arrivals_[i] = {from_linux(senders_[i]), {}, size, {landings_[i].data(), size}};
    msghdr& header = headers_[i].msg_hdr;
    for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
      if (note->cmsg_level == SOL_UDP) arrival.datagram_size = value_of<int>(note);
      if (note->cmsg_level == SOL_SOCKET) arrival.time = duration_of(value_of<timespec>(note));
    }
    header.msg_controllen = sizeof(Notes);
  }
  return std::span(arrivals_).first(count);
}

}  // namespace wick
