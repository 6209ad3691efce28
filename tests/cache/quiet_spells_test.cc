// A closed file answers for its name while it is being named, but never after another machine's change.
#include "cache/mount_model.h"
#include "client/claims/claimant.h"
#include "client/claims/pending_version.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

struct Closed {
  Closed(const Client& shared, const Capability& directory)
      : client(Claimant::for_client(shared)), version(client, {directory, {"f"}}, [] {}) {
    must(client.session.name_cache().list_page(client, directory, {}));
    const auto draft = Files(client).draft();
    must(draft->write(0, "new"));
    file = must(version.save(must(draft->upload()), {}));
    draft->saved_as(file);
  }

  Client client;
  PendingVersion version;
  File file;
};

TEST(QuietSpells, AVersionIsSureAndReadableWithNoCallWhileItIsBeingNamed) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability top = other.make("/a/b/top");
    must(other.write({top, {"f"}}, "old"));
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      Loop& loop = user.session.loop();
      Closed closed(mount.client(), top);
      Threads threads(loop);
      threads.spawn([&] { must(closed.version.publish({})); });
      loop.yield();
      const Instant before = loop.now();
      EXPECT_NE(closed.version.sure_entry(), nullptr);
      EXPECT_EQ(must(Files(closed.client).read(closed.file, 0, 3)).view(), "new");
      EXPECT_EQ(loop.now(), before);
      threads.join();
    });
  });
}

TEST(QuietSpells, NoneIsSureBesideARivalOrWithoutALease) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability shared = other.make("/a/b/shared");
    const Capability own = other.make("/a/b/own");
    const auto reserved = must(other.reserve({shared, {"f"}}));
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      EXPECT_EQ(Closed(mount.client(), shared).version.sure_entry(), nullptr);
      const Closed closed(mount.client(), own);
      EXPECT_NE(closed.version.sure_entry(), nullptr);
      cluster.world().network().loss = 1;
      user.session.loop().sleep_for(500ms);
      EXPECT_EQ(closed.version.sure_entry(), nullptr);
      cluster.world().network().loss = 0;
    });
  });
}

TEST(QuietSpells, AChangeThatOvertakesTheNamingsReplyIsHeardOf) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    std::vector<Capability> folders(200);
    for (size_t each = 0; each < folders.size(); ++each)
      folders[each] = other.make("/a/b/" + std::to_string(each));
    cluster.world().network() = {.loss = 0.15};
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      for (const Capability& top : folders) {
        Closed closed(mount.client(), top);
        Threads threads(user.session.loop());
        threads.spawn([&] { must(closed.version.publish({})); });
        user.session.loop().sleep_for(Duration(user.session.loop().random_below(Duration(4ms).count())));
        if (other.unlink({top, {"f"}})) {
          EXPECT_EQ(closed.version.sure_entry(), nullptr);
        }
        threads.join();
      }
    });
  });
}

TEST(QuietSpells, OneOutlastsTheNodesOwnChangesButNoOthers) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability top = other.make("/a/b/top");
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      NameCache& cache = user.session.name_cache();
      EXPECT_TRUE(cache.quiet_spell(top).expired());
      must(cache.list_page(user, top, {}));
      const std::weak_ptr<void> spell = cache.quiet_spell(top);
      must(mount.change(top, "f"));
      EXPECT_FALSE(spell.expired());
      must(other.unlink({top, {"f"}}));
      EXPECT_TRUE(spell.expired());
    });
  });
}

}  // namespace
}  // namespace wick::test
