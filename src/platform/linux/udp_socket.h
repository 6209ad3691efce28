// A UDP socket that takes datagrams in batches, and sends runs of them in one system call.
#pragma once

#include <memory>

#include "platform/linux/udp_intake.h"
#include "platform/socket.h"
#include "wick/linux_loop.h"

namespace wick {

// For the result of `make_udp_socket`. Returns the address that it got, or `exists` if that is taken.
Result<Address> bind_udp_socket(const Descriptor& socket, Address address);

std::unique_ptr<Socket> use_udp_socket(LinuxLoop& loop, Descriptor socket, Address address, HotSocket& hot);

}  // namespace wick
