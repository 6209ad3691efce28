// Jobs whose names are kept by a model of Linux, while those names change and machines fail. Nothing that was
// made from a stale name may leave a job, no job may fail, and a first run that is repeated must have shown
// nothing.
#include "client/leases/kept_names.h"

#include <fmt/format.h>

#include "client/leases/output_gate.h"
#include "directory/name_space.h"
#include "protocol/process.wick.h"
#include "run/studio.h"
#include "wick/processes.h"

namespace wick::test {
namespace {

enum class Bug : uint8_t { none, ignores_notices, ignores_late_answers };

// It answers from its copies whatever has become of the node, applies some answers late, and may be slow to
// give its names back.
class LinuxModel {
 public:
  LinuxModel(const Client& client, const Capability& folder, Duration slowest, Bug bug = Bug::none)
      : client_(client), folder_(folder), slowest_(slowest) {
    if (!kept_) return;
    if (bug == Bug::ignores_notices) client.session.leases().remove_cache(*kept_);
    returner_.spawn([this, bug] {
      kept_->wait_until_wanted_back();
      while (applying_ > 0 && bug != Bug::ignores_late_answers) loop_.sleep_for(1ms);
      loop_.sleep_for(delay());
      versions_.clear();
      kept_->note_returned();
    });
  }

  uint64_t version_of(const std::string& name) {
    if (const auto found = versions_.find(name); found != versions_.end()) return found->second;
    Result<Leased<std::optional<Entry>>> found;
    while (!(found = client_.session.name_cache().lookup(client_, folder_, name))) loop_.sleep_for(10ms);
    const Entry entry = found->value.value();
    if (kept_ && kept_->keep(folder_, entry)) {
      ++applying_;
      loop_.sleep_for(delay());
      versions_[name] = entry.version;
      --applying_;
    }
    return entry.version;
  }

 private:
  Duration delay() {
    const Duration longest = loop_.random_below(4) == 0 ? slowest_ : std::min<Duration>(slowest_, 1ms);
    return Duration(loop_.random_below(longest.count() + 1));
  }

