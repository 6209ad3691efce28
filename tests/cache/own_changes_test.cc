// A node gets no notice of its own changes, so it must know when their results are fit to keep.
#include "client/names/name_cache.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

TEST(OwnChanges, AResultIsNotKeptUnderALeaseThatBeganAfterALaterChange) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability directory = other.make("/a/b/d");
    const Capability neighbour = other.make("/a/b/e");
    cluster.on("w0", [&](Client& client) {
      NameCache& cache = client.session.name_cache();
      // A first lease from the group would empty the cache, and so hide the mistake.
      must(cache.list_page(client, neighbour, {}));
      TouchedName touched{directory, "f"};
      must(cache.change(client, {&touched, 1}, [&](const auto&) -> Result<void> {
        // All this happens while the reply is on its way.
        touched.afterwards = must(other.put("/a/b/d/f", "own"));
        must(other.put("/a/b/d/f", "newer"));
        must(cache.list_page(client, directory, {}));
        return {};
      }));
      EXPECT_EQ(must(cache.lookup(client, directory, "f")).value.value_or(Entry()).content, "newer");
    });
  });
}

TEST(OwnChanges, TakingADirectoryBackOutdatesTheMoversEntryInTheOwnersCacheToo) {
  with_names([](SimCluster& cluster, NameSpace& colleague) {
    const Target shared{colleague.restricted(colleague.make("/top"), kRead | kWrite)};
    colleague.make("/top/d");
    const Capability mine = colleague.make("/mine");
    must(colleague.rename(shared.child("d"), colleague.at("/mine/d")));
    cluster.on("w0", [&](Client& client) {
      const auto version = [&] {
        return must(client.session.name_cache().lookup(client, mine, "d")).value.value_or(Entry()).version;
      };
      const uint64_t before = version();
      must(Names(client).restore(colleague.at("/top/d")));
      EXPECT_GT(version(), before);
    });
  });
}

}  // namespace
}  // namespace wick::test
