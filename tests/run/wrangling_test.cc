// Tags, counted limits, rushed jobs, frames that are done again, searches and services.
#include <gmock/gmock.h>

#include "run/studio.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Names = std::vector<std::string>;

std::string why(Studio& studio, const Capability& job) { return must(studio.jobs().status(job)).why(); }
uint64_t id_of(const Capability& job) { return sequence_of(job.object); }

void restart_leader(Studio& studio) {
  studio.cluster.restart(studio.cluster.leader(kRunGroup));
  studio.cluster.wait_until_serving();
}

std::vector<proto::TaskStatus> outcomes(Studio& studio, const Capability& job) {
  std::vector<proto::TaskStatus> tasks;
  must(studio.jobs().outcomes(job, [&](const proto::TaskPage& page) {
    tasks.insert(tasks.end(), page.tasks().begin(), page.tasks().end());
    return Result<void>();
  }));
  return tasks;
}

TEST(Tags, AJobRunsOnlyWhereItsTagsAreAndHidesNoOtherWhileItWaits) {
  Studio::test({.processors = 3}, [](Studio& studio) {
    std::set<std::string> nodes;
    const auto noting = [&](Execution& run) { return nodes.insert(run.node), run.exit_after(1s); };
    const Capability job = studio.submit(noting, {.frames = "1-6", .tags = {"gpu", "big"}});
    for (int more = 0; more < 100; ++more) studio.submit(lasting(0s), {.tags = {"arm"}});
    EXPECT_EQ(studio.status_of(studio.submit(lasting(0s))), 0);
    EXPECT_OK(studio.jobs().tag("gpu", Names{"p1", "p2"}));
    EXPECT_EQ(why(studio, job), "no processor that is taking work has the tags big, gpu");
    EXPECT_CODE(studio.jobs().tag("big", Names{"p1", "p9"}), Code::not_found);
    EXPECT_CODE(Jobs(studio.add_user("ann")).tag("big", Names{"p1"}), Code::denied);
    EXPECT_CODE(studio.jobs().tag("two words", Names{"p1"}), Code::invalid);
    restart_leader(studio);
    studio.cluster.restart("p2");
    studio.sleep(3s);
    EXPECT_OK(studio.jobs().tag("big", Names{"p0", "p2"}));
    EXPECT_EQ(why(studio, job), "waiting for a free slot on a processor with the tags big, gpu");
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_THAT(nodes, ElementsAre("p2"));
  });
}

TEST(Limits, AreNeverExceededWhateverFails) {
  for (const uint64_t seed : seeds(8)) {
    int held = 0;
    int most = 0;
    const auto body = [&](Studio& studio) {
      EXPECT_CODE(studio.try_submit(lasting(0s), {.uses = {{"nuke", 1}}}), Code::not_found);
      EXPECT_OK(studio.jobs().set_limit("nuke", 5));
      std::vector<Capability> jobs;
      for (const int units : {1, 2, 1}) {
        const auto holding = [&, units](Execution& run) {
          most = std::max(most, held += units);
          const Finally give_back([&] { held -= units; });
          return run.exit_after(studio.random(run.frame % 4 == 0 ? 90s : 5s));
        };
        jobs.push_back(studio.submit(holding, {.frames = "1-12", .retries = 100, .uses = {{"nuke", units}}}));
      }
      EXPECT_EQ(why(studio, jobs[2]), "waiting for 1 of the limit nuke: 5 of 5 are in use");
      for (int fault = 0; fault < 8; ++fault) {
        const std::string processor = "p" + std::to_string(studio.cluster.loop().random_below(4));
        if (fault % 4 == 3) {
          studio.cluster.restart(processor);
        } else {
          studio.cluster.partition({processor});
        }
        studio.sleep(studio.random(20s));
        studio.cluster.restart(studio.cluster.leader(kRunGroup));
        studio.sleep(studio.random(50s));
        studio.cluster.world().heal();
      }
      for (const Capability& job : jobs) EXPECT_EQ(studio.status_of(job), 0);
      studio.sleep(40s);
      EXPECT_EQ(must(studio.jobs().pool()).limits(0).in_use(), 0);
    };
    Studio::test(seed, {.processors = 4, .slots = 4}, body, {.loss = 0.02});
    EXPECT_EQ(most, 5);
  }
}

TEST(Limits, ATaskThatNeedsManyUnitsIsNotStarvedAndALiftedLimitHoldsNobodyBack) {
  Studio::test({.processors = 2, .slots = 4}, [](Studio& studio) {
    EXPECT_OK(studio.jobs().set_limit("nuke", 3));
    const auto uneven = [&](Execution& run) { return run.exit_after(1s + studio.random(1s)); };
    const Capability small = studio.submit(uneven, {.frames = "1-1000", .uses = {{"nuke", 1}}});
    const Capability large = must(Jobs(studio.add_user("ann")).submit({{"true"}}, {.uses = {{"nuke", 3}}}));
    EXPECT_OK(studio.jobs().result(large, studio.now() + 10s));
    EXPECT_OK(studio.jobs().set_limit("nuke", std::nullopt));
    EXPECT_EQ(must(studio.jobs().status(small)).counts(proto::RUNNING), 8);
  });
}

