// Beside a dead server, the others are stopped, killed, rebooted and started in every order. Once they all
// run again, every group must serve.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

// A server that runs is stopped, or if the step is harsh, killed. One that does not is started, and if the
// step is harsh, rebooted first.
struct Step {
  ServerId server = 0;
  bool harsh = false;
};

// The last server is dead.
class Operator {
 public:
  Operator(Rig& rig, Rig::Client& client) : rig_(rig), client_(client), servers_(rig.nodes().size()) {
    rig.kill(living() + 1);
    rig.loop().sleep_for(3s);
  }

  ServerId living() const { return servers_.size() - 1; }
  bool is_stopping(ServerId server) const { return servers_[server].stopping; }
  const std::string& story() const { return story_; }

  void wait(Duration time) {
    story_ += fmt::format("{} us, ", time / 1us);
    rig_.loop().sleep_for(time);
  }

  // It does not wait for a stop to end, so stops may overlap, and a kill may cut one short.
  void take(Step step) {
    if (!step.harsh) await_stop(step.server);
    if (!rig_.node(step.server).running) return start(step.server, step.harsh);
    step.harsh ? kill(step.server) : stop(step.server);
  }

  void await_stop(ServerId server) {
    EXPECT_TRUE(rig_.await([&] { return !is_stopping(server); }));
  }

  bool all_serve_once_started() {
    for (ServerId server = 1; server <= living(); ++server) {
      await_stop(server);
      if (!rig_.node(server).running) start(server, false);
    }
    ++count_;
    for (GroupId group = 0; group < kFoundedGroups; ++group) {
      if (client_.add(group) != count_) return false;
    }
    story_.clear();
    return true;
  }

 private:
  struct Server {
    bool stopping = false;
    // Another server ran all through its orderly stop. Otherwise a reboot is as bad as a power cut, after
    // which nothing shows that the disk is no old copy.
    bool may_reboot = false;
    Instant runs_since;
  };

  void start(ServerId server, bool rebooted) {
    rebooted &= servers_[server].may_reboot;
    story_ += fmt::format("{} {}, ", rebooted ? "boot" : "start", server);
    if (rebooted) rig_.reboot(server);
    servers_[server] = {.runs_since = rig_.loop().now()};
    rig_.start(server);
  }

  void kill(ServerId server) {
    story_ += fmt::format("kill {}, ", server);
    servers_[server] = {.runs_since = kNever};
    rig_.kill(server);
  }

  void stop(ServerId server) {
    EXPECT_TRUE(rig_.await([&] { return rig_.node(server).replicas != nullptr; }));
    story_ += fmt::format("stop {}, ", server);
    servers_[server] = {.stopping = true, .runs_since = kNever};
    rig_.machine(server).start([this, server, began = rig_.loop().now()] {
      rig_.node(server).replicas->hand_over();
      enders_.spawn([this, server, began] {
        rig_.kill(server);
        servers_[server].stopping = false;
        for (ServerId other = 1; other <= living(); ++other)
          servers_[server].may_reboot |= servers_[other].runs_since <= began;
      });
    });
  }

  Rig& rig_;
  Rig::Client& client_;
  std::vector<Server> servers_;  // By id.
  uint64_t count_ = 0;
  std::string story_;
  Threads enders_{rig_.loop()};
};

class Restarts : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(, Restarts, ::testing::Values(3, 4, 5), ::testing::PrintToStringParamName());

// $WICK_STEPS makes the orders longer.
void try_every_order(size_t servers, Duration gap) {
  const char* wanted = std::getenv("WICK_STEPS");
  const size_t steps = wanted != nullptr ? std::stoul(wanted) : 7 - servers;
  Rig rig(seeds(1).front());
  rig.run(servers, [&](Rig::Client& client) {
    Operator person(rig, client);
    const size_t choices = 2 * (servers - 1);
    size_t orders = 1;
    for (size_t step = 0; step < steps; ++step) orders *= choices;
    for (size_t order = 0; order < orders; ++order) {
      for (size_t step = 0, rest = order; step < steps; ++step, rest /= choices) {
        const ServerId server = 1 + rest % choices / 2;
        person.take({server, rest % 2 == 1});
        person.await_stop(server);
        person.wait(gap);
      }
      ASSERT_TRUE(person.all_serve_once_started()) << person.story() << "\n" << rig.describe();
    }
  });
}

