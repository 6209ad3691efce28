// After an upgrade, each member replays a different part of the old log. If a command wrote other bytes than
// it first did, their digests would differ at the next change of that record.
#include <gmock/gmock.h>

#include "directory/name_space.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/directory/keys.h"

namespace wick::test {
namespace {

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

}  // namespace
}  // namespace wick::test
