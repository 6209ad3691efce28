// A job's output: exact or visibly cut, live or afterwards, and gone with the job.
#include <gmock/gmock.h>

#include "client/connect/admin.h"
#include "directory/users.h"
#include "protocol/process_objects.h"
#include "protocol/run.wick.h"
#include "run/studio.h"
#include "wick/files.h"
#include "wick/quotas.h"

namespace wick::test {
namespace {

std::string binary(size_t size) {
  std::string bytes(size, '\0');
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(i * i / 251);
  return bytes;
}

Body printing(size_t size) {
  return [size](Execution& run) {
    run.process.print(binary(size));
    run.process.print("warning", process::Stream::err);
    return 0;
  };
}

TEST(Logs, AreExactAtEverySizeUpToTheLimit) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    for (const size_t size : {size_t{0}, kInlineLog, kInlineLog + 1, size_t{3} << 20}) {
      const JobResult result = must(studio.jobs().wait(studio.submit(printing(size))));
      EXPECT_TRUE(result.out == binary(size)) << size;
      EXPECT_EQ(result.err, "warning");
    }
  });
}

TEST(Logs, OfAJobThatKeepsPrintingEndAtWhatItHasSoFar) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit([](Execution& run) {
      for (int line = 0; line < 2000; ++line, run.process.work_for(5ms)) run.process.print("line\n");
      return 0;
    });
    studio.sleep(1s);
    studio.cluster.world().network().delay = 10ms;
    EXPECT_OK(studio.jobs().logs(job, [](const auto&...) { return Result<void>(); }));
    EXPECT_EQ(studio.running(), 1);
  });
}

TEST(Logs, AreVisiblyCutBeyondIt) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const JobResult result = must(studio.jobs().wait(studio.submit(printing(kLogLimit + 5000))));
    EXPECT_EQ(result.status, 0);
    EXPECT_TRUE(result.out.starts_with(binary(kLogLimit)));
    EXPECT_THAT(result.out.substr(kLogLimit), testing::HasSubstr("cut"));
  });
}

TEST(Logs, FollowingShowsEachAttemptLiveAndOnce) {
  for (const uint64_t seed : seeds(3)) {
    Studio::test(seed, {.processors = 2}, [](Studio& studio) {
      studio.cluster.world().network().loss = 0.02;
      const Body talk = [](Execution& run) {
        run.process.print("begin");
        run.process.work_for(run.frame % 10 == 0 ? 3s : 1ms);
        run.process.print(binary(static_cast<size_t>(run.frame) * 200));
        return run.frame % 7 == 0 && run.attempt == 1 ? 1 : 0;
      };
      const Capability job = studio.submit(talk, {.frames = "1-100", .retries = 1});
      std::map<std::pair<uint32_t, uint32_t>, std::string> shown;
      size_t live = 0;
      const OutputSink sink = [&](const proto::Attempt& attempt, Stream,
                                  std::string_view bytes) -> Result<void> {
        shown[{attempt.task() + 1, attempt.number()}] += bytes;
        live += bytes == "begin" && attempt.frames().ends_with('0') ? 1 : 0;
        return {};
      };
      EXPECT_EQ(must(studio.jobs().follow(job, sink)).status, 0);
      EXPECT_EQ(shown.size(), 114);
      EXPECT_EQ(live, 11);
      for (const auto& [attempt, text] : shown)
        EXPECT_TRUE(text == "begin" + binary(size_t{attempt.first} * 200));

      std::string last_attempts;
      for (size_t frame = 1; frame <= 100; ++frame) last_attempts += "begin" + binary(frame * 200);
      EXPECT_TRUE(must(studio.jobs().wait(job)).out == last_attempts);

      const auto followed = std::exchange(shown, {});
      EXPECT_OK(studio.jobs().logs(job, sink));
      EXPECT_TRUE(shown == followed);
    });
  }
}

std::string logs_of(Studio& studio, const Capability& job, Stream wanted) {
  std::string text;
  must(studio.jobs().logs(job, [&](const proto::Attempt&, Stream stream, std::string_view bytes) {
    if (stream == wanted) text += bytes;
    return Result<void>();
  }));
  return text;
}