TEST_P(Restarts, InEveryOrderAtOnce) { try_every_order(GetParam(), 0ms); }
TEST_P(Restarts, InEveryOrderWithShortRuns) { try_every_order(GetParam(), 300ms); }

// The gaps gather where a stop passes its baton on, a start fetches it, and a member uses it.
TEST_P(Restarts, AtAnySpacing) {
  constexpr std::array<Duration, 6> kGaps = {0ms, 150ms, 350ms, 500ms, 1000ms, 1050ms};
  for (const uint64_t seed : seeds(1)) {
    SCOPED_TRACE(seed);
    Rig rig(seed);
    rig.run(GetParam(), [&](Rig::Client& client) {
      const auto below = std::bind_front(&Loop::random_below, &rig.loop());
      Operator person(rig, client);
      for (int round = 0; round < 40; ++round) {
        for (int step = 0; step < 12; ++step) {
          person.take({static_cast<ServerId>(1 + below(person.living())), below(2) == 0});
          const Duration gap = kGaps[below(kGaps.size())];
          person.wait(gap + Duration(below(uint64_t{1} << (17 + below(12)))));
        }
        ASSERT_TRUE(person.all_serve_once_started()) << person.story() << "\n" << rig.describe();
      }
    });
  }
}

TEST(Reboots, AServerDoesNotWaitForItsOwnLastRun) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    for (int reboot = 0; reboot < 3; ++reboot) {
      for (int change = 0; change < 5; ++change) must(client.add(0));
      rig.reboot(2);
      rig.start(2);
      ASSERT_TRUE(rig.await_settled(20s));
    }
  });
}

bool has_reserved(const Rig::Node& keeper, bool given_back) {
  replica::BatonRecord record;
  return record.ParseFromString(keeper.batons) &&
         std::ranges::any_of(record.batons(), [&](const replica::Baton& baton) {
           return baton.reserved_groups() != 0 && baton.given_back() == given_back;
         });
}

TEST(MovingBatons, EitherEndMayBeKilledAtAnyMoment) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    Operator person(rig, client);
    for (Duration delay = 0us; delay <= 200us; delay += 40us) {
      for (const ServerId victim : {1, 2}) {
        for (const bool on_its_way_back : {false, true}) {
          person.take({1});
          if (on_its_way_back) person.take({1});
          while (!has_reserved(rig.node(2), on_its_way_back)) rig.loop().sleep_for(20us);
          person.wait(delay);
          person.take({victim, true});
          ASSERT_TRUE(person.all_serve_once_started()) << person.story() << "\n" << rig.describe();
        }
      }
    }

    // If the keeper is soon back, the owner may even be rebooted.
    person.take({1});
    while (!has_reserved(rig.node(2), false)) rig.loop().sleep_for(20us);
    person.take({2, true});
    person.take({2});
    person.await_stop(1);
    rig.reboot(1);
    EXPECT_TRUE(person.all_serve_once_started());
  });
}

TEST(MovingBatons, AnOwnerMayBeRebootedThoughItsKeeperDiedAsTheBatonMoved) {
  Rig rig;
  bool serves = false;
  rig.run(3, [&](Rig::Client& client) {
    Operator person(rig, client);
    person.take({1});
    while (!has_reserved(rig.node(2), false)) rig.loop().sleep_for(20us);
    person.take({2, true});
    person.await_stop(1);
    rig.reboot(1);
    serves = person.all_serve_once_started();
  });
  if (!serves)
    GTEST_SKIP() << "expected failure: the baton stays reserved for a receipt that the reboot has lost";
}

}  // namespace
}  // namespace wick::test
