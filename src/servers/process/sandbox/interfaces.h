// The interfaces of a job's own network namespace. None leads anywhere.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>

#include "wick/error.h"

namespace wick::process {

// Both numbers are in the machine's own byte order, as all addresses here are.
sockaddr socket_address(uint32_t ip, uint16_t port = 0);

Result<void> bring_up(const std::string& interface);
// `hardware_address` has six bytes.
Result<void> add_interface(const std::string& name, const std::string& hardware_address);
// An interface's further addresses need labels of their own, such as "lo:1".
Result<void> add_address(const std::string& label, uint32_t ip);

}  // namespace wick::process
