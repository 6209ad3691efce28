// What runs, when and where, with nothing going wrong but the commands themselves.
#include <gmock/gmock.h>

#include "client/connect/admin.h"
#include "run/studio.h"
#include "wick/names.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Queue, EachChunkRunsOnceWithItsFramesFilledIn) {
  Studio::test({.processors = 3}, [](Studio& studio) {
    std::multiset<std::string> seen;
    Command command = studio.command([&](Execution& run) {
      seen.insert(run.process.plan().arguments(1) + " " + run.process.variable("WICK_FRAME_END"));
      return 0;
    });
    command.arguments.emplace_back("{frame:03}");
    EXPECT_EQ(studio.status_of(must(studio.jobs().submit(command, {.frames = "1-5,9-13x4", .chunk = 2}))), 0);
    EXPECT_THAT(seen, ElementsAre("001 2", "003 4", "005 5", "009 9", "013 13"));
  });
}

TEST(Queue, HigherPriorityGoesFirstAndCanBeChanged) {
  Studio::test({.processors = 1, .slots = 1}, [](Studio& studio) {
    studio.submit(lasting(1s));
    std::string order;
    std::vector<Capability> jobs;
    for (const auto& [name, priority] : {std::pair('a', 0), {'b', 5}, {'c', 0}, {'d', -1}}) {
      jobs.push_back(studio.submit(
          [&, name](Execution&) {
            order += name;
            return 0;
          },
          {.priority = priority}));
    }
    EXPECT_OK(studio.jobs().set_priority(jobs[3], 9));
    EXPECT_EQ(must(studio.jobs().status(jobs[0])).why(), "waiting for a free slot");
    for (const Capability& job : jobs) EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(order, "dbac");
  });
}

TEST(Queue, UsersShareThePoolEquallyWhateverTheirPriorities) {
  Studio::test({.processors = 4}, [](Studio& studio) {
    const Capability first = studio.submit(lasting(1s), {.frames = "1-1000", .priority = 100});
    Jobs other(studio.add_user("other"));
    const Capability second = must(other.submit(studio.command(lasting(3s)), {.frames = "1-1000"}));
    studio.sleep(5500ms);
    EXPECT_EQ(must(other.status(first)).counts(proto::RUNNING), 4);
    EXPECT_EQ(must(other.status(second)).counts(proto::RUNNING), 4);
    EXPECT_EQ(must(other.list(10)).size(), 1);
    EXPECT_CODE(other.find(sequence_of(first.object)), Code::not_found);
    EXPECT_EQ(must(studio.jobs().list(10, true, true)).size(), 2);
  });
}

TEST(Queue, ReservedCoresAreNotSharedAndALargeTaskIsNotStarved) {
  Studio::test({.processors = 1, .slots = 4}, [](Studio& studio) {
    const uint32_t cores = must(studio.jobs().pool()).processors(0).cores();
    uint32_t in_use = 0;
    const auto needing = [&](uint32_t needed) {
      Command command = studio.command([&, needed](Execution& run) {
        EXPECT_LE(in_use += needed, cores);
        run.process.work_for(1s + run.frame * 10ms);
        in_use -= needed;
        return 0;
      });
      command.cores = needed;
      return command;
    };
    const Capability small = must(studio.jobs().submit(needing(1), {.frames = "1-100"}));
    EXPECT_EQ(studio.status_of(must(studio.jobs().submit(needing(cores), {.priority = 1}))), 0);
    EXPECT_GT(must(studio.jobs().status(small)).counts(proto::WAITING), 80);
    EXPECT_CODE(studio.jobs().submit(needing(cores + 1)), Code::invalid);
  });
}

TEST(Queue, AChildWaitsForItsParentOrShowsWhyItCannotRun) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    int status = 3;
    const Capability parent = studio.submit([&](Execution& run) { return run.exit_after(1s, status); });
    const Capability child = studio.submit(lasting(0s), {.after = {parent}});
    const Capability grandchild = studio.submit(lasting(0s), {.after = {child}});
    EXPECT_EQ(must(studio.jobs().status(child)).why(), "waiting for job 1");
    EXPECT_EQ(studio.status_of(grandchild), 125);
    EXPECT_THAT(must(studio.jobs().wait(child)).reason, HasSubstr("job 1, which it depends on"));
    EXPECT_EQ(studio.executions(child), 0);

    status = 0;
    EXPECT_EQ(must(studio.jobs().retry(parent)), 1);
    EXPECT_EQ(studio.status_of(grandchild), 0);
    EXPECT_EQ(studio.executions(child), 1);
  });
}