TEST(Rush, PutsAJobAheadOfEveryUsersAndIsAllThatAWranglerMayDo) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Jobs ann(studio.add_user("ann"));
    Jobs wrangler(studio.add_user("wes"));
    const Capability bulk =
        must(ann.submit(studio.command(lasting(1s)), {.frames = "1-100", .priority = 99}));
    const Capability shot = studio.submit(lasting(1s), {.frames = "1-10"});
    EXPECT_CODE(wrangler.rush(id_of(shot), Rush::ahead), Code::denied);
    EXPECT_CODE(wrangler.set_wrangler("wes"), Code::denied);
    EXPECT_OK(studio.jobs().set_wrangler("wes"));
    EXPECT_OK(wrangler.rush(id_of(shot), Rush::ahead));
    EXPECT_CODE(wrangler.find(id_of(shot)), Code::not_found);
    EXPECT_CODE(wrangler.drain("p0"), Code::denied);
    restart_leader(studio);
    EXPECT_EQ(studio.status_of(shot), 0);
    EXPECT_EQ(must(ann.status(bulk)).counts(proto::SUCCEEDED), 2);
    EXPECT_OK(studio.jobs().set_wrangler("wes", false));
    EXPECT_CODE(wrangler.rush(id_of(bulk), Rush::ahead), Code::denied);
  });
}

TEST(Rush, PreemptsNoMoreThanItNeedsAtNoCostInRetries) {
  Studio::test({.processors = 3}, [](Studio& studio) {
    const Capability foreground = studio.submit(lasting(1min), {.foreground = true});
    const Capability bulk = studio.submit(lasting(1min), {.frames = "1-5"});
    studio.sleep(1s);
    const Capability shot = studio.submit(lasting(1s), {.frames = "1-2"});
    EXPECT_OK(studio.jobs().rush(id_of(shot), Rush::preempting));
    EXPECT_OK(studio.jobs().result(shot, studio.now() + 15s));
    EXPECT_EQ(studio.status_of(bulk), 0);
    EXPECT_EQ(studio.executions(bulk), 7);
    EXPECT_EQ(studio.history(bulk).at(3).ending().reason(), "it was pre-empted for job 3");
    EXPECT_EQ(studio.executions(foreground), 1);
  });
}

TEST(Rush, KeepsTheRoomThatItMakesUntilThereIsEnough) {
  Studio::test({.processors = 2, .slots = 64}, [](Studio& studio) {
    const uint32_t cores = must(studio.jobs().pool()).processors(0).cores();
    must(studio.jobs().submit({.arguments = {"sleep", "600000"}, .cores = 1}, {.frames = "1-1000"}));
    studio.sleep(1s);
    const Capability shot =
        must(studio.jobs().submit({.arguments = {"sleep", "5000"}, .cores = cores}, {.frames = "1-2"}));
    EXPECT_OK(studio.jobs().rush(id_of(shot), Rush::preempting));
    EXPECT_OK(studio.jobs().result(shot, studio.now() + 20s));
    EXPECT_EQ(studio.cluster.world().total("run_attempts_preempted_total"), 2 * cores);
  });
}

TEST(Rush, PreemptsTheTasksThatHoldWhatItLacks) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    EXPECT_OK(studio.jobs().set_limit("nuke", 1));
    EXPECT_OK(studio.jobs().tag("gpu", Names{"p1"}));
    const Capability licensed = studio.submit(lasting(1min), {.tags = {"gpu"}, .uses = {{"nuke", 1}}});
    const Capability plain = studio.submit(lasting(1min), {.frames = "1-3"});
    studio.sleep(1s);
    const Capability hopeless = studio.submit(lasting(1s), {.tags = {"arm"}, .uses = {{"nuke", 1}}});
    EXPECT_OK(studio.jobs().rush(id_of(hopeless), Rush::preempting));
    studio.sleep(15s);
    const Capability shot = studio.submit(lasting(1s), {.frames = "1-3", .uses = {{"nuke", 1}}});
    EXPECT_OK(studio.jobs().rush(id_of(shot), Rush::preempting));
    EXPECT_OK(studio.jobs().result(shot, studio.now() + 15s));
    EXPECT_EQ(studio.status_of(licensed), 0);
    EXPECT_EQ(studio.executions(licensed), 2);
    EXPECT_EQ(studio.executions(plain), 3);
  });
}

TEST(Redo, ChangesWhatTheJobReservesAndShowsWhereEachTaskRanAndWhyItFailed) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Command command = studio.command([](Execution& run) {
      return run.exit_after(run.frame * 1s, run.process.plan().memory() == 0 && run.frame == 1 ? 9 : 0);
    });
    command.time_limit = 2500ms;
    const Capability job = must(studio.jobs().submit(command, {.frames = "1-3"}));
    EXPECT_EQ(studio.status_of(job), 9);
    const std::vector<proto::TaskStatus> tasks = outcomes(studio, job);
    EXPECT_EQ(tasks.at(0).why(), "exit status 9");
    EXPECT_EQ(tasks.at(1).node(), "p0");
    EXPECT_THAT(tasks.at(2).why(), HasSubstr("time limit"));
    EXPECT_CODE(studio.jobs().retry(job, "", {.memory = UINT64_MAX}), Code::invalid);
    EXPECT_EQ(must(studio.jobs().retry(job, "", {.memory = 1 << 20, .time_limit = 5s})), 2);
    EXPECT_EQ(studio.status_of(job), 0);
  });
}

