// A stale attempt's changes must reach the directory and be refused there. Left to itself, a processor
// usually kills such an attempt first, so these tests keep its login and make the changes from outside it.
#include "client/names/fences.h"

#include <gmock/gmock.h>

#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "protocol/directory.wick.h"
#include "run/studio.h"
#include "wick/processes.h"

namespace wick::test {
namespace {

using proto::Ending;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kRefusals = "directory_changes_fenced_total";

// Two directories in different groups, with one frame.
class Shot {
 public:
  explicit Shot(Studio& studio)
      : studio_(studio), names(studio.cluster.client()), a(names.make("/a")), b(names.make("/b")) {
    EXPECT_NE(group_holding(a), group_holding(b));
    frame_ = must(names.write(names.at("/a/frame"), "good"));
  }

  Client client_with(const Login& login) const {
    Client client = studio_.cluster.client();
    client.login = login;
    return client;
  }

  template <typename Change>
  void expect_refused(std::string_view what, Change change) {
    const int64_t before = studio_.cluster.world().total(kRefusals);
    EXPECT_CODE(change(), Code::fenced) << what;
    EXPECT_GT(studio_.cluster.world().total(kRefusals), before) << what;
  }

  void expect_every_change_refused(const Login& stale) {
    NameSpace old(client_with(stale));
    const Target frame = old.at("/a/frame");
    expect_refused("a small save", [&] { return old.write(frame, "late"); });
    expect_refused("a large save", [&] { return old.write(frame, std::string(300'000, 'x')); });
    expect_refused("a rename", [&] { return old.rename(frame, old.at("/a/moved")); });
    expect_refused("a rename across groups", [&] { return old.rename(frame, old.at("/b/moved")); });
    expect_refused("a directory's move", [&] { return old.rename(old.at("/b"), old.at("/a/b")); });
    expect_refused("a link across groups", [&] { return old.link(old.at("/b/link"), frame_.capability); });
    expect_refused("a new directory", [&] { return old.mkdir(old.at("/c")); });
    expect_refused("a removal", [&] { return old.unlink(frame); });
    expect_refused("a directory's removal", [&] { return old.unlink(old.at("/b")); });
    expect_refused("a change of mode", [&] { return old.set_attributes(frame, {.mode = 0600}); });
    expect_refused("a reservation", [&] { return old.reserve(old.at("/a/new")); });
    expect_untouched();
  }

  void expect_untouched() {
    EXPECT_EQ(names.get("/a/frame").version, frame_.version);
    EXPECT_THAT(names.names_in(names.at("/")), ElementsAre("a", "b"));
    EXPECT_THAT(names.names_in(names.at("/a")), ElementsAre("frame"));
    EXPECT_THAT(names.names_in(names.at("/b")), IsEmpty());
  }

 private:
  Studio& studio_;
  Entry frame_;

 public:
  NameSpace names;
  Capability a;
  Capability b;
};

// Gives the login of an attempt that has just been reported as having ended in that way.
Login attempt_ended_by(Studio& studio, Ending::Cause cause) {
  std::optional<Login> login;
  std::string node;
  Command command = studio.command([&](Execution& run) {
    login = run.process.client().login;
    node = run.node;
    return run.exit_after(cause == Ending::EXITED ? 1s : 1h, 1);
  });
  if (cause == Ending::TIME_LIMIT) command.time_limit = 1s;
  const Capability job = must(studio.jobs().submit(command));
  EXPECT_TRUE(studio.cluster.eventually([&] { return login.has_value(); }));
  if (cause == Ending::LOST) studio.cluster.machine(node).pause();
  if (cause == Ending::KILLED) must(studio.jobs().kill(job));
  std::ignore = studio.jobs().result(job);
  EXPECT_EQ(studio.history(job).at(0).ending().cause(), cause);
  if (cause == Ending::LOST) studio.cluster.machine(node).resume();
  return login.value();
}

TEST(Fences, StandOnceAnyEndingButSuccessIsReported) {
  for (const Ending::Cause cause : {Ending::LOST, Ending::KILLED, Ending::TIME_LIMIT, Ending::EXITED}) {
    SCOPED_TRACE(Ending::Cause_Name(cause));
    Studio::test({.processors = 1}, [&](Studio& studio) {
      Shot shot(studio);
      shot.expect_every_change_refused(attempt_ended_by(studio, cause));
    });
  }
}

struct Spawned {
  Capability process;
  Login login;
};

Spawned spawn_with_an_output(Studio& studio) {
  std::optional<Login> login;
  Command command = studio.command([&](Execution& run) {
    login = run.process.client().login;
    return run.exit_after(1h);
  });
  command.outputs = {"/out"};
  const Capability process = must(Processes(studio.cluster.client()).spawn("p0", command));
  EXPECT_TRUE(studio.cluster.eventually([&] { return login.has_value(); }));
  return {process, login.value()};
}

TEST(Fences, StandForASpawnedProcessThatHasFailedAndNotForItsNeighbour) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Shot shot(studio);
    const Spawned neighbour = spawn_with_an_output(studio);
    const Spawned killed = spawn_with_an_output(studio);
    ASSERT_OK(Processes(studio.cluster.client()).kill(killed.process));
    const Spawned successor = spawn_with_an_output(studio);
    shot.expect_every_change_refused(killed.login);
    EXPECT_OK(NameSpace(shot.client_with(neighbour.login)).put("/b/one", "x"));
    EXPECT_OK(NameSpace(shot.client_with(successor.login)).put("/b/two", "x"));
  });
}

TEST(Fences, StandForTheSpawnedProcessesOfALostProcessorWheneverTheLeaderDies) {
  for (Duration delay = 5s; delay < 10s; delay += 700ms) {
    Studio::test({.processors = 1}, [&](Studio& studio) {
      Shot shot(studio);
      const std::vector lost = {spawn_with_an_output(studio), spawn_with_an_output(studio)};
      studio.cluster.partition({"p0"});
      studio.sleep(delay);
      studio.cluster.kill(studio.cluster.leader(kRunGroup));
      studio.sleep(15s);
      for (const Spawned& each : lost) shot.expect_every_change_refused(each.login);
      studio.cluster.world().heal();
      EXPECT_TRUE(studio.cluster.eventually([&] { return studio.running() == 0; }));
      EXPECT_CODE(Processes(studio.cluster.client()).wait(lost[0].process), Code::outcome_unknown);
      const Spawned later = spawn_with_an_output(studio);
      studio.sleep(5s);
      EXPECT_EQ(studio.running(), 1u);
      EXPECT_OK(NameSpace(shot.client_with(later.login)).put("/b/later", "x"));
    });
  }
}

TEST(Fences, StandBeforeTheRetryStartsAndLetItThrough) {
  Studio::test({.processors = 1, .slots = 1}, [](Studio& studio) {
    Shot shot(studio);
    Login first;
    const Body render = [&](Execution& run) {
      if (run.attempt == 1) first = run.process.client().login;
      if (run.attempt == 1) return 1;
      NameSpace old({run.process.client().session, first});
      shot.expect_refused("a save", [&] { return old.write(old.at("/a/frame"), "first"); });
      NameSpace names(run.process.client());
      return names.write(names.at("/a/frame"), "second") ? 0 : 1;
    };
    EXPECT_EQ(studio.status_of(studio.submit(render, {.retries = 1})), 0);
    EXPECT_EQ(must(shot.names.read(shot.names.at("/a/frame"))), "second");
  });
}

TEST(Fences, RefuseTheSaveThatAFrozenProcessorSendsOnWaking) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    Shot shot(studio);
    std::string frozen;
    std::optional<Result<Entry>> late;
    const Body render = [&](Execution& run) {
      if (run.attempt > 1) return 0;
      frozen = run.node;
      // As a mount's thread does, this one outlives the command.
      run.process.client().session.background().spawn([&, client = run.process.client()] {
        client.session.loop().sleep_for(1s);
        late = NameSpace(client).write(shot.names.at("/a/frame"), "late");
      });
      return run.exit_after(1h);
    };
    const Capability job = studio.submit(render, {.retries = 1});
    ASSERT_TRUE(studio.cluster.eventually([&] { return !frozen.empty(); }));
    studio.cluster.machine(frozen).pause();
    EXPECT_EQ(studio.status_of(job), 0);
    shot.expect_refused("the late save", [&] {
      studio.cluster.machine(frozen).resume();
      studio.cluster.eventually([&] { return late.has_value(); });
      return late.value();
    });
    shot.expect_untouched();
  });
}

