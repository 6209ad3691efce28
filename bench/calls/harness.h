// What every system under test shares: the options, the schedule of calls and the tally of their latencies.
//
// A client connects, warms up, prints `ready`, waits for a line on its input, measures, and prints one line
// of JSON. Every request is different and every reply is compared with it.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "wick/address.h"
#include "wick/time.h"

namespace wick::bench {

struct Options {
  std::vector<Address> servers;  // A server listens on the first.
  size_t connections = 1;
  size_t depth = 1;  // Calls in flight on each connection, when there is no rate.
  double rate = 0;   // Calls a second, at random times, whether or not earlier ones have been answered.
  double seconds = 1;
  std::string waiting = "adaptive";  // Or `sleep` or `spin`. To the rivals, `adaptive` means `sleep`.
  // For Wick alone: the CPU time that a handler takes, and a deadline that calls are allowed to miss.
  int work_us = 0;
  int timeout_ms = 0;
  bool reopen = false;  // Every call opens a new channel.
  uint64_t bulk_bytes = 0;
  size_t piece_bytes = 4 << 20;
  bool pull = false;    // For Wick alone: the pieces come in replies.
  bool ranges = false;  // Or by the path for ranges.
  size_t shards = 0;

  bool spins() const { return waiting == "spin"; }
  Address server_for(size_t connection) const { return servers[connection % servers.size()]; }
};

Instant clock_now();
sockaddr_in socket_address(Address address);
void announce_ready();

inline constexpr size_t kPayloadSize = 64;
// Holds the time at which the call was due, from which its latency is counted.
std::string payload(Instant due);
Instant due_time(std::string_view payload);

// Fresh random pieces of a bulk transfer, and the digests that the receiver must report.
struct Pieces {
  explicit Pieces(size_t size);

  std::vector<std::string> bytes;
  std::vector<uint64_t> digests;
};
uint64_t digest(std::string_view bytes);

// One phase of a client's work: the warm-up or the measurement.
class Run {
 public:
  Run(const Options& options, bool measured);

  bool over(Instant now) const { return now >= end_; }
  // In an open loop: when the next call is due, and taking it, which gives its connection.
  Instant next_due() const { return next_due_; }
  size_t take_due();

  void answered(Instant due, std::string_view reply, Instant now);
  void moved(size_t bytes) { bytes_ += bytes; }
  void report() const;

 private:
  const Options& options_;
  std::mt19937_64 random_{std::random_device()()};
  Instant start_;
  Instant end_;
  Instant next_due_;
  Duration cpu_at_start_;
  uint64_t calls_ = 0;
  uint64_t bytes_ = 0;
  std::vector<uint32_t> latencies_;  // How many calls fell in each bucket, of about 1% of its value.
};

// A client library that is driven by events, as all the rivals are.
class EventClient {
 public:
  virtual ~EventClient() = default;
  void measure(const Options& options);

 protected:
  virtual void send(size_t connection, Instant due) = 0;
  // Calls `on_reply` for what has arrived. With `block`, it first waits for something to happen.
  virtual void poll(bool block) = 0;
  void on_reply(size_t connection, Instant due, std::string_view reply);

 private:
  void drive(const Options& options, Run& run);

  Run* run_ = nullptr;
  bool closed_loop_ = false;
  size_t in_flight_ = 0;
};

struct System {
  void (*serve)(const Options&);
  void (*call)(const Options&);
};

System wick_system();
System udp_system();
System tcp_system();
System grpc_unary_system();
System grpc_stream_system();
System capnp_system();

// Relays packets between two TUN devices, holding each for `delay`. Never returns.
void run_delay_line(int first, int second, Duration delay);

}  // namespace wick::bench
