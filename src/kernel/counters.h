// The kernel's figures, kept in the loop's counters.
#pragma once

#include <array>
#include <cstdint>

#include "wick/loop.h"

namespace wick::kernel {

struct Counters {
  explicit Counters(Loop& owner);

  void record_latency(Duration latency);

  Loop& loop;
  int64_t& calls = loop.counter("kernel_calls_total");
  int64_t& unknown_outcomes = loop.counter("kernel_unknown_outcomes_total");
  int64_t& requests = loop.counter("kernel_requests_total");
  int64_t& duplicate_requests = loop.counter("kernel_duplicate_requests_total");
  int64_t& busy_replies = loop.counter("kernel_busy_replies_total");
  int64_t& packets_sent = loop.counter("kernel_packets_sent_total");
  int64_t& packets_received = loop.counter("kernel_packets_received_total");
  int64_t& packets_refused = loop.counter("kernel_packets_refused_total");
  int64_t& packets_overdue = loop.counter("kernel_packets_overdue_total");
  int64_t& bytes_sent = loop.counter("kernel_bytes_sent_total");
  int64_t& bytes_received = loop.counter("kernel_bytes_received_total");
  int64_t& retransmissions = loop.counter("kernel_retransmissions_total");
  int64_t& path_shrinks = loop.counter("kernel_path_shrinks_total");
  int64_t& asks = loop.counter("kernel_asks_total");
  int64_t& asks_repaired = loop.counter("kernel_asks_repaired_total");
  int64_t& inquiries = loop.counter("kernel_inquiries_total");
  int64_t& asks_answered = loop.counter("kernel_asks_answered_total");
  int64_t& asks_handled = loop.counter("kernel_asks_handled_total");  // Those that needed a handler.
  int64_t& retries_deferred = loop.counter("kernel_retries_deferred_total");
  int64_t& calls_held = loop.counter("kernel_calls_held_total");
  int64_t& gaps_asked = loop.counter("kernel_gaps_asked_total");
  int64_t& hellos_dropped = loop.counter("kernel_hellos_dropped_total");
  int64_t& redirections = loop.counter("kernel_redirections_total");
  int64_t& resolutions = loop.counter("kernel_resolutions_total");
  int64_t& handshakes = loop.counter("kernel_handshakes_total");
  int64_t& channels_evicted = loop.counter("kernel_channels_evicted_total");
  int64_t& client_channels = loop.counter("kernel_client_channels");
  int64_t& server_channels = loop.counter("kernel_server_channels");
  int64_t& kept_reply_bytes = loop.counter("kernel_kept_reply_bytes");

 private:
  // `kernel_calls_under_Nus_total` counts the calls that took less than N microseconds but not less than the
  // bound before. The bounds are the powers of two from 32, and `kernel_calls_slower_total` has the rest.
  std::array<int64_t*, 17> latency_{};
};

}  // namespace wick::kernel
