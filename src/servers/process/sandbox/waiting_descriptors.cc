#include "servers/process/sandbox/waiting_descriptors.h"

#include <sys/socket.h>

#include <array>
#include <span>
#include <vector>

#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

constexpr size_t kMostInMessage = 253;  // Linux's SCM_MAX_FD.
constexpr int kMostPeeks = 4096;
constexpr int kNoOffset = -1;

// False if no message is left.
bool peek(int socket, std::vector<Descriptor>& copies) {
  std::array<char, 16 << 10> bytes;
  alignas(cmsghdr) std::array<char, 2 * CMSG_SPACE(kMostInMessage * sizeof(int))> control;
  iovec room{bytes.data(), bytes.size()};
  msghdr message{
      .msg_iov = &room, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket, &message, MSG_PEEK | MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return false;
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part != nullptr; part = CMSG_NXTHDR(&message, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    const size_t count = (part->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int each : std::span(reinterpret_cast<const int*>(CMSG_DATA(part)), count))
      copies.emplace_back(each);
  }
  return true;
}

bool set_peek_offset(int socket, int offset) {
  return setsockopt(socket, SOL_SOCKET, SO_PEEK_OFF, &offset, sizeof offset) == 0;
}

}  // namespace

void visit_waiting_descriptors(pid_t process, int socket, uint64_t count,
                               const std::function<void(int)>& visit) {
  const Descriptor own = copy_descriptor(process, socket);
  int offset = 0;
  socklen_t size = sizeof offset;
  // A peek would move an offset that the job has set.
  if (getsockopt(own.get(), SOL_SOCKET, SO_PEEK_OFF, &offset, &size) != 0 || offset != kNoOffset) return;
  std::vector<Descriptor> copies;
  if (peek(own.get(), copies) && copies.size() < count && set_peek_offset(own.get(), 0)) {
    copies.clear();
    for (int peeks = 0; peeks < kMostPeeks && peek(own.get(), copies); ++peeks) continue;
    set_peek_offset(own.get(), kNoOffset);
  }
  for (const Descriptor& copy : copies) visit(copy.get());
}

}  // namespace wick::process
