// A file that an attempt moves onto an output ends up under exactly one of its two names.
#include <gmock/gmock.h>

#include "client/names/fences.h"
#include "directory/snapshot_testing.h"
#include "protocol/retry.h"

namespace wick::test {
namespace {

constexpr size_t kAttempts = 40;

// The outputs' commit races the fence, in the same group and in others, while leaders fail.
TEST(MovedFiles, EachHasOneNameOnceItsAttemptIsFenced) {
  size_t arrived = 0;
  size_t put_back = 0;
  for (const uint64_t seed : seeds(4)) {
    const auto race = [&](SimCluster& cluster, NameSpace& names) {
      Loop& loop = cluster.loop();
      const Capability queue = names.make("/queue");
      std::vector<Capability> folders = {queue};
      for (const char* path : {"/a", "/b", "/c"}) folders.push_back(names.make(path));
      const auto attempt = [&](size_t number) {
        const std::string name = std::to_string(number);
        const Target from{queue, {name}};
        const Target to{folders[number % folders.size()], {"out" + name}};
        Client job = cluster.client();
        job.login.fence = Fence{.processor = 9, .slot = static_cast<uint32_t>(number), .epoch = 1};
        const Entry input = must(names.lookup(from));
        const MoveId move{group_holding(queue), number + 1};
        const NameChange removal{
            name, Removal::not_directory, {.renamed = true, .way_back = WayBack{move.id}}};
        loop.sleep_for(Duration(loop.random_below(Duration(3s).count())));
        must(Names(job).change(queue, {&removal, 1}));
        Result<Entry> committed = fail(Code::outcome_unknown);
        Threads committing(loop);
        committing.spawn([&] {
          loop.sleep_for(Duration(loop.random_below(Duration(4ms).count())));
          committed = Names(job).link(to, input.capability, {.settles = {move}});
        });
        loop.sleep_for(Duration(loop.random_below(Duration(8ms).count())));
        const Fence next{.processor = 9, .slot = job.login.fence->slot, .epoch = 2};
        const auto raise = [&] {
          return raise_fences(job.session, cluster.keys().server_pass(), {&next, 1}, loop.now() + 5s);
        };
        must(retry({loop, 100ms}, raise, any_error));
        const bool is_back = names.lookup(from).has_value();
        committing.join();
        EXPECT_NE(is_back, names.lookup(to).has_value()) << "seed " << seed << ", attempt " << number;
        EXPECT_FALSE(is_back && committed);
        EXPECT_EQ(must(names.read(is_back ? from : to)), name);
        ++(is_back ? put_back : arrived);
        return Result<void>();
      };
      for (size_t number = 0; number < kAttempts; ++number)
        must(names.write({queue, {std::to_string(number)}}, std::to_string(number)));
      Threads faults(loop);
      faults.spawn([&] {
        for (const Capability& folder : {queue, folders[1], queue}) {
          loop.sleep_for(700ms);
          cluster.restart(cluster.leader(group_holding(folder)));
        }
      });
      must(parallel_for(loop, kAttempts, kAttempts, attempt));
      faults.join();
    };
    with_names(race, {}, seed);
  }
  EXPECT_GT(arrived, 0);
  EXPECT_GT(put_back, 0);
}

// The refused try to put it back is a transaction, which holds the move's record for a moment more.
TEST(MovedFiles, OneWhoseNameIsTakenInAnotherGroupDoesNotHoldUpTheFence) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability queue = names.make("/queue");
    must(names.write({queue, {"file"}}, "moved"));
    Client job = cluster.client();
    job.login.fence = Fence{.processor = 9, .slot = 0, .epoch = 1};
    const WayBack way = {.id = 1, .root = job.login.root, .folders = {{"queue", 0755}}};
    const NameChange removal{"file", Removal::not_directory, {.renamed = true, .way_back = way}};
    must(Names(job).change(queue, {&removal, 1}));
    Capability remade = queue;
    while (group_holding(remade) == group_holding(queue)) {
      must(names.unlink({job.login.root, {"queue"}}));
      remade = names.make("/queue");
    }
    must(names.write({remade, {"file"}}, "newer"));

    const Fence next{.processor = 9, .slot = 0, .epoch = 2};
    EXPECT_TRUE(
        raise_fences(job.session, cluster.keys().server_pass(), {&next, 1}, cluster.loop().now() + 30s));
    EXPECT_EQ(must(names.read({remade, {"file"}})), "newer");
  });
}

TEST(MovedFiles, ASnapshotHasOneAtItsOldNameUntilItHasANewOne) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Snapshots snapshots(names.client());
    const Capability shot = names.make("/shot");
    for (const char* name : {"a", "b", "stays"}) must(names.write({shot, {name}}, name));
    const Picture whole = must(picture_of(names, "/shot"));
    Client job = cluster.client();
    job.login.fence = Fence{.processor = 9, .slot = 0, .epoch = 1};
    std::vector<MoveId> moves;
    for (const char* name : {"a", "b"}) {
      const MoveId& move = moves.emplace_back(group_holding(shot), moves.size() + 1);
      const NameChange removal{name, Removal::not_directory, {.renamed = true, .way_back = WayBack{move.id}}};
      must(Names(job).change(shot, {&removal, 1}));
      must(snapshots.create({shot}, name));
    }
    must(snapshots.create({shot}, "again"));
    EXPECT_EQ(names.names_in({shot}), std::vector<std::string>{"stays"});
    must(NameSpace(job).write({shot, {"output"}}, "result", {.settles = moves}));
    must(snapshots.create({shot}, "done"));
    must(names.forget({shot}, true));
    must(snapshots.remove({shot}, "b"));
    cluster.loop().sleep_for(kTimeToReclaim);
    for (const char* name : {"a", "again"})
      EXPECT_EQ(must(picture_of(names, fmt::format("/shot/.snapshots/{}", name))), whole) << name;
    EXPECT_THAT(names.names_in(names.at("/shot/.snapshots/done")), testing::ElementsAre("output", "stays"));
    must(snapshots.roll_back({shot}, "again"));
    EXPECT_EQ(must(picture_of(names, "/shot")), whole);
  });
}

}  // namespace
}  // namespace wick::test
