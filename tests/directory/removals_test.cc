// An entry in history belongs to the removal that made it, and forgetting ends only what was there to forget.
#include <gmock/gmock.h>

#include "directory/name_space.h"
#include "protocol/directory.wick.h"
#include "servers/directory/records.pb.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Leaves an entry for the directory in the history of `from`, and a file in it at `to`.
void remove_restore_and_move(NameSpace& names, const std::string& from, const std::string& to) {
  names.make(from);
  must(names.unlink(names.at(from)));
  must(names.restore(names.at(from)));
  must(names.rename(names.at(from), names.at(to)));
  must(names.write(names.at(to + "/f"), "work"));
}

TEST(Removals, ForgettingAnOldNameSparesTheDirectoryUnderItsLaterOne) {
  for (const std::string later : {"/show/shot", "/scratch/final"}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      names.make("/show");
      remove_restore_and_move(names, "/scratch/draft", later);
      must(names.remove_tree(names.at(later)));
      must(names.forget(names.at("/scratch/draft")));
      cluster.loop().sleep_for(5min);
      EXPECT_OK(names.restore_tree(names.at(later)));
      EXPECT_EQ(names.read(names.at(later + "/f")).value_or(""), "work");
    });
  }
}

TEST(Removals, ForgettingTheLastNameEndsTheDirectoryUnderAllOfThem) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    remove_restore_and_move(names, "/scratch/draft", "/scratch/final");
    const Capability file = names.get("/scratch/final/f").capability;
    must(names.remove_tree(names.at("/scratch/final")));
    must(names.forget(names.at("/scratch/final")));
    EXPECT_FALSE(names.restore(names.at("/scratch/draft")));
    cluster.loop().sleep_for(10min);
    EXPECT_CODE(names.info(file), Code::not_found);
  });
}

TEST(Removals, ATreeComesBackWithItsLastNames) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/show/z");
    remove_restore_and_move(names, "/show/draft", "/show/final");
    remove_restore_and_move(names, "/show/a/shot", "/show/z/shot");
    remove_restore_and_move(names, "/scratch/take", "/show/take");
    must(names.remove_tree(names.at("/show")));
    EXPECT_EQ(must(names.restore_tree(names.at("/scratch"))), 0);
    EXPECT_OK(names.restore_tree(names.at("/show")));
    EXPECT_THAT(names.names_in(names.at("/show")), ElementsAre("a", "final", "take", "z"));
    EXPECT_THAT(names.names_in(names.at("/show/a")), IsEmpty());
    EXPECT_OK(names.read(names.at("/show/z/shot/f")));
  });
}

TEST(Removals, ADirectoryThatAColleagueMovedComesBackWhereItWent) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability shared = names.restricted(names.make("/show"), kRead | kWrite);
    for (const char* path : {"/show/shot", "/show/done"}) names.make(path);
    must(names.rename({shared, {"shot"}}, {shared, {"done", "shot"}}));
    must(names.remove_tree(names.at("/show")));
    EXPECT_OK(names.restore_tree(names.at("/show")));
    EXPECT_THAT(names.names_in(names.at("/show")), ElementsAre("done"));
    EXPECT_THAT(names.names_in(names.at("/show/done")), ElementsAre("shot"));
  });
}

// With the command that 0.1.0 wrote, which does not say which entry goes with the directory.
void remove_in_format_2(SimCluster& cluster, const Capability& parent, const Entry& home) {
  stored::DirectoryCommand command;
  command.set_format(2);
  stored::Step& retire = *command.mutable_perform()->add_steps();
  retire.set_object(home.capability.object);
  retire.set_retire(false);
  stored::Step& remove = *command.mutable_perform()->add_steps();
  remove.set_object(parent.object);
  remove.set_name(home.name);
  remove.set_planned(home.version);
  remove.mutable_remove();
  const std::string leader = cluster.leader(group_holding(parent));
  cluster.on(leader, [&](Client&) {
    Group& group = cluster.server(leader)->context().replicas.group(group_holding(parent));
    must(group.commit(MachineId::directory, command.SerializeAsString(), {}));
  });
}

TEST(Removals, TheLastOneIsFoundInWhatTheFirstReleaseStored) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability parent = names.make("/a/b/c");
    remove_in_format_2(cluster, parent, must(names.mkdir({parent, {"draft"}})));
    must(names.restore({parent, {"draft"}}));
    remove_in_format_2(cluster, parent, must(names.rename({parent, {"draft"}}, {parent, {"final"}})));
    EXPECT_CODE(names.restore({parent, {"draft"}}), Code::exists);
    must(names.forget({parent, {"draft"}}));
    cluster.loop().sleep_for(5min);
    EXPECT_EQ(must(names.restore_tree({parent})), 1);
    EXPECT_THAT(names.names_in({parent}), ElementsAre("final"));
  });
}

TEST(Removals, AnyRemovalUnderTheLastNameBringsTheDirectoryBack) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/d");
    const uint64_t first = names.get("/d").version;
    must(names.unlink(names.at("/d")));
    must(names.restore(names.at("/d")));
    must(names.unlink(names.at("/d")));
    EXPECT_OK(names.restore(names.at("/d"), first));
  });
}

TEST(Removals, ALinkThatIsRenamedOverItsHomeLeavesTheDirectory) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability directory = names.make("/a/home");
    must(names.link(names.at("/link"), directory));
    EXPECT_TRUE(must(names.rename(names.at("/link"), names.at("/a/home"))).home);
    EXPECT_CODE(names.lookup(names.at("/link")), Code::not_found);
    EXPECT_OK(names.put("/a/home/x", "1"));
  });
}

TEST(Forget, ItEndsOnlyWhatHadEndedWhenItBegan) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability directory = names.make("/d");
    for (const char* value : {"old", "live"}) must(names.put("/d/f", value));
    const proto::DirectoryStub stub(cluster.client().session.kernel());
    const proto::ForgetRequest late = must(stub.mark_history(directory, {}, {}));
    must(names.unlink(names.at("/d/f")));
    EXPECT_TRUE(must(stub.forget(directory, late, {})).done());
    const auto versions = must(names.history(names.at("/d/f")));
    ASSERT_EQ(versions.size(), 1);
    EXPECT_EQ(versions[0].entry.content, "live");
  });
}

TEST(Forget, ItEndsAHistoryOfManyPages) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability directory = names.make("/d");
    std::vector<NameChange> batch;
    batch.reserve(1000);
    for (int name = 0; name < 1000; ++name) batch.push_back({std::to_string(name), NameChange::Symlink{"x"}});
    must(names.change(directory, batch));
    for (NameChange& change : batch) change.action = Removal::any;
    must(names.change(directory, batch));
    must(names.forget(names.at("/d"), true));
    EXPECT_EQ(must(names.restore_tree(names.at("/d"))), 0);
  });
}

}  // namespace
}  // namespace wick::test
