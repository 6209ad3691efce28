// The processes that a command leaves behind. Some, such as a `tee` that it wrote to, still have its work to
// finish. Others, such as a server, would wait for ever. So they may go on until all of them are at rest.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

namespace wick::process {

class Stragglers {
 public:
  // `outputs` are the inode numbers of the pipes that take the job's output and errors.
  explicit Stragglers(std::array<uint64_t, 2> outputs) : outputs_(outputs) {}

  // Whether they are all at rest, or have had their time. The keeper asks every few milliseconds.
  bool may_be_killed();

 private:
  using Clock = std::chrono::steady_clock;

  std::array<uint64_t, 2> outputs_;
  std::optional<uint64_t> switches_at_rest_;
  Clock::time_point last_look_ = Clock::now();
  Clock::duration worked_ = {};
};

}  // namespace wick::process