TEST(Logs, KeepAllButTheLastTwoSecondsWhenTheProcessorDiesWithTheLeader) {
  for (const uint64_t seed : seeds(12)) {
    const auto body = [&](Studio& studio) {
      // Some seeds print so much that every piece is a file.
      const size_t padding = seed % 2 == 0 ? 10 : 5000;
      std::string printed;
      std::map<Instant, size_t> sizes;
      const Capability job = studio.submit([&](Execution& run) -> int {
        run.process.print("starting\n", process::Stream::err);
        for (int line = 0;; ++line) {
          const std::string text = std::to_string(line) + std::string(padding, '.') + '\n';
          run.process.print(text);
          sizes[studio.now()] = (printed += text).size();
          run.process.work_for(50ms);
        }
      });
      studio.sleep(2200ms + studio.random(studio.random(2min) + 1s));
      const size_t due = std::prev(sizes.upper_bound(studio.now() - 2s))->second;
      studio.cluster.kill("p0");
      studio.cluster.restart(studio.cluster.leader(kRunGroup));
      EXPECT_GE(logs_of(studio, job, Stream::out).size(), due);
      EXPECT_CODE(studio.jobs().result(job), Code::outcome_unknown);
      studio.sleep(2min);  // Past the grace of a provisional file.
      const std::string kept = logs_of(studio, job, Stream::out);
      EXPECT_GE(kept.size(), due);
      EXPECT_TRUE(printed.starts_with(kept));
      EXPECT_EQ(logs_of(studio, job, Stream::err), "starting\n");
    };
    Studio::test(seed, {.processors = 1}, body, {.loss = 0.02});
  }
}

TEST(Logs, OfManyPrintingProcessorsShareAFewCommitsAndLeaveNoPiecesBehind) {
  Studio::test({.processors = 100, .slots = 4}, [](Studio& studio) {
    const auto printing = [](Execution& run) {
      for (int line = 0; line < 200; ++line) {
        run.process.print("a line of progress\n");
        run.process.work_for(100ms);
      }
      return 0;
    };
    const Capability job = studio.submit(printing, {.frames = "1-400"});
    studio.sleep(5s);
    const int64_t before = studio.cluster.world().total("run_commands_total");
    studio.sleep(10s);
    EXPECT_LE(studio.cluster.world().total("run_commands_total") - before, 300);
    EXPECT_EQ(studio.status_of(job), 0);
    studio.sleep(5s);
    proto::LogPieceQuery query;
    query.set_epoch(studio.history(job).back().epoch());
    proto::RunStub stub(studio.cluster.client().session.kernel());
    EXPECT_EQ(must(stub.list_log_pieces(job, query, {studio.now() + 5s})).pieces_size(), 0);
  });
}