TEST(Queue, FramesWaitOnlyForTheSameFramesOfTheParent) {
  Studio::test({.processors = 4}, [](Studio& studio) {
    const auto slow_or_failing = [](Execution& run) {
      run.process.work_for(run.frame == 3 ? 10s : 1s);
      return run.frame == 5 ? 1 : 0;
    };
    const Capability parent = studio.submit(slow_or_failing, {.frames = "1-6", .chunk = 2});
    std::vector<int> frames;
    const Capability child = studio.submit(
        [&](Execution& run) {
          frames.push_back(run.frame);
          return 0;
        },
        {.frames = "2-7", .after_frames = {parent}});
    studio.sleep(5s);
    EXPECT_THAT(frames, ElementsAre(7, 2));
    EXPECT_EQ(studio.status_of(child), 125);
    EXPECT_THAT(frames, testing::UnorderedElementsAre(7, 2, 3, 4));
  });
}

TEST(Queue, RetriesAreCappedAndFailedFramesCanBeRetriedOrSkipped) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    std::set<int> broken = {2, 3};
    const Capability job = studio.submit([&](Execution& run) { return broken.contains(run.frame) ? 7 : 0; },
                                         {.frames = "1-4", .retries = 2});
    const JobResult failed = must(studio.jobs().wait(job));
    EXPECT_EQ(failed.status, 7);
    EXPECT_EQ(failed.reason, "2 of 4 tasks failed; frame 2: exit status 7");
    EXPECT_EQ(studio.executions(job), 8);

    broken.erase(2);
    EXPECT_EQ(must(studio.jobs().skip(job, "3")), 1);
    EXPECT_EQ(must(studio.jobs().retry(job)), 1);
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.executions(job), 9);
  });
}

TEST(Queue, PausingStartsNothingMoreAndKillingEndsEverything) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(1s), {.frames = "1-100000", .retries = 3});
    EXPECT_OK(studio.jobs().pause(job));
    studio.sleep(5s);
    EXPECT_EQ(must(studio.jobs().status(job)).why(), "paused");
    EXPECT_EQ(studio.executions(job), 2);
    EXPECT_OK(studio.jobs().resume(job));
    studio.sleep(500ms);
    EXPECT_OK(studio.jobs().kill(job));
    EXPECT_EQ(must(studio.jobs().status(job)).counts(proto::KILLED), 99'998);
    EXPECT_EQ(studio.status_of(job), 137);
    EXPECT_EQ(studio.running(), 0);
    EXPECT_EQ(studio.executions(job), 4);
  });
}

TEST(Queue, ADrainedProcessorFinishesItsWorkAndGetsNoMore) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability running = studio.submit(lasting(1s));
    EXPECT_OK(studio.jobs().drain("p0"));
    const Capability waiting = studio.submit(lasting(0s));
    EXPECT_EQ(studio.status_of(running), 0);
    EXPECT_EQ(must(studio.jobs().status(waiting)).why(), "no processor is taking work");
    EXPECT_CODE(studio.jobs().wait(waiting, studio.now() + 1s), Code::timeout);
    EXPECT_OK(studio.jobs().drain("p0", false));
    EXPECT_EQ(studio.status_of(waiting), 0);
    EXPECT_CODE(studio.jobs().drain("p9"), Code::not_found);
  });
}

TEST(Queue, SimilarJobsReturnToAWarmProcessorUnlessAnotherIsIdler) {
  Studio::test({.processors = 8}, [](Studio& studio) {
    const Command command = studio.command(lasting(1s));
    std::set<std::string> nodes;
    for (int i = 0; i < 5; ++i)
      nodes.insert(must(studio.jobs().wait(must(studio.jobs().submit(command)))).node);
    EXPECT_EQ(nodes.size(), 1);
    EXPECT_OK(studio.jobs().submit(command, {.frames = "1-8"}));
    const proto::PoolStatus pool = must(studio.jobs().pool());
    for (const proto::ProcessorStatus& processor : pool.processors()) EXPECT_EQ(processor.running(), 1);
  });
}

TEST(Queue, AJobGoesWhereOneHasJustEndedHoweverManyHaveStartedSince) {
  Studio::test({.processors = 48, .slots = 1}, [](Studio& studio) {
    int started = 0;
    const Command command =
        studio.command([&](Execution& run) { return run.exit_after(++started % 41 == 1 ? 5s : 1h); });
    const Capability first = must(studio.jobs().submit(command));
    studio.sleep(1s);
    EXPECT_OK(studio.jobs().submit(command, {.frames = "1-40"}));
    const std::string node = must(studio.jobs().wait(first)).node;
    EXPECT_EQ(must(studio.jobs().wait(must(studio.jobs().submit(command)))).node, node);
  });
}

