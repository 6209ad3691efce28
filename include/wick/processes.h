// Processes and segments on a named processor, with no queue. They last no longer than that processor's boot.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "wick/bytes.h"
#include "wick/jobs.h"

namespace wick {

class Processes {
 public:
  explicit Processes(const Client& client) : client_(client) {}

  // The process finds each segment, which must be on the same processor, at /segments/NAME.
  Result<Capability> spawn(std::string_view processor, const Command& command,
                           const std::map<std::string, Capability>& segments = {});
  // `outcome_unknown` if its processor has gone; `timeout` at the deadline.
  Result<JobResult> wait(const Capability& process, Instant deadline = kNever);
  // What it has written so far or, with `follow`, until it ends.
  Result<void> logs(const Capability& process, bool follow, const OutputSink& sink);
  Result<void> signal(const Capability& process, int number);
  // Sends SIGTERM, and SIGKILL after the grace period. Returns once the process can change nothing more.
  Result<void> kill(const Capability& process);
  Result<void> pause(const Capability& process);
  Result<void> resume(const Capability& process);

  // Memory, all zeros at first.
  Result<Capability> create_segment(std::string_view processor, uint64_t size);
  // Shorter than asked only at the end of the segment.
  Result<std::string> read(const Capability& segment, uint64_t offset, uint64_t size);
  Result<void> write(const Capability& segment, uint64_t offset, const Bytes& data);

 private:
  Result<Capability> process_server(std::string_view processor);

  Client client_;
};

}  // namespace wick