TEST(Logs, GoWhenTheJobIsForgotten) {
  Studio::test({.processors = 1, .settings = {.job_memory = 10s}}, [](Studio& studio) {
    const Capability job = studio.submit(printing(100'000));
    EXPECT_EQ(studio.status_of(job), 0);
    const Capability log = must(Capability::from_wire(studio.history(job).at(0).ending().out().file()));
    EXPECT_EQ(log.rights, kRead);
    studio.sleep(8s);
    EXPECT_OK(Files(studio.cluster.client()).open(log));
    studio.sleep(5s);
    EXPECT_CODE(studio.jobs().status(job), Code::not_found);
    EXPECT_FALSE(Files(studio.cluster.client()).open(log));
    EXPECT_TRUE(must(studio.jobs().list(10)).empty());
  });
}

TEST(Logs, OutlastTheGraceOfAProvisionalFile) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(printing(100'000));
    EXPECT_EQ(studio.status_of(job), 0);
    studio.sleep(3min);
    EXPECT_TRUE(must(studio.jobs().wait(job)).out == binary(100'000));
  });
}

TEST(Logs, ThatCannotBeSavedFailTheTask) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Client user = studio.cluster.client();
    Admin admin = must(Admin::of(user));
    user.login.file_pass = must(admin.add_account("gone", {ObjectKind::file_pass})).at(0);
    ASSERT_OK(admin.remove_account("gone"));
    const JobResult result =
        must(studio.jobs().wait(must(Jobs(user).submit(studio.command(printing(50'000))))));
    EXPECT_EQ(result.cause, proto::Ending::NOT_SAVED);
    EXPECT_EQ(result.status, 125);
  });
}

TEST(Logs, AreRefusedOnceTheyAreFarOverTheQuotaByThemselves) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    User user(studio.cluster, "ann");
    must(Quotas(studio.cluster.client()).set_quota({user.home}, 1 << 20, std::nullopt));
    Jobs jobs(user.client);
    const auto run = [&](const Body& body) {
      const Capability job = must(jobs.submit(studio.command(body)));
      must(jobs.result(job));
      studio.sleep(3s);
      return job;
    };
    std::vector<Capability> kept;
    for (int job = 0; job < 5; ++job)
      EXPECT_EQ(studio.status_of(kept.emplace_back(run(printing(15 << 20)))), 0);
    const auto space = [&] { return must(Quotas(user.client).space({user.home})).totals->loose_bytes; };
    const uint64_t before = space();

    const Body slow = [](Execution& each) {
      for (int piece = 0; piece < 5; ++piece, each.process.work_for(2s)) each.process.print(binary(100'000));
      return 0;
    };
    const JobResult refused = must(jobs.wait(run(slow)));
    EXPECT_EQ(refused.cause, proto::Ending::NOT_SAVED);
    EXPECT_THAT(refused.out, testing::EndsWith(binary(100'000).substr(100'000 - kInlineLog)));
    EXPECT_EQ(space(), before);
    EXPECT_EQ(studio.status_of(run(printing(kInlineLog))), 0);

    must(object::destroy(user.session->kernel(), kept.front(), user.client.deadline()));
    EXPECT_TRUE(studio.cluster.eventually([&] { return space() < before; }));
    studio.sleep(3s);
    EXPECT_EQ(studio.status_of(run(slow)), 0);
  });
}

// Follows a command that prints `pieces` of 1 MiB, and dawdles once it is past the log's limit.
std::pair<JobResult, std::string> follow_whole(Studio& studio, int pieces, Duration dawdle) {
  int printed = 0;
  Command command = studio.command([&](Execution& run) {
    for (; printed < pieces; ++printed) run.process.print(std::string(1 << 20, static_cast<char>(printed)));
    return 0;
  });
  command.whole_output = true;
  std::string out;
  const OutputSink sink = [&](const proto::Attempt&, Stream, std::string_view bytes) -> Result<void> {
    out += bytes;
    EXPECT_LE(printed, std::max(kLogLimit, out.size()) / (1 << 20) + 4);
    if (out.size() > kLogLimit) studio.sleep(dawdle);
    return {};
  };
  const JobResult result =
      must(studio.jobs().follow(must(studio.jobs().submit(command)), sink, kNever, nullptr, true));
  return {result, out};
}

TEST(Logs, DoNotLimitWhatAReaderOfTheWholeOutputGets) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    studio.cluster.world().network().loss = 0.02;
    for (const int pieces : {16, 17, 30}) {
      const auto [result, out] = follow_whole(studio, pieces, 20s);
      EXPECT_EQ(result.status, 0);
      ASSERT_EQ(out.size(), pieces << 20);
      for (int piece = 0; piece < pieces; ++piece) EXPECT_EQ(out[piece << 20], piece);
    }
  });
}

TEST(Logs, AReaderOfTheWholeWhoStallsHoldsNobodyUpAndIsToldOfTheLoss) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    EXPECT_EQ(follow_whole(studio, 30, 2min).first.status, 125);
    EXPECT_EQ(must(studio.jobs().list(1)).at(0).state(), proto::SUCCEEDED);
  });
}

}  // namespace
}  // namespace wick::test
