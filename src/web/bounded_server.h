// cpp-httplib tests a header line's length only once it has all of it, so a stranger could fill the memory.
#pragma once

#include <httplib.h>

namespace wick::web {

// Closes a connection once one request has taken more than 64 KiB.
class BoundedServer final : public httplib::Server {
 private:
  // Gives up within a second of the server's stop.
  bool await_request(socket_t socket, time_t seconds) const;
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace wick::web
