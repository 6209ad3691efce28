// A job's small outputs come with the first lookup of any of them, and only to those who may read them.
#include "client/names/name_cache.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

// Saves `a` and `b` in one commit, as a task on w0.
void run_job(SimCluster& cluster, const Capability& top) {
  cluster.on("w0", [&](Client client) {
    client.login.fence = Fence{.processor = 1, .slot = 0, .epoch = 1};
    std::vector<NameChange> changes;
    for (const std::string name : {"a", "b"}) {
      const auto draft = Files(client).draft();
      must(draft->write(0, "output " + name));
      changes.push_back({name, must(draft->upload())});
    }
    must(Names(client).change(top, changes));
  });
}

struct Mounted final : NameWatcher {
  explicit Mounted(const Client& client) : client(client) {}

  void drop(const Port& /*port*/, uint64_t /*directory*/, std::string_view /*name*/) override {}
  Result<std::string> read(const Capability& directory, std::string_view name) const {
    const Entry entry =
        WICK_TRY(client.session.name_cache().lookup(client, directory, name)).value.value_or(Entry());
    return std::string(WICK_TRY(Files(client).read(entry.file(), 0, entry.size)).view());
  }

  Client client;
  std::shared_ptr<void> watch = client.session.name_cache().watch(*this);
};

std::string bytes_with_lookup(NameSpace& names, const Target& target) {
  Bytes bytes;
  must(names.lookup_to_read(target, bytes));
  return std::string(bytes.view());
}

TEST(FreshOutputs, OneCallReadsThemAllUntilTheyAreRevoked) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    run_job(cluster, top);
    const Mounted mount(cluster.client());
    must(mount.client.session.name_cache().lookup(mount.client, top, "a"));
    const Instant looked = cluster.loop().now();
    EXPECT_EQ(must(mount.read(top, "a")), "output a");
    EXPECT_EQ(must(mount.read(top, "b")), "output b");
    EXPECT_EQ(cluster.loop().now(), looked);
    cluster.on("w0", [&](Client& other) {
      must(object::revoke(other.session.kernel(), NameSpace(other).get("/top/b").capability,
                          other.deadline()));
    });
    EXPECT_CODE(mount.read(top, "b"), Code::bad_capability);
  });
}

TEST(FreshOutputs, ALookAtABusyDirectoryBringsThemOnlyToANodeThatIsReadingThere) {
  for (const bool is_reading : {false, true}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      const Capability top = names.make("/top");
      const Mounted mount(cluster.client());
      NameCache& cache = mount.client.session.name_cache();
      for (int round = 0; round < 16; ++round) {
        run_job(cluster, top);
        must(cache.directory_time(mount.client, top));
        must(names.unlink({top, {"a"}}));
      }
      if (is_reading) cache.note_read(mount.client, top, top);
      run_job(cluster, top);
      must(cache.directory_time(mount.client, top));
      const Instant looked = cluster.loop().now();
      EXPECT_EQ(must(mount.read(top, "a")), "output a");
      EXPECT_EQ(cluster.loop().now() == looked, is_reading);
      cluster.on("w0", [&](Client& other) {
        must(NameSpace(other).write({top, {"a"}}, "later"));
        must(object::revoke(other.session.kernel(), NameSpace(other).get("/top/b").capability,
                            other.deadline()));
      });
      EXPECT_EQ(must(mount.read(top, "a")), "later");
      EXPECT_CODE(mount.read(top, "b"), Code::bad_capability);
    });
  }
}

TEST(FreshOutputs, NoneIsGivenForARevokedCapabilityOrALaterVersion) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Client& client = cluster.client();
    const Capability top = names.make("/top");
    run_job(cluster, top);
    EXPECT_EQ(bytes_with_lookup(names, {top, {"a"}}), "output a");
    must(object::revoke(client.session.kernel(), names.get("/top/a").capability, client.deadline()));
    must(names.write({top, {"b"}}, "output c"));
    for (const std::string name : {"a", "b"}) EXPECT_EQ(bytes_with_lookup(names, {top, {name}}), "");
    const Mounted mount(client);
    EXPECT_CODE(mount.read(top, "a"), Code::bad_capability);
    EXPECT_EQ(must(mount.read(top, "b")), "output c");
  });
}

}  // namespace
}  // namespace wick::test