  const Client& client_;
  Loop& loop_ = client_.session.loop();
  Capability folder_;
  Duration slowest_;
  std::shared_ptr<KeptNames> kept_ = client_.login.gate->kept_names();
  std::map<std::string, uint64_t> versions_;
  int applying_ = 0;
  Threads returner_{loop_};
};

Command keeping(Studio& studio, Body body) {
  Command command = studio.command(std::move(body));
  command.environment = {std::string(process::kKeepsNames) + "=1"};
  return command;
}

int64_t total(Studio& studio, const char* counter) { return studio.cluster.world().total(counter); }

struct Tally {
  int stale_reads = 0;
  int leaks = 0;
  int64_t second_runs = 0;
  int64_t checks = 0;
};

void cause_a_fault(Studio& studio) {
  SimCluster& cluster = studio.cluster;
  const std::string processor = "p" + std::to_string(cluster.loop().random_below(2));
  const std::string leader = cluster.leader(kFirstNameGroup);
  const uint64_t kind = cluster.loop().random_below(4);
  if (kind == 0) cluster.machine(processor).pause();
  if (kind == 1) cluster.partition({processor});
  if (kind == 2) cluster.kill(leader);
  studio.sleep(studio.random(1500ms));
  if (kind == 0) cluster.machine(processor).resume();
  cluster.world().heal();
  cluster.start(leader);
}

// Each job knows, as no real one could, whether it has read a stale name, and says so in all that it shows.
void run_jobs_among_faults(uint64_t seed, Bug bug, Tally& tally) {
  constexpr int kJobs = 40;
  constexpr int kNames = 6;
  const auto body = [&](Studio& studio) {
    NameSpace names(studio.cluster.client());
    const Capability inputs = names.make("/in");
    names.make("/out");
    std::map<std::string, uint64_t> acknowledged;
    const auto change = [&](int number) {
      const std::string name = std::to_string(number);
      if (const auto entry = names.symlink({inputs, {name}}, "x")) acknowledged[name] = entry->version;
    };
    for (int number = 0; number < kNames; ++number) change(number);

    std::array<int, kJobs> runs = {};
    std::string shown;
    const auto job = [&](int index, Execution& run) {
      const Client& client = run.process.client();
      Loop& loop = client.session.loop();
      const auto use = client.session.leases().expect_use();
      LinuxModel holder(client, inputs, 800ms, bug);
      const int this_run = ++runs.at(index);
      bool stale = false;
      for (int step = 0, steps = 5 + static_cast<int>(loop.random_below(100)); step < steps; ++step) {
        const std::string name = std::to_string(loop.random_below(1 + index % kNames));
        const uint64_t least = acknowledged.at(name);
        const bool is_stale = holder.version_of(name) < least;
        tally.stale_reads += is_stale ? 1 : 0;
        stale |= is_stale;
        const std::string word =
            fmt::format("{}-{}-{}-{}.", stale ? "stale" : "fresh", index, this_run, step);
        const uint64_t act = loop.random_below(60);
        if (act == 0) run.process.print(word);
        if (act == 1) std::ignore = NameSpace(client).put("/out/" + word, "x");
        if (act == 2 && NameSpace(client).reserve(names.at("/out/" + word))) shown += word;
        run.process.work_for(Duration(loop.random_below(Duration(20ms).count())));
      }
      return stale ? 1 : 0;
    };

    Threads trouble(studio.cluster.loop());
    bool is_over = false;
    trouble.spawn([&] {
      while (!is_over) {
        change(static_cast<int>(studio.cluster.loop().random_below(kNames)));
        studio.sleep(studio.random(600ms));
      }
    });
    trouble.spawn([&] {
      while (!is_over) {
        cause_a_fault(studio);
        studio.sleep(studio.random(1s));
      }
    });
    std::array<Capability, kJobs> jobs;
    for (int index = 0; index < kJobs; ++index)
      jobs.at(index) = must(studio.jobs().submit(keeping(studio, std::bind_front(job, index)), {}));
    for (const Capability& each : jobs) {
      const JobResult result = must(studio.jobs().wait(each, studio.now() + 10min));
      EXPECT_EQ(result.cause, proto::Ending::EXITED) << result.reason;
      EXPECT_EQ(studio.history(each).size(), 1);
      tally.leaks += result.status;
      shown += result.out;
    }
    is_over = true;
    trouble.join();

    for (const std::string& name : names.names_in(names.at("/out"))) shown += name;
    tally.leaks += shown.contains("stale") ? 1 : 0;
    for (int index = 0; index < kJobs; ++index) {
      EXPECT_LE(runs.at(index), 2);
      EXPECT_FALSE(runs.at(index) == 2 && shown.contains(fmt::format("-{}-1-", index))) << shown;
    }
    tally.second_runs += total(studio, "processes_run_again_total");
    tally.checks += total(studio, "kept_names_checks_total");
  };
  Studio::test(seed, {.processors = 2}, body, {.loss = 0.02});
}

TEST(KeptNames, NothingStaleLeavesAndNoJobFails) {
  Tally tally;
  const std::vector<uint64_t> all = seeds(10);
  for (const uint64_t seed : all) {
    run_jobs_among_faults(seed, Bug::none, tally);
    ASSERT_EQ(tally.leaks, 0) << "WICK_SEED=" << seed;
  }
  if (all.size() < 10) return;
  EXPECT_GT(tally.stale_reads, 0);
  EXPECT_GT(tally.second_runs, 0);
  EXPECT_GT(tally.checks, tally.second_runs);
}

TEST(KeptNames, ThatTestCatchesPlantedBugs) {
  for (const Bug bug : {Bug::ignores_notices, Bug::ignores_late_answers}) {
    Tally tally;
    for (uint64_t seed = 1; seed <= 10 && tally.leaks == 0; ++seed) run_jobs_among_faults(seed, bug, tally);
    EXPECT_GT(tally.leaks, 0);
  }
}

// One job, which reads /in/name until it is told to end, and then prints its last answer and its input.
class OneJob {
 public:
  OneJob(Studio& studio, Duration slowest, std::string input = {}) : studio_(studio) {
    change();
    Command command = keeping(studio, [this, slowest](Execution& run) {
      ++runs;
      const auto use = run.process.client().session.leases().expect_use();
      LinuxModel holder(run.process.client(), folder_, slowest);
      for (bool last = false; !last; ++reads_, run.process.work_for(1ms)) {
        last = is_over_;
        seen_ = holder.version_of("name");
      }
      run.process.print(std::to_string(seen_));
      for (std::string some; !(some = run.process.read_input()).empty();) run.process.print(some);
      return 0;
    });
    command.input = std::move(input);
    job = must(studio.jobs().submit(command, {}));
    EXPECT_TRUE(studio.cluster.eventually([this] { return reads_ > 2; }));
    EXPECT_EQ(total(studio, "kept_names_total"), 1);
  }

  void change() { version = std::to_string(must(names_.put("/in/name", "x")).version); }
  void tell_to_end() { is_over_ = true; }
  JobResult result() {
    tell_to_end();
    return must(studio_.jobs().wait(job, studio_.now() + 1min));
  }

  Capability job;
  std::string version;
  int runs = 0;

