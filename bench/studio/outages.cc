// Outages at the studio's peak, in the simulator: `bench_outages restart|failover|growth|boot [NODES
// [SLOWNESS [SEED [GROUPS]]]]`. It prints what each quarter of a second costs. The servers' work takes
// SLOWNESS times as long as on a fast core, so 250 nodes at 4 stand for 1,000. The clients' work takes no
// time.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>

#include "client/connect/admin.h"
#include "client/connect/channels.h"
#include "support/server_costs.h"
#include "support/sim_cluster.h"
#include "wick/files.h"
#include "wick/jobs.h"

namespace wick::test {
namespace {

constexpr Duration kCallGapOfANode = 1000ms / 60;
constexpr Duration kJobGapOfAWorkstation = 9s;
constexpr Duration kSlow = 350ms;
constexpr Duration kRow = 250ms;
constexpr size_t kFiles = 240;

struct Column {
  const char* title;
  const char* counter;
};
constexpr std::array kColumns{
    Column{"packets", "kernel_packets_sent_total"}, Column{"refused", "kernel_packets_refused_total"},
    Column{"requests", "kernel_requests_total"},    Column{"resent", "kernel_retransmissions_total"},
    Column{"channels", "kernel_handshakes_total"},  Column{"turned", "kernel_redirections_total"},
    Column{"gaps", "kernel_gaps_asked_total"},      Column{"locates", "locate_requests_total"},
    Column{"leaders", "replica_leaderships_total"}};

// Roughly Zipf's law, so that some groups are far busier than the rest.
size_t popular_rank(Loop& loop) {
  constexpr int kSteps = 1 << 20;
  return static_cast<size_t>(std::pow(kFiles + 1, static_cast<double>(loop.random_below(kSteps)) / kSteps)) -
         1;
}

class Studio {
 public:
  Studio(size_t nodes, int slowness, uint64_t seed)
      : cluster_(seed, {.servers = 12, .processors = nodes * 7 / 10, .workstations = nodes * 3 / 10}),
        slowness_(slowness) {
    cluster_.commands()["true"] = [](process::FakeProcess&) { return 0; };
  }

  void run(void (Studio::*scenario)(), uint32_t groups) {
    cluster_.run([&] {
      if (groups > kFoundedNameGroups) {
        must(must(Admin::of(cluster_.client())).grow_to(groups));
        cluster_.loop().sleep_for(30s);
      }
      while (files_.size() < kFiles) files_.push_back(must(Files(cluster_.client()).create(Bytes("x"))));
      cluster_.world().network() = {.loss = 0.02, .delay = 500us};
      Threads nodes(cluster_.loop());
      for (const Role role : {Role::processor, Role::workstation}) {
        for (const std::string& name : cluster_.names(role))
          nodes.spawn([=, this] { cluster_.on(name, [&](Client& client) { load_from(client, role); }); });
      }
      cluster_.loop().sleep_for(2s);
      for (const std::string& name : cluster_.names(Role::server))
        charge_as_a_server(cluster_.machine(name), slowness_);
      fmt::print("seconds  waiting");
      for (const Column& column : kColumns) fmt::print("{:>9}", column.title);
      fmt::print("\n");
      watch(kRow);
      calls_ = jobs_ = {};
      (this->*scenario)();
      loading_ = false;
      nodes.join();
      for (const auto& [name, tally] : {std::pair{"calls", calls_}, {"jobs", jobs_}}) {
        fmt::print("{}: {} failed; the longest took {} ms; the last slow one ended after {} ms\n", name,
                   tally.failed, tally.longest / 1ms, std::max(tally.last_slow_end - mended_at_, 0ns) / 1ms);
      }
    });
  }

  void restart() {
    std::vector<std::string> most = cluster_.names(Role::server);
    most.resize(8);
    for (const std::string& name : most) cluster_.kill(name);
    watch(2s);
    mended_at_ = cluster_.loop().now();
    for (const std::string& name : most) cluster_.start(name);
    watch(5s);
  }

  void failover() {
    mended_at_ = cluster_.loop().now();
    cluster_.kill(cluster_.leader(kRunGroup));
    watch(2s);
  }

