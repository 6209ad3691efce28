// The check behind `wick fsck` finds damage that is planted in the groups, and nothing else.
#include <gmock/gmock.h>

#include "client/files/content.h"
#include "client/names/name_check.h"
#include "directory/name_space.h"
#include "platform/sim/work_meter.h"
#include "servers/directory/name_group.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> problems(SimCluster& cluster) {
  std::vector<std::string> found;
  must(check_names(cluster.client(), {cluster.login().root}, {.read_files = true},
                   [&](const NameProblem& problem) { found.push_back(problem.path + ": " + problem.what); }));
  return found;
}

// Commits one step alone, as no plan would.
void plant(SimCluster& cluster, const Capability& object, const std::string& name,
           const std::function<void(stored::Step&)>& fill) {
  stored::DirectoryCommand command;
  stored::Step& step = *command.mutable_perform()->add_steps();
  step.set_object(object.object);
  step.set_name(name);
  fill(step);
  cluster.loop().sleep_for(1s);  // Earlier transactions let go of their holds after they are acknowledged.
  const std::string leader = cluster.leader(group_holding(object));
  cluster.on(leader, [&](Client&) {
    Group& group = cluster.server(leader)->context().replicas.group(group_holding(object));
    EXPECT_OK(group.commit(MachineId::directory, command.SerializeAsString(), {}));
  });
}

TEST(Check, FindsWrongCountsOfHardLinksAfterARecovery) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (const std::string& server : cluster.names(Role::server)) cluster.kill(server);
    cluster.recover(cluster.names(Role::server));
    cluster.loop().sleep_for(30s);
    const Capability top = names.make("/d");
    must(names.hard_link({top, {"a"}}, must(names.write({top, {"a"}}, "")).serial, {top, {"b"}}));
    EXPECT_THAT(problems(cluster), IsEmpty());
    plant(cluster, top, "b", [](stored::Step& step) { step.mutable_remove()->set_moves(true); });
    must(names.write({top, {"c"}}, ""));
    const uint64_t set = names.get("/d/a").link_set;
    plant(cluster, top, "c", [&](stored::Step& step) {
      step.mutable_put()->set_set_attributes(true);
      step.mutable_put()->mutable_link()->set_set(set);
      step.mutable_put()->mutable_link()->set_member(1);
    });
    EXPECT_THAT(problems(cluster), ElementsAre(HasSubstr("/d/a: its count"), HasSubstr("/d/c: its count")));
  });
}

TEST(Check, CountsASoundTree) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/a/b");
    must(names.write(names.at("/a/b/f"), "12345"));
    must(names.link(names.at("/link"), names.get("/a").capability));
    must(names.seal(names.at("/a"), names.at("/sealed")));
    must(names.remove_tree(names.at("/sealed")));
    must(names.revoke(names.at("/a")));
    const NameCensus census = must(check_names(cluster.client(), names.at("/"), {}, [](const auto&) {}));
    EXPECT_EQ(std::tie(census.directories, census.files, census.bytes, census.dead_links, census.problems),
              std::make_tuple(3, 1, 5, 1, 0));
  });
}

TEST(Check, WorksInProportionToTheFoldersThatItCannotReach) {
  const auto work_for = [](size_t folders) {
    uint64_t work = 0;
    with_names([&](SimCluster& cluster, NameSpace& names) {
      const Capability assets = names.make("/library/assets");
      must(parallel_for(cluster.loop(), folders, 32, [&](size_t number) -> Result<void> {
        WICK_TRY(names.mkdir({assets, {std::to_string(number)}}));
        return {};
      }));
      must(names.seal(names.at("/library"), names.at("/sealed")));
      must(names.remove_tree(names.at("/sealed")));
      must(object::revoke(cluster.client().session.kernel(), assets, cluster.client().deadline()));
      const uint64_t before = sim::work_done;
      EXPECT_THAT(problems(cluster), IsEmpty());
      work = sim::work_done - before;
    });
    return work;
  };
  EXPECT_LT(work_for(1200), 5 * work_for(300));
}

TEST(Check, FindsANameWhoseFileIsGoneOrUnclaimed) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability file = must(names.write(names.at("/f"), "12345")).capability;
    plant(cluster, cluster.login().root, "g", [&](stored::Step& step) {
      stored::Entry& entry = *step.mutable_put()->mutable_entry();
      entry.set_kind(static_cast<uint32_t>(EntryKind::file));
      entry.set_object(file.object);
      entry.set_dropped_rights(kAllRights);
      entry.set_reference(77);
    });
    EXPECT_THAT(problems(cluster), ElementsAre(HasSubstr("/g: its file does not count this name")));
    must(names.unlink(names.at("/g")));
    EXPECT_THAT(problems(cluster), IsEmpty());
    must(object::destroy(cluster.client().session.kernel(), file, cluster.client().deadline()));
    EXPECT_THAT(problems(cluster), ElementsAre(HasSubstr("/f: its file has been destroyed")));
  });
}

TEST(Check, WaitsForHoldersThatHaveOnlyJustGoneSilent) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Entry young = must(names.write(names.at("/f"), std::string(100'000, 'x')));
        std::vector<std::string> holders;
        for (const ServerId id : files::Places(must(files::Content::parse(young.content)).places))
          cluster.kill(holders.emplace_back("s" + std::to_string(id - 1)));
        Threads restart(cluster.loop());
        restart.spawn([&] {
          cluster.loop().sleep_for(6s);
          for (const std::string& holder : holders) cluster.start(holder);
        });
        cluster.loop().sleep_for(2s);
        EXPECT_THAT(problems(cluster), IsEmpty());
      },
      {.servers = 5});
}

TEST(Check, FindsADirectoryThatIsCutOffOrMisplaced) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability inner = names.make("/a/b");
    plant(cluster, inner, "", [](stored::Step& step) { step.set_reparent(kRootDirectory); });
    EXPECT_THAT(problems(cluster), ElementsAre("/a/b: the directory records another parent"));
    const uint64_t version = names.get("/a/b").version;
    plant(cluster, names.get("/a").capability, "b", [&](stored::Step& step) {
      step.set_planned(version);
      step.mutable_remove();
    });
    EXPECT_THAT(problems(cluster), ElementsAre(HasSubstr("no path leads to it")));
  });
}

}  // namespace
}  // namespace wick::test
