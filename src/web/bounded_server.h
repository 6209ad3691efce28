// cpp-httplib tests a header line's length only once it has all of it, so a stranger could fill the memory.
#pragma once

#include <httplib.h>

namespace wick::web {

// Closes a connection once one request has taken more than 64 KiB.
class BoundedServer final : public httplib::Server {
 private:
  bool process_and_close_socket(socket_t socket) override;
};

}  // namespace wick::web
