// Random faults under load, with every answer checked against the history that the groups end up with.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "replica/history.h"
#include "replica/mischief.h"
#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr std::array<GroupId, 3> kBusyGroups{0, 2, 3};
constexpr int kClients = 4;
constexpr int kFaults = 16;

// Small, so that logs turn, snapshots are needed and replies expire within a few seconds.
constexpr ReplicaLimits kSmall{.log_file_bytes = 32 << 10,
                               .kept_log_bytes = 8 << 10,
                               .archived_log_bytes = 24 << 10,
                               .cache_bytes = 512,
                               .reply_lifetime = 3s,
                               .replies = 64};

class Workload {
 public:
  Workload(Rig& rig, uint64_t seed) : rig_(rig), random_(seed) {}

  // Each client has its own machine, so partitions put some of them beside a deposed leader.
  void start(sim::Machine& machine) {
    ++running_;
    machine.start([this, &loop = machine.loop()] {
      // This one's stamp is often older than the oldest stored reply.
      Rig::Client sleepy(rig_, loop);
      Threads seldom(loop);
      seldom.spawn([&] {
        while (!done_) keep_calling(sleepy, loop, kBusyGroups[0], 2 * kSmall.reply_lifetime);
      });
      while (!done_) {
        // A new client each time, as with short commands.
        Rig::Client client(rig_, loop);
        Threads callers(loop);
        for (const GroupId group : kBusyGroups) {
          for (int i = 0; i < 2; ++i) callers.spawn([&, group] { keep_calling(client, loop, group, 100ms); });
        }
        callers.join();
      }
      seldom.join();
      --running_;
    });
  }

  bool finish() {
    done_ = true;
    return rig_.await([&] { return running_ == 0; });
  }

  std::map<GroupId, History> histories;

 private:
  void keep_calling(Rig::Client& client, Loop& loop, GroupId group, Duration longest_pause) {
    for (uint64_t calls = 1 + random_.below(100); calls > 0 && !done_; --calls) {
      loop.sleep_for(1us * random_.below(random_.chance(0.5) ? 1000 : longest_pause / 1us));
      const Duration timeout = random_.chance(0.2) ? 1ms * random_.below(50) : 4s;
      History::Call call{.began = rig_.loop().now()};
      if (random_.chance(0.5)) {
        call.result = client.get(group, timeout);
      } else {
        Addition addition;
        addition.set_id(call.id = ++last_id_);
        if (random_.chance(0.4)) addition.set_if_at(*(call.if_at = seen_[group] + random_.below(2)));
        if (random_.chance(0.02)) addition.set_dawdle_ms(random_.below(3000));
        if (random_.chance(0.02)) addition.set_padding(std::string(random_.below(20'000), 'p'));
        call.result = client.add(group, addition, timeout);
      }
      call.ended = rig_.loop().now();
      seen_[group] = std::max(seen_[group], call.result.value_or(0));
      histories[group].calls.push_back(std::move(call));
    }
  }

  Rig& rig_;
  Random random_;
  std::map<GroupId, uint64_t> seen_;
  uint64_t last_id_ = 0;
  int running_ = 0;
  bool done_ = false;
};

using Tallies = std::map<std::string, int64_t>;

// With `grown`, one server founds the cluster, and its old disk is from before the others joined.
uint64_t run_seed(uint64_t seed, Tallies& tallies, bool grown = false) {
  SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
  Rig rig(seed, kSmall);
  Workload workload(rig, seed);
  const size_t servers = std::array{3, 3, 4, 5, 6}[seed % 5];
  rig.run(grown ? 1 : servers, [&](Rig::Client& client) {
    if (grown) {
      rig.machine(1).remember_disk();
      while (rig.nodes().size() < servers) rig.add_server();
      ASSERT_TRUE(rig.await_settled()) << rig.describe();
    }
    std::vector<sim::Machine*> clients;
    for (int i = 0; i < kClients; ++i) {
      clients.push_back(&rig.world().add_machine("c" + std::to_string(i)));
      workload.start(*clients.back());
    }
    const Finally stop_clients([&] {
      for (sim::Machine* machine : clients) machine->kill();
    });
    Mischief mischief(rig, clients, seed);
    if (grown) mischief.note_remembered(1);
    for (int i = 0; i < kFaults; ++i) mischief.strike();
    mischief.cure();
    ASSERT_TRUE(rig.await_settled(60s)) << rig.describe();
    ASSERT_TRUE(workload.finish());
    for (auto& [group, history] : workload.histories) {
      const Result<Count> final = client.list(group);
      ASSERT_OK(final);
      EXPECT_EQ(history.violation({final->ids().begin(), final->ids().end()}), "") << group_name(group);
      tallies["calls"] += std::ssize(history.calls);
    }
    EXPECT_EQ(rig.total("conflicts"), 0);
    for (auto& [event, count] : tallies) count += rig.total(event);
  });
  return rig.world().digest();
}

TEST(Chaos, NoCallIsLostRepeatedOrStale) {
  Tallies tallies;
  for (const char* event :
       {"appends_overtaken", "appends_resent", "calls_forgotten", "damaged_logs", "damaged_stores",
        "earlier_life_discounted", "groups_dropped", "hand_overs", "log_turns", "logs_fetched",
        "logs_replayed", "archives_given_up", "logs_truncated", "member_changes", "quorum_lost",
        "recoveries_behind", "replies_repeated", "snapshots_installed"}) {
    tallies[event] = 0;
  }
  const std::vector<uint64_t> chosen = seeds(15);
  for (const uint64_t seed : chosen) {
    run_seed(seed, tallies);
    if (HasFailure()) return;
  }
  // About one seed in twenty reaches the rarest path, and any change to the code changes which.
  const auto some_path_is_unreached = [&] {
    return std::ranges::count(tallies, 0, &Tallies::value_type::second) > 0;
  };
  for (uint64_t more = 1; chosen.size() >= 15 && more <= 200 && some_path_is_unreached(); ++more) {
    run_seed(chosen.back() + more, tallies);
    if (HasFailure()) return;
  }
  for (const auto& [event, count] : tallies) {
    std::cout << event << ' ' << count << '\n';
    EXPECT_TRUE(count > 0 || chosen.size() < 15) << "no seed reached " << event;
  }
}

TEST(Chaos, NoCallIsLostInAClusterThatOneServerFounded) {
  Tallies tallies;
  for (const uint64_t seed : seeds(5)) {
    run_seed(seed, tallies, true);
    if (HasFailure()) return;
  }
}

TEST(Chaos, ASeedReplaysExactly) {
  Tallies tallies;
  EXPECT_EQ(run_seed(3, tallies), run_seed(3, tallies));
}

}  // namespace
}  // namespace wick::test
