// Keeps a pause from stretching a timeout past its lease.
//
// Linux counts a timeout from when it gets the reply. If the node is stopped between choosing the timeout
// and writing it, no check in the node can notice in time. But a signal is delivered before the next
// instruction runs, so a timer's signal can still withdraw the timeouts from the prepared reply.
#pragma once

#include <cstdint>
#include <span>

#include "wick/time.h"

namespace wick::mount {

// A timeout inside a prepared reply.
struct TimeoutField {
  uint64_t* seconds;
  uint32_t* nanoseconds;
  Instant fresh_until;
};

// While it lives, the fields hold timeouts that end well before their leases, or zeros. At most one exists
// on a system thread at a time, so its owner must not block.
class ReplyGuard {
 public:
  ReplyGuard(std::span<const TimeoutField> fields, Instant now);
  ReplyGuard(const ReplyGuard&) = delete;
  ReplyGuard& operator=(const ReplyGuard&) = delete;
  ~ReplyGuard();

  // Whether so much is left of a lease that Linux will be given some of it.
  static bool worth_caching(Instant fresh_until, Instant now);
  static Duration timeout_for(Instant fresh_until, Instant now);

 private:
  static void on_timer(int signal);
  void withdraw() const;

  std::span<const TimeoutField> fields_;
};

}  // namespace wick::mount
