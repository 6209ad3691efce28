// How long a job's processes waited for the servers, and on which paths, for `wick trace`.
#pragma once

#include <array>
#include <map>
#include <string>

#include "protocol/process.pb.h"
#include "wick/time.h"

namespace wick::mount {

class Waits {
 public:
  using Kind = proto::Waits::Kind;
  // A request that took less was answered from the node's caches.
  static constexpr Duration kLeast = 200us;

  // For a request that has just been answered. Those that overlap count once in the totals.
  void add_request(Kind kind, std::string path, Instant began, Instant now);

  proto::Waits report() const;

 private:
  struct Total {
    Duration time{};
    uint32_t count = 0;
    Instant counted_until = {};
  };

  void note_path(Kind kind, std::string path, Duration time);

  std::array<Total, proto::Waits::Kind_ARRAYSIZE> totals_;
  std::map<std::pair<Kind, std::string>, Duration> paths_;
};

}  // namespace wick::mount
