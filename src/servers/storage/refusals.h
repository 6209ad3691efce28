// The copies that servers have refused for lack of room, although their figures showed enough. Each try may
// fetch most of a file, so a server is asked less and less for one of that size.
#pragma once

#include <map>

#include "servers/storage/chunk_store.h"

namespace wick::files {

class Refusals {
 public:
  explicit Refusals(Loop& loop) : loop_(loop) {}

  // `room` is what the server's figures showed.
  void note(ServerId server, Need need, uint64_t size, uint64_t room);
  bool would_refuse(ServerId server, Need need, uint64_t size, uint64_t room) const;

 private:
  struct Refusal {
    uint64_t room = 0;  // The most that has not been enough.
    Duration rest{};
    Instant until{};
  };

  Loop& loop_;
  std::map<std::tuple<ServerId, Need, uint64_t>, Refusal> refusals_;
};

}  // namespace wick::files
