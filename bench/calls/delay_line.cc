// A link with a fixed delay, for kernels without netem. It spins, because timers would add their own jitter.
#include <unistd.h>

#include <array>
#include <deque>
#include <thread>

#include "calls/harness.h"

namespace wick::bench {
namespace {

void relay(int from, int to, Duration delay) {
  std::deque<std::pair<Instant, std::string>> held;
  for (std::array<char, 9000> buffer;;) {
    const ssize_t size = read(from, buffer.data(), buffer.size());
    const Instant now = clock_now();
    if (size > 0) held.emplace_back(now + delay, std::string(buffer.data(), size));
    if (held.empty() || held.front().first > now) continue;
    std::ignore = write(to, held.front().second.data(), held.front().second.size());
    held.pop_front();
  }
}

}  // namespace

void run_delay_line(int first, int second, Duration delay) {
  const std::jthread back(relay, second, first, delay);
  announce_ready();
  relay(first, second, delay);
}

}  // namespace wick::bench