TEST(Queue, WorkSpreadsOverMachinesBeforeItSharesOne) {
  Studio::test({.processors = 12, .processors_per_machine = 4}, [](Studio& studio) {
    const auto running_on_each = [&] {
      std::array<uint32_t, 3> running{};
      const proto::PoolStatus pool = must(studio.jobs().pool());
      for (const auto& processor : pool.processors())
        running.at(std::stoi(processor.name().substr(1)) / 4) += processor.running();
      return running;
    };
    const Command command = studio.command(lasting(10s));
    EXPECT_OK(studio.jobs().wait(must(studio.jobs().submit(command, {.frames = "1-12"}))));
    // Every processor is now warm, and that must not crowd one machine.
    for (uint32_t each = 1; each <= 5; ++each) {
      EXPECT_OK(studio.jobs().submit(command, {.frames = "1-3"}));
      EXPECT_EQ(running_on_each(), (std::array{each, each, each}));
    }
  });
}

TEST(Queue, AJobIsAnObjectWithRights) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Kernel& kernel = studio.cluster.client().session.kernel();
    const Capability job = studio.submit(lasting(1h));
    const Capability reader = *job.restricted(kRead);
    EXPECT_EQ(must(object::info(kernel, reader, kNever)).kind(), "job");
    EXPECT_CODE(studio.jobs().kill(reader), Code::denied);
    Capability forged = reader;
    forged.rights = kAllRights;
    EXPECT_CODE(studio.jobs().kill(forged), Code::bad_capability);
    EXPECT_CODE(studio.jobs().submit({{"x"}}, {.after = {forged}}), Code::bad_capability);
    studio.sleep(1s);
    EXPECT_EQ(must(studio.jobs().processes(reader)).at(0).rights, kRead);

    const Capability renewed = must(object::revoke(kernel, job, kNever));
    EXPECT_CODE(studio.jobs().status(reader), Code::bad_capability);
    EXPECT_OK(object::destroy(kernel, renewed, kNever));
    EXPECT_EQ(studio.running(), 0);
    EXPECT_CODE(studio.jobs().status(renewed), Code::not_found);
  });
}

TEST(Queue, ARemovedUsersJobsAreKilled) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Jobs theirs(studio.add_user("leaver"));
    const Capability job = must(theirs.submit(studio.command(lasting(1h)), {.frames = "1-10"}));
    EXPECT_OK(must(Admin::of(studio.cluster.client())).remove_account("leaver"));
    EXPECT_EQ(must(studio.jobs().wait(job, studio.now() + 3s)).reason, "its owner's login was revoked");
    EXPECT_EQ(studio.running(), 0);
    EXPECT_FALSE(theirs.submit({{"x"}}));
    EXPECT_FALSE(theirs.retry(job));
  });
}

TEST(Queue, BadSubmissionsAreRefused) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Jobs jobs = studio.jobs();
    EXPECT_CODE(jobs.submit({}), Code::invalid);
    EXPECT_CODE(jobs.submit({{std::string("a\0b", 3)}}), Code::invalid);
    EXPECT_CODE(jobs.submit({{"x"}, {"NO_VALUE"}}), Code::invalid);
    EXPECT_CODE(jobs.submit({{std::string(2 << 20, 'x')}}), Code::too_large);
    EXPECT_CODE(jobs.submit({.arguments = {"x"}, .network = true}), Code::denied);
    EXPECT_CODE(jobs.submit({{"x"}}, {.frames = "1:2"}), Code::invalid);
    EXPECT_CODE(jobs.submit({{"x"}}, {.retries = 101}), Code::invalid);
    EXPECT_CODE(jobs.submit({{"x"}}, {.after = {studio.cluster.login().root}}), Code::invalid);
    EXPECT_TRUE(must(jobs.list(10)).empty());
  });
}

TEST(Queue, AMissingDirectoryIsRefusedUnlessItMayYetBeMade) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Names names(studio.cluster.client());
    must(names.symlink(must(names.target("/link")), "anywhere"));
    must(names.link(must(names.target("/file")),
                    must(Files(studio.cluster.client()).create(Bytes("x"))).capability));
    const auto submit = [&](const char* cwd, const JobOptions& options = {}) {
      return studio.jobs().submit({.arguments = {"true"}, .cwd = cwd}, options);
    };
    EXPECT_CODE(submit("/missing"), Code::not_found);
    EXPECT_CODE(submit("/file"), Code::not_directory);
    EXPECT_TRUE(must(studio.jobs().list(1)).empty());
    EXPECT_OK(submit("/link/below"));
    EXPECT_OK(submit("/missing", {.after = {must(submit("/missing", {.paused = true}))}}));
  });
}

}  // namespace
}  // namespace wick::test
