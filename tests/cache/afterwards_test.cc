// What a mount's change brings back saves the next call, and is as fresh as anything else in the cache.
#include "cache/mount_model.h"
#include "client/leases/permits.h"
#include "client/names/name_calls.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

Result<void> check(const Client& client, const Capability& file) {
  return client.session.permits().check(file, ObjectKind::file, kRead, client.deadline());
}

TEST(Afterwards, TheNextQuestionsNeedNoCallAndLaterChangesAreHeardOf) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability top = other.make("/a/b/top");
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      const Client& client = mount.client();
      NameCache& cache = client.session.name_cache();
      NameSpace own(client);
      must(cache.list_page(client, top, {}));
      const Capability folder = must(own.mkdir({top, {"folder"}})).capability;
      const Capability file = must(own.write({top, {"file"}}, "text")).capability;

      const Instant before = client.session.loop().now();
      const int64_t time = must(cache.directory_time(client, top)).value;
      EXPECT_EQ(must(mount.version(folder, "inner")), 0U);
      EXPECT_OK(check(client, file));
      EXPECT_EQ(client.session.loop().now(), before);
      EXPECT_EQ(time, must(other.directory_time(top)));

      const uint64_t version = must(other.write({folder, {"inner"}}, "")).version;
      must(other.revoke({file}));
      must(other.write({top, {"theirs"}}, ""));
      EXPECT_EQ(must(mount.version(folder, "inner")), version);
      EXPECT_CODE(check(client, file), Code::bad_capability);
      EXPECT_EQ(must(cache.directory_time(client, top)).value, must(other.directory_time(top)));
    });
  });
}

TEST(Afterwards, AReplyThatTheNodesNextChangeOvertakesLeavesNoOldTime) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability top = other.make("/a/b/top");
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      const Client& client = mount.client();
      NameCache& cache = client.session.name_cache();
      must(cache.list_page(client, top, {}));
      std::array<TouchedName, 1> touched = {{{top, "one"}}};
      name_calls::ask_for_news(client, touched);
      must(name_calls::send_change(client, touched, [&](const proto::ChangeOrigin& origin) {
        proto::ChangeRequest request;
        *request.mutable_origin() = origin;
        request.add_edits()->set_name("one");
        request.mutable_edits(0)->set_symlink("x");
        auto changed =
            must(proto::DirectoryStub(client.session.kernel()).change(top, request, {client.deadline()}));
        must(NameSpace(client).symlink({top, {"two"}}, "x"));
        name_calls::take_news(changed, touched);
        return Result<void>();
      }));
      EXPECT_EQ(must(cache.directory_time(client, top)).value, must(other.directory_time(top)));
    });
  });
}

TEST(Afterwards, AReplyThatARevocationOvertakesLeavesNoVerdict) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    std::vector<Capability> folders(100);
    for (size_t each = 0; each < folders.size(); ++each)
      folders[each] = other.make("/a/b/" + std::to_string(each));
    cluster.world().network() = {.loss = 0.1, .jitter = 3ms};
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      const Client& client = mount.client();
      Loop& loop = client.session.loop();
      NameSpace own(client);
      for (const Capability& top : folders) {
        Threads threads(loop);
        threads.spawn([&] {
          while (!other.revoke({top, {"file"}})) loop.sleep_for(100us);
        });
        const Capability file = must(own.write({top, {"file"}}, "")).capability;
        threads.join();
        EXPECT_CODE(check(client, file), Code::bad_capability);
      }
    });
  });
}

TEST(Afterwards, ChecksShareTheRenewalOfALapsedLease) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability top = other.make("/a/b/top");
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      const Client& client = mount.client();
      Loop& loop = client.session.loop();
      NameSpace own(client);
      std::vector<Capability> files(100);
      for (size_t each = 0; each < files.size(); ++each)
        files[each] = must(own.write({top, {std::to_string(each)}}, "text")).capability;
      const Capability revoked = must(own.write({top, {"revoked"}}, "text")).capability;
      loop.sleep_for(2s);
      must(other.revoke({revoked}));
      ASSERT_TRUE(client.session.permits().known(revoked));

      cluster.world().network().delay = 20ms;
      const int64_t calls = loop.counter("kernel_calls_total");
      Threads threads(loop);
      threads.spawn([&] { EXPECT_CODE(check(client, revoked), Code::bad_capability); });
      for (const Capability& file : files) {
        threads.spawn([&] { EXPECT_OK(check(client, file)); });
        loop.sleep_for(100us);
      }
      threads.join();
      EXPECT_LT(loop.counter("kernel_calls_total") - calls, 20);
    });
  });
}

}  // namespace
}  // namespace wick::test
