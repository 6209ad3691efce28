// One end of a call benchmark, for any of the systems compared. bench/calls/run.py arranges the runs.
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "calls/harness.h"
#include "wick/error.h"

namespace wick::bench {
namespace {

// The yardstick for the CPU time of a call.
void print_stat_nanoseconds() {
  constexpr int kCalls = 300'000;
  struct stat status{};
  const Instant start = clock_now();
  for (int i = 0; i < kCalls; ++i) WICK_CHECK(stat("/usr/share/doc/bash", &status) == 0);
  std::cout << (clock_now() - start).count() / kCalls << '\n';
}

int run(int count, char** arguments) {
  const std::map<std::string, System> systems{
      {"wick", wick_system()},       {"udp", udp_system()},
      {"tcp", tcp_system()},
#ifdef WICK_RIVALS
      {"grpc", grpc_unary_system()}, {"grpc-stream", grpc_stream_system()},
      {"capnp", capnp_system()},
#endif
  };
  CLI::App app("One end of a call benchmark");
  std::string role;
  std::string system = "wick";
  std::vector<std::string> servers;
  std::pair<int, int> devices;
  int delay_us = 0;
  Options options;
  app.add_option("role", role)->required()->check(CLI::IsMember({"serve", "call", "delay", "stat"}));
  app.add_option("system", system)->check(CLI::IsMember(systems));
  app.add_option("--servers", servers)->delimiter(',');
  app.add_option("--connections", options.connections);
  app.add_option("--depth", options.depth);
  app.add_option("--rate", options.rate);
  app.add_option("--seconds", options.seconds);
  app.add_option("--waiting", options.waiting)->check(CLI::IsMember({"sleep", "spin", "adaptive"}));
  app.add_option("--work-us", options.work_us);
  app.add_option("--timeout-ms", options.timeout_ms);
  app.add_option("--reopen", options.reopen);
  app.add_option("--bulk-bytes", options.bulk_bytes);
  app.add_option("--piece-bytes", options.piece_bytes);
  app.add_option("--pull", options.pull);
  app.add_option("--ranges", options.ranges);
  app.add_option("--shards", options.shards);
  app.add_option("--devices", devices)->delimiter(',');
  app.add_option("--delay-us", delay_us);
  CLI11_PARSE(app, count, arguments);
  for (const std::string& text : servers) options.servers.push_back(Address::parse(text).value());

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  if (role == "stat") print_stat_nanoseconds();
  if (role == "delay") run_delay_line(devices.first, devices.second, delay_us * 1us);
  if (role == "serve") systems.at(system).serve(options);
  if (role == "call") {
    alarm(static_cast<unsigned>(options.seconds) + 40);  // A system that has collapsed ends the run.
    systems.at(system).call(options);
  }
  return 0;
}

}  // namespace
}  // namespace wick::bench

int main(int count, char** arguments) { return wick::bench::run(count, arguments); }
