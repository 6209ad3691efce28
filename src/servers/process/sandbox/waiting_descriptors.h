// Descriptors that have been sent over a Unix socket, and not received yet. No process shows them.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>

namespace wick::process {

// For the keeper. Visits a copy of each of the `count` that wait in a process's socket, and leaves them
// there.
void visit_waiting_descriptors(pid_t process, int socket, uint64_t count,
                               const std::function<void(int)>& visit);

}  // namespace wick::process
