// A UDP socket that takes datagrams in batches, and sends runs of them in one system call.
#pragma once

#include <memory>

#include "platform/linux/udp_intake.h"
#include "platform/socket.h"
#include "wick/linux_loop.h"

namespace wick {

// `exists` if the address is taken.
Result<std::unique_ptr<Socket>> bind_udp_socket(LinuxLoop& loop, Address address, HotSocket& hot);

}  // namespace wick