TEST(Fences, OutlastLeadersPowerCutsAndSnapshots) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    Shot shot(studio);
    const Login stale = attempt_ended_by(studio, Ending::LOST);
    const std::string leader = cluster.leader(group_holding(shot.a));
    cluster.machine(leader).lose_power();
    shot.expect_every_change_refused(stale);
    cluster.start(leader);
    ASSERT_TRUE(cluster.wait_until_serving());

    for (const std::string& server : cluster.names(Role::server)) cluster.machine(server).lose_power();
    for (const std::string& server : cluster.names(Role::server)) cluster.start(server);
    ASSERT_TRUE(cluster.wait_until_serving());
    shot.expect_every_change_refused(stale);

    // Afterwards no member has a state that did not come by snapshot.
    for (const std::string& server : cluster.names(Role::server)) {
      const int64_t before = cluster.world().total("replica_snapshots_installed_total");
      cluster.kill(server);
      cluster.machine(server).wipe_disk();
      cluster.start(server);
      ASSERT_TRUE(cluster.wait_until_serving());
      EXPECT_GE(cluster.world().total("replica_snapshots_installed_total"), before + kFoundedGroups);
    }
    shot.expect_every_change_refused(stale);
  });
}

// While the fences are being raised, either the group that prepares or the one that decides has it first.
TEST(Fences, InEitherGroupAloneStopARenameBetweenThem) {
  Studio::test({}, [](Studio& studio) {
    Shot shot(studio);
    Login stale = studio.cluster.login();
    stale.fence = Fence{.processor = 9, .slot = 0, .epoch = 4};
    for (const Capability& directory : {shot.a, shot.b}) {
      proto::Fences fences;
      *fences.add_fences() = to_wire({.processor = 9, .slot = ++stale.fence->slot, .epoch = 5});
      const Client client = shot.client_with(stale);
      ASSERT_OK(proto::DirectoryStub(client.session.kernel())
                    .raise_fences(studio.cluster.keys().server_pass(), fences, {kNever, directory.port}));
      NameSpace old(client);
      shot.expect_refused("a rename", [&] { return old.rename(old.at("/a/frame"), old.at("/b/frame")); });
      shot.expect_untouched();
    }
  });
}

TEST(Fences, WaitUntilNoCacheCanStillBeSurprisedByAnEarlierChange) {
  Studio::test({}, [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    Shot shot(studio);
    bool cut_off = false;
    Instant last_missing;
    Threads threads(cluster.loop());
    threads.spawn([&] {
      cluster.on("w0", [&](Client& client) {
        for (NameCache& cache = client.session.name_cache();; client.session.loop().sleep_for(1ms)) {
          const auto found = cache.lookup(client, shot.b, "late");
          if (found && !found->value) last_missing = studio.now();
          if (cut_off && !found) return;
        }
      });
    });
    studio.sleep(3s);
    cluster.partition({"w0"});
    cut_off = true;
    threads.spawn([&] { must(shot.names.put("/b/late", "x")); });
    studio.sleep(20ms);
    const Instant committed = studio.now();
    const Fence fence{.processor = 9, .slot = 0, .epoch = 5};
    ASSERT_OK(raise_fences(cluster.client().session, cluster.keys().server_pass(), {&fence, 1}, kNever));
    const Instant raised = studio.now();
    threads.join();
    EXPECT_GT(last_missing, committed);
    EXPECT_LT(last_missing, raised);
  });
}

}  // namespace
}  // namespace wick::test