 private:
  Studio& studio_;
  NameSpace names_{studio_.cluster.client()};
  Capability folder_ = names_.make("/in");
  int reads_ = 0;
  uint64_t seen_ = 0;
  bool is_over_ = false;
};

void restart_servers(Studio& studio) {
  for (const std::string& server : studio.cluster.names(Role::server)) studio.cluster.restart(server);
}

void change_behind_a_paused_processor(Studio& studio, OneJob& one) {
  studio.cluster.machine("p0").pause();
  one.change();
  studio.cluster.machine("p0").resume();
}

TEST(KeptNames, AChangeThatIsAnnouncedInTimeCostsNoRun) {
  Studio::test_seeds({.processors = 1}, [](Studio& studio) {
    OneJob one(studio, 1ms);
    studio.sleep(2s);
    const Instant began = studio.now();
    one.change();
    EXPECT_LT(studio.now() - began, 50ms);
    EXPECT_EQ(one.result().out, one.version);
    EXPECT_EQ(one.runs, 1);
  });
}

TEST(KeptNames, NorDoesOneDuringACutOrAFailover) {
  for (const bool is_cut : {false, true}) {
    Studio::test_seeds({.processors = 1}, [&](Studio& studio) {
      OneJob one(studio, 1ms);
      if (is_cut) studio.cluster.partition({"p0"});
      if (!is_cut) restart_servers(studio);
      one.change();
      studio.cluster.world().heal();
      EXPECT_EQ(one.result().out, one.version);
      EXPECT_EQ(one.runs, 1);
    });
  }
}

TEST(KeptNames, NorDoesAPauseDuringWhichNothingChanges) {
  Studio::test_seeds({.processors = 1}, [](Studio& studio) {
    OneJob one(studio, 1ms);
    studio.cluster.machine("p0").pause();
    restart_servers(studio);
    studio.sleep(2s);
    studio.cluster.machine("p0").resume();
    EXPECT_EQ(one.result().out, one.version);
    EXPECT_EQ(one.runs, 1);
    EXPECT_EQ(total(studio, "kept_names_checks_total"), 1);
  });
}

TEST(KeptNames, ALongJobHasNoneToLose) {
  Studio::test_seeds({.processors = 1}, [](Studio& studio) {
    OneJob one(studio, 1ms);
    studio.sleep(KeptNames::kLongest + 100ms);
    change_behind_a_paused_processor(studio, one);
    EXPECT_EQ(one.result().out, one.version);
    EXPECT_EQ(one.runs, 1);
  });
}

TEST(KeptNames, ASecondRunIsTheSameAttemptAndHasTheSameInput) {
  Studio::test_seeds({.processors = 1}, [](Studio& studio) {
    OneJob one(studio, 1ms, " and input");
    change_behind_a_paused_processor(studio, one);
    EXPECT_EQ(one.result().out, one.version + " and input");
    EXPECT_EQ(one.runs, 2);
    EXPECT_EQ(studio.history(one.job).size(), 1);
    EXPECT_EQ(total(studio, "kept_names_total"), 1);
  });
}

// The holder gives its name back too late, and the process is spawned, so that the test can steer it.
void steer_a_stale_process(const std::function<void(Client&, const Capability&)>& before,
                           const std::function<void(Processes&, const Capability&)>& after) {
  Studio::test_seeds({.processors = 1}, [&](Studio& studio) {
    NameSpace names(studio.cluster.client());
    const Capability folder = names.make("/in");
    must(names.put("/in/name", "old"));
    std::shared_ptr<KeptNames> kept;
    Command command = keeping(studio, [&](Execution& run) {
      const Client& client = run.process.client();
      const Entry entry = *must(client.session.name_cache().lookup(client, folder, "name")).value;
      if (const auto own = client.login.gate->kept_names(); own && own->keep(folder, entry)) kept = own;
      run.process.print(entry.content);
      for (std::string some; !(some = run.process.read_input()).empty();) run.process.print(some);
      return 0;
    });
    command.input = " first";
    command.input_open = true;
    Processes processes(studio.cluster.client());
    const Capability process = must(processes.spawn("p0", command, {}));
    ASSERT_TRUE(studio.cluster.eventually([&] { return kept != nullptr; }));
    must(names.put("/in/name", "new"));
    Threads callers(studio.cluster.loop());
    callers.spawn([&] { before(studio.cluster.client(), process); });
    studio.sleep(1s);
    studio.cluster.on("p0", [&](Client&) { std::exchange(kept, nullptr)->note_returned(); });
    callers.join();
    studio.sleep(1s);
    after(processes, process);
  });
}

TEST(KeptNames, LaterInputWaitsForTheLastRun) {
  steer_a_stale_process(
      [](Client& client, const Capability& process) {
        proto::Input input;
        input.set_offset(6);
        input.set_data(" second");
        input.set_last(true);
        EXPECT_OK(
            proto::ProcessStub(client.session.kernel()).write_input(process, input, {client.deadline()}));
      },
      [](Processes& processes, const Capability& process) {
        EXPECT_EQ(must(processes.wait(process, kNever)).out, "new first second");
      });
}

TEST(KeptNames, AProcessThatIsKilledShowsNothingAndIsNotRunAgain) {
  steer_a_stale_process(
      [](Client& client, const Capability& process) { EXPECT_OK(Processes(client).kill(process)); },
      [](Processes& processes, const Capability& process) {
        const JobResult result = must(processes.wait(process, kNever));
        EXPECT_EQ(result.cause, proto::Ending::KILLED);
        EXPECT_EQ(result.out, "");
      });
}

}  // namespace
}  // namespace wick::test
