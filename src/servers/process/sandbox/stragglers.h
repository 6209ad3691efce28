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
  // `outputs` are the reading ends of the pipes that take the job's output and errors.
  explicit Stragglers(std::array<int, 2> outputs) : outputs_(outputs) {}

  // Whether they are all at rest, or have had their time. The keeper asks every few milliseconds.
  bool may_be_killed();
  bool ran_out_of_time() const { return worked_ > kPatience; }

  static constexpr std::chrono::seconds kPatience{10};

 private:
  using Clock = std::chrono::steady_clock;

  std::array<int, 2> outputs_;
  std::optional<uint64_t> switches_at_rest_;
  Clock::time_point last_stirred_ = Clock::now();
  Clock::time_point last_look_ = Clock::now();
  Clock::duration worked_ = {};
};

}  // namespace wick::process
