// The studio in the simulator, at any size: `bench_simulated NODES` keeps the peak's load for each node on 12
// servers, and prints what that costs a node and the busiest server. Handling a packet takes no virtual time,
// so it counts work and round trips, and says nothing of processor time.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "client/names/name_cache.h"
#include "support/sim_cluster.h"
#include "wick/jobs.h"
#include "wick/names.h"

namespace wick::test {
namespace {

constexpr Duration kRoundTrip = 3ms;
constexpr Duration kIdleTime = 20s;
constexpr Duration kLoadTime = 3s;
constexpr Duration kJobTime = 30ms;
constexpr Duration kCallGapOfANode = 1000ms / 60;
constexpr Duration kJobGapOfANode = 30s;
constexpr size_t kHeaders = 400;
constexpr size_t kHeadersRead = 8;
constexpr size_t kBareFiles = 240;

Result<void> save(const Client& client, const std::string& path, size_t size) {
  const auto draft = Files(client).draft();
  WICK_TRY(draft->write(0, std::string(size, 'x')));
  WICK_TRY(Names(client).save(WICK_TRY(Names(client).target(path)), WICK_TRY(draft->upload())));
  return {};
}

// Reads some headers through the node's caches, as a mount would, and saves an output.
int compile(process::FakeProcess& process) {
  Client& client = process.client();
  NameCache& names = client.session.name_cache();
  const Capability folder = must(names.lookup(client, client.login.root, "include")).value->capability;
  std::vector<File> headers;
  for (size_t count = 0; count < kHeadersRead; ++count) {
    const std::string name = std::to_string(client.session.loop().random_below(kHeaders));
    headers.push_back(must(names.lookup(client, folder, name)).value->file());
  }
  Files(client).prefetch(headers);
  for (const File& header : headers) must(Files(client).read(header, 0, header.size));
  process.work_for(kJobTime);
  must(save(client, process.plan().arguments(1), 20'000));
  return 0;
}

class Studio {
 public:
  explicit Studio(size_t nodes)
      : cluster_(1, {.servers = 12, .processors = nodes * 7 / 10, .workstations = nodes * 3 / 10}) {
    cluster_.commands()["compile"] = compile;
  }

  void run() {
    cluster_.run([&] {
      set_stage();
      cluster_.world().network() = {.loss = 0.02, .delay = kRoundTrip / 2};
      cluster_.loop().sleep_for(5s);
      report("idle", kIdleTime, [&] { cluster_.loop().sleep_for(kIdleTime); });
      report("opening channels", 1s, [&] { load(1s); });
      overheads_.clear();
      report("peak", kLoadTime, [&] { load(kLoadTime); });
      std::ranges::sort(overheads_);
      fmt::print("{} jobs; overhead in round trips: p50 {:.1f}, p99 {:.1f}\n", overheads_.size(),
                 overheads_[overheads_.size() / 2] / (1.0 * kRoundTrip),
                 overheads_[overheads_.size() * 99 / 100] / (1.0 * kRoundTrip));
    });
  }

 private:
  void set_stage() {
    Client& client = cluster_.client();
    for (const char* folder : {"include", "out"}) must(Names(client).mkdir({client.login.root, {folder}}));
    for (size_t header = 0; header < kHeaders; ++header)
      must(save(client, fmt::format("/include/{}", header), 4000));
    for (size_t file = 0; file < kBareFiles; ++file) files_.push_back(must(Files(client).create(Bytes("x"))));
  }

  void load(Duration time) {
    const Instant end = cluster_.loop().now() + time;
    Threads nodes(cluster_.loop());
    for (const Role role : {Role::processor, Role::workstation}) {
      for (const std::string& name : cluster_.names(role)) {
        nodes.spawn([=, this] { cluster_.on(name, [&](Client& client) { load_from(client, role, end); }); });
      }
    }
    nodes.join();
  }

  void load_from(Client& client, Role role, Instant end) {
    Loop& loop = client.session.loop();
    Threads calls(loop);
    while (loop.sleep_for(Duration(loop.random_below(2 * kCallGapOfANode.count()))), loop.now() < end) {
      calls.spawn([&] {
        must(object::info(client.session.kernel(), files_[loop.random_below(kBareFiles)].capability, kNever));
      });
      // Three nodes in ten launch all the jobs.
      if (role == Role::workstation && loop.random_below(kJobGapOfANode / kCallGapOfANode * 3 / 10) == 0) {
        calls.spawn([&] { launch(client); });
      }
    }
    calls.join();
  }

  void launch(Client& client) {
    const Instant began = client.session.loop().now();
    const std::string output = fmt::format("/out/{}", ++jobs_);
    WICK_CHECK(must(Jobs(client).wait(must(Jobs(client).submit({{"compile", output}}, {.foreground = true}))))
                   .status == 0);
    const File file = must(Names(client).lookup(must(Names(client).target(output)))).file();
    must(Files(client).read(file, 0, file.size));
    overheads_.push_back(client.session.loop().now() - began - kJobTime);
  }

  std::vector<int64_t> packets_of(Role role, const char* counter) {
    std::vector<int64_t> packets;
    for (const std::string& name : cluster_.names(role))
      packets.push_back(cluster_.machine(name).loop().counter(counter));
    return packets;
  }

  void report(std::string_view phase, Duration time, const std::function<void()>& body) {
    const auto sample = [&] {
      return std::array{packets_of(Role::processor, "kernel_packets_sent_total"),
                        packets_of(Role::server, "kernel_packets_received_total")};
    };
    const auto before = sample();
    body();
    auto after = sample();
    for (size_t role = 0; role < after.size(); ++role) {
      std::ranges::transform(after[role], before[role], after[role].begin(), std::minus());
      std::ranges::sort(after[role]);
    }
    fmt::print(
        "{}: the median processor sends {:.1f} packets a second; the median server receives {:.0f}, the "
        "busiest {:.0f}\n",
        phase, after[0][after[0].size() / 2] / (time / 1.0s), after[1][after[1].size() / 2] / (time / 1.0s),
        after[1].back() / (time / 1.0s));
  }

  SimCluster cluster_;
  std::vector<File> files_;
  std::vector<Duration> overheads_;
  size_t jobs_ = 0;
};

}  // namespace
}  // namespace wick::test

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::warn);
  wick::test::Studio(argc > 1 ? std::max(100UL, std::strtoul(argv[1], nullptr, 10)) : 1000).run();
}
