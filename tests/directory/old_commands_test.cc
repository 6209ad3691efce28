// After an upgrade, each member replays a different part of the old log. If a command wrote other bytes than
// it first did, their digests would differ at the next change of that record.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "client/names/trees.h"
#include "directory/name_space.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/directory/keys.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

// Commits the step with which 0.2.0 revoked a path's object, and gives what is then stored under `key`.
std::string revoke_in_format_3(SimCluster& cluster, const Capability& object, const std::string& key) {
  stored::DirectoryCommand command;
  command.set_format(3);
  stored::Step& step = *command.mutable_perform()->add_steps();
  EXPECT_TRUE(step.ParseFromString("\x88\x05\x01"));  // Field 81 is true.
  step.set_object(object.object);
  step.set_generation(0);
  step.mutable_revoke();
  std::string stored;
  const std::string leader = cluster.leader(group_holding(object));
  cluster.on(leader, [&](Client&) {
    Group& group = cluster.server(leader)->context().replicas.group(group_holding(object));
    must(group.commit(MachineId::directory, command.SerializeAsString(), {}));
    must(group.read([&](View& view) -> Result<void> {
      stored = view.get(key).value_or("");
      return {};
    }));
  });
  return stored;
}

TEST(OldCommands, ARevocationWritesTheBytesThatItDid) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability folder = names.make("/folder");
    const Capability file = must(names.write(names.at("/file"), "work")).capability;
    // Fields 80 and 9 are true.
    EXPECT_THAT(revoke_in_format_3(cluster, folder, directory::key::directory(folder.object)),
                EndsWith("\x80\x05\x01"));
    EXPECT_THAT(revoke_in_format_3(cluster, file, files::record_key(file.object)), EndsWith("\x48\x01"));
  });
}

// Commits each way in which a version can end, and describes the history that this leaves.
std::vector<std::string> change_in_format(SimCluster& cluster, const Capability& folder, uint32_t format) {
  // A new directory is held until its group has heard that it was made, and only a leader waits for that.
  must(NameSpace(cluster.client()).info(folder));
  std::vector<std::string> records;
  const std::string leader = cluster.leader(group_holding(folder));
  cluster.on(leader, [&](Client&) {
    Group& group = cluster.server(leader)->context().replicas.group(group_holding(folder));
    stored::DirectoryCommand command;
    command.set_format(format);
    const auto add = [&](const std::string& name) -> stored::Step& {
      stored::Step& step = *command.mutable_perform()->add_steps();
      step.set_object(folder.object);
      step.set_name(name);
      return step;
    };
    for (const char* name : {"moved", "replaced", "replaced", "removed"})
      add(name).mutable_put()->mutable_entry()->set_kind(static_cast<uint32_t>(EntryKind::symlink));
    add("replaced").mutable_put()->set_set_attributes(true);
    add("moved").mutable_remove()->set_moves(true);
    add("removed").mutable_remove();
    must(group.commit(MachineId::directory, command.SerializeAsString(), {}));
    must(group.read([&](View& view) -> Result<void> {
      const std::string prefix = directory::key::history_of(folder.object, {});
      view.scan(prefix, prefix_end(prefix), [&](std::string_view key, std::string_view value) {
        const auto past = parse_record<stored::PastEntry>(value);
        const uint64_t version = directory::key::version_in_history(key);
        records.push_back(fmt::format("{} {} {}", directory::key::name_in_history(key),
                                      past.has_entry() ? "entry" : "event",
                                      past.ended_at() == 0        ? "unknown"
                                      : past.ended_at() > version ? "later"
                                                                  : "at once"));
        return true;
      });
      return {};
    }));
  });
  return records;
}

TEST(OldCommands, OnlyFormat5RecordsEventsAndEnds) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    EXPECT_THAT(change_in_format(cluster, names.make("/old"), 4),
                ElementsAre("removed entry unknown", "replaced entry unknown"));
    EXPECT_THAT(change_in_format(cluster, names.make("/new"), 5),
                ElementsAre("moved event later", "removed entry later", "replaced entry later",
                            "replaced event later"));
  });
}

TEST(OldCommands, TheirHistoryIsTrustedOnlyForTheRetentionThatTheyHad) {
  const auto body = [](SimCluster& cluster, NameSpace& names) {
    const int64_t too_early = cluster.loop().wall_time();
    cluster.loop().sleep_for(3min);
    const int64_t recent = cluster.loop().wall_time();
    change_in_format(cluster, cluster.login().root, 5);
    const auto restore = [&](int64_t time) {
      return trees::restore_at(names.client(), names.at("/"), time, {.is_dry_run = true});
    };
    const auto restart_all = [&] {
      for (const std::string& name : cluster.names(Role::server)) {
        cluster.config(name).settings.retention = 24h;
        cluster.restart(name);
        cluster.wait_until_serving();
      }
    };
    restart_all();
    EXPECT_CODE(restore(too_early), Code::unavailable);
    must(names.symlink(names.at("/later"), "text"));
    restart_all();
    EXPECT_CODE(restore(too_early), Code::unavailable);
    cluster.loop().sleep_for(3min);
    const auto outcome = restore(recent);
    EXPECT_TRUE(outcome || outcome.error().code != Code::unavailable);
  };
  with_names(body, {.settings = {.retention = 2min}});
}

}  // namespace
}  // namespace wick::test