  // Most servers pause, and groups are added while the backlog is still being served.
  void growth() {
    std::vector<std::string> most = cluster_.names(Role::server);
    most.resize(8);
    for (const std::string& name : most) cluster_.machine(name).pause();
    watch(3s);
    mended_at_ = cluster_.loop().now();
    for (const std::string& name : most) cluster_.machine(name).resume();
    Threads admin(cluster_.loop());
    admin.spawn([&] { must(must(Admin::of(cluster_.client())).grow_to(kFoundedNameGroups + 2)); });
    cluster_.start(cluster_.add(Role::processor));
    watch(10s);
    admin.join();
  }

  void boot() {
    const std::vector<std::string> all = cluster_.names(Role::processor);
    mended_at_ = cluster_.loop().now();
    for (const std::string& name : all) cluster_.restart(name);
    const auto works = [&](const std::string& name) {
      return cluster_.node(name) != nullptr && cluster_.node(name)->waiting_for().empty();
    };
    while (watch(kRow), !std::ranges::all_of(all, works)) continue;
    fmt::print("every processor has joined\n");
    watch(1s);
  }

 private:
  struct Tally {
    size_t failed = 0;
    Duration longest{};
    Instant last_slow_end;
  };

  void load_from(Client& client, Role role) {
    Loop& loop = client.session.loop();
    if (role == Role::workstation) keep_channels_open(client.session);
    Threads threads(loop);
    const auto time = [&](Tally& tally, const std::function<bool()>& succeeds) {
      threads.spawn([&, succeeds] {
        const Instant began = loop.now();
        ++waiting_;
        const Finally ended([&] { --waiting_; });
        if (!succeeds()) ++tally.failed;
        tally.longest = std::max(tally.longest, loop.now() - began);
        if (loop.now() - began > kSlow) tally.last_slow_end = cluster_.loop().now();
      });
    };
    while (loop.sleep_for(Duration(loop.random_below(2 * kCallGapOfANode.count()))), loading_) {
      time(calls_, [&] {
        const Capability& file = files_[popular_rank(loop)].capability;
        return object::info(client.session.kernel(), file, client.deadline()).has_value();
      });
      if (role != Role::workstation || loop.random_below(kJobGapOfAWorkstation / kCallGapOfANode) != 0)
        continue;
      time(jobs_, [&] {
        const Result<Capability> job = Jobs(client).submit({{"true"}}, {.foreground = true});
        return job && Jobs(client).wait(*job);
      });
    }
    threads.join();
  }

  void watch(Duration time) {
    for (; time > 0s; time -= kRow) {
      std::array<int64_t, kColumns.size()> before{};
      const auto total = [&](size_t column) { return cluster_.world().total(kColumns[column].counter); };
      for (size_t column = 0; column < before.size(); ++column) before[column] = total(column);
      cluster_.loop().sleep_for(kRow);
      fmt::print("{:7.2f}{:9}", (watched_ += kRow) / 1.0s, waiting_);
      for (size_t column = 0; column < before.size(); ++column)
        fmt::print("{:9}", total(column) - before[column]);
      fmt::print("\n");
    }
  }

  SimCluster cluster_;
  int slowness_;
  std::vector<File> files_;
  bool loading_ = true;
  int64_t waiting_ = 0;
  Duration watched_{};
  Instant mended_at_;
  Tally calls_;
  Tally jobs_;
};

}  // namespace
}  // namespace wick::test

int main(int argc, char** argv) {
  using wick::test::Studio;
  const std::map<std::string_view, void (Studio::*)()> scenarios{{"restart", &Studio::restart},
                                                                 {"failover", &Studio::failover},
                                                                 {"growth", &Studio::growth},
                                                                 {"boot", &Studio::boot}};
  const auto scenario = scenarios.find(argc > 1 ? argv[1] : "");
  if (scenario == scenarios.end()) {
    fmt::print(stderr,
               "usage: bench_outages restart|failover|growth|boot [NODES [SLOWNESS [SEED [GROUPS]]]]\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  const auto number = [&](int index, size_t usual) {
    return argc > index ? std::strtoul(argv[index], nullptr, 10) : usual;
  };
  Studio(std::max<size_t>(number(2, 250), 10), static_cast<int>(number(3, 4)), number(4, 1))
      .run(scenario->second, number(5, wick::kFoundedNameGroups));
}
