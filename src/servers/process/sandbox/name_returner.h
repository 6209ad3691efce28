// The keeper's side of protocol/name_returns.h.
#pragma once

namespace wick::process {

// Takes one order from the socket, and starts its thread. False once the socket has been closed.
bool start_returning_names(int socket);

}  // namespace wick::process