TEST(Redo, ReachesOtherUsersDependantsOnlyForAnAdministrator) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Jobs ann(studio.add_user("ann"));
    const Capability render = must(ann.submit({{"true"}}, {.frames = "1-3"}));
    const Capability hers = must(ann.submit({{"true"}}, {.frames = "1-3", .after_frames = {render}}));
    const Capability anothers = studio.submit(lasting(0s), {.after = {hers}});
    EXPECT_EQ(studio.status_of(anothers), 0);
    EXPECT_EQ(must(ann.retry(render, "2", {.succeeded = true, .dependants = true})), 1);
    EXPECT_EQ(studio.status_of(hers), 0);
    EXPECT_EQ(studio.history(hers).size(), 4);
    EXPECT_EQ(studio.executions(anothers), 1);
    EXPECT_EQ(must(studio.jobs().retry(render, "2", {.succeeded = true, .dependants = true})), 1);
    EXPECT_EQ(studio.status_of(anothers), 0);
    EXPECT_EQ(studio.executions(anothers), 2);
  });
}

TEST(Search, FindsOldJobsByNameUserAndState) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Jobs ann(studio.add_user("ann"));
    must(ann.submit({{"exit", "1"}}, {.name = "seq010_SH250_lighting"}));
    studio.submit(lasting(1h), {.name = "seq010_sh250_comp"});
    for (int more = 0; more < 1500; ++more) must(studio.jobs().submit({{"true"}}));
    const auto ids = [&](const std::function<void(proto::JobQuery&)>& ask, size_t limit = 10) {
      proto::JobQuery query;
      ask(query);
      std::vector<uint64_t> found;
      for (const proto::JobStatus& job : must(studio.jobs().list(limit, query, true)))
        found.push_back(job.id());
      return found;
    };
    studio.sleep(10s);
    EXPECT_THAT(ids([](auto& query) { query.set_name("sh250"); }), ElementsAre(2, 1));
    EXPECT_THAT(ids([](auto& query) { query.set_name("sh250"); }, 1), ElementsAre(2));
    EXPECT_THAT(ids([](auto& query) { query.add_states(proto::RUNNING); }), ElementsAre(2));
    EXPECT_THAT(ids([](auto& query) { query.add_states(proto::FAILED); }), ElementsAre(1));
    EXPECT_THAT(ids([&](auto& query) { query.set_account(must(studio.jobs().account_of("ann"))); }),
                ElementsAre(1));
  });
}

TEST(Services, StartElsewhereWithinThreeSecondsOfALossThoughThePoolIsFull) {
  for (const uint64_t seed : seeds(6)) {
    const auto body = [&](Studio& studio) {
      studio.submit(lasting(1h), {.frames = "1-100", .retries = 9});
      std::vector<std::string> nodes;
      const Capability service = studio.submit(
          [&](Execution& run) { return nodes.push_back(run.node), run.exit_after(1h); }, {.service = true});
      studio.sleep(20s + studio.random(2s));
      restart_leader(studio);
      studio.sleep(5s);
      ASSERT_EQ(nodes.size(), 1);
      seed % 2 == 0 ? studio.cluster.kill(nodes[0]) : studio.cluster.partition({nodes[0]});
      studio.sleep(3s);
      ASSERT_EQ(nodes.size(), 2);
      EXPECT_OK(studio.jobs().drain(nodes[1]));
      studio.sleep(12s);
      EXPECT_EQ(std::set(nodes.begin(), nodes.end()).size(), 3);
      EXPECT_OK(studio.jobs().kill(service));
      EXPECT_EQ(studio.executions(service), 3);
    };
    Studio::test(seed, {.processors = 3}, body, {.loss = 0.02});
  }
}

TEST(Services, StayWhereTheyAreWhenTheLeaderOfALargePoolChanges) {
  Studio::test({.processors = 300}, [](Studio& studio) {
    std::vector<Capability> services(40);
    for (Capability& service : services) service = studio.submit(lasting(1h), {.service = true});
    studio.sleep(1s);
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    studio.sleep(8s);
    for (const Capability& service : services) EXPECT_EQ(studio.executions(service), 1);
  });
}

TEST(Services, ThatKeepEndingAreStartedLessAndLessOftenAndAtLastFail) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability service = studio.submit(lasting(0s), {.service = true});
    studio.sleep(1min);
    EXPECT_EQ(studio.executions(service), 8);
    EXPECT_THAT(why(studio, service), HasSubstr("keeps ending"));
    studio.sleep(55min);
    EXPECT_EQ(must(studio.jobs().status(service)).state(), proto::FAILED);
  });
}

}  // namespace
}  // namespace wick::test
