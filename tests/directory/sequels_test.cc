// Changes that share a commit with the naming of a pending version.
#include <gmock/gmock.h>

#include "client/claims/claimant.h"
#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "support/pending_version.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A file "temp" that its writer has closed.
struct Closed {
  Closed(const Client& shared, const Capability& directory)
      : client(Claimant::for_client(shared)), version(client, {directory, {"temp"}}, [] {}) {
    const auto draft = Files(client).draft();
    must(draft->write(0, "new"));
    must(version.save(must(draft->upload()), {}));
  }

  Result<std::vector<Entry>> then(Sequel::Kind::Kind kind, const std::string& name = {}) {
    return version.publish_with_change({.mode = 0600}, Sequel{kind, name});
  }

  Client client;
  PendingVersion version;
};

TEST(Sequels, EachLeavesWhatTheSeparateCallWouldInTheStoreAndInTheCache) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    must(names.write({top, {"final"}}, "old"));
    cluster.on("w0", [&](Client& desk) {
      const auto listed = [&] {
        for (const char* name : {"final", "link", "temp"}) {
          EXPECT_EQ(must(desk.session.name_cache().lookup(desk, top, name)).value.value_or(Entry()).version,
                    names.lookup({top, {name}}).value_or(Entry()).version);
        }
        return names.names_in({top});
      };
      listed();
      must(Closed(desk, top).then(Sequel::Kind::RENAME, "final"));
      EXPECT_THAT(listed(), ElementsAre("final"));
      EXPECT_EQ(must(names.read({top, {"final"}})), "new");
      EXPECT_EQ(names.get("/top/final").mode, 0600U);
      EXPECT_EQ(must(names.history({top, {"final"}})).size(), 1U);
      EXPECT_THAT(must(names.history({top, {"temp"}})), IsEmpty());

      must(Closed(desk, top).then(Sequel::Kind::REMOVAL));
      EXPECT_THAT(listed(), ElementsAre("final"));
      EXPECT_TRUE(must(names.history({top, {"temp"}})).at(0).removed);

      must(Closed(desk, top).then(Sequel::Kind::HARD_LINK, "link"));
      EXPECT_THAT(listed(), ElementsAre("final", "link", "temp"));
      EXPECT_EQ(names.get("/top/link").serial, names.get("/top/temp").serial);
      EXPECT_EQ(must(desk.session.name_cache().count_links(desk, names.get("/top/link").link_set)), 2U);
    });
  });
}

TEST(Sequels, ANewNameKeepsItsFileOnceTheOldOneIsForgotten) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    must(Closed(cluster.client(), top).then(Sequel::Kind::RENAME, "moved"));
    const File removed = must(Closed(cluster.client(), top).then(Sequel::Kind::REMOVAL)).front().file();
    must(Closed(cluster.client(), top).then(Sequel::Kind::HARD_LINK, "link"));
    must(names.unlink({top, {"temp"}}));
    must(names.forget({top, {"temp"}}));
    cluster.loop().sleep_for(5min);
    EXPECT_CODE(names.info(removed.capability), Code::not_found);
    for (const char* name : {"moved", "link"}) EXPECT_EQ(must(names.read({top, {name}})), "new");
  });
}

TEST(Sequels, ARefusalLeavesTheVersionPending) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    names.make("/top/folder");
    must(names.write({top, {"taken"}}, "theirs"));
    Closed closed(cluster.client(), top);
    EXPECT_CODE(closed.then(Sequel::Kind::RENAME, "folder"), Code::is_directory);
    EXPECT_CODE(closed.then(Sequel::Kind::RENAME_IF_FREE, "taken"), Code::exists);
    EXPECT_CODE(closed.then(Sequel::Kind::HARD_LINK, "taken"), Code::exists);
    for (const char* name : {"temp", "", "a/b"})
      EXPECT_CODE(closed.then(Sequel::Kind::RENAME, name), Code::invalid);
    must(closed.version.publish({}));
    EXPECT_EQ(must(names.read({top, {"temp"}})), "new");
    EXPECT_EQ(must(names.read({top, {"taken"}})), "theirs");
  });
}

// Two machines could otherwise wait for each other.
TEST(Sequels, NoneRecallsAnothersClaim) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const Client other = Claimant::for_client(cluster.client());
    PendingVersion theirs(other, {top, {"final"}}, [] { ADD_FAILURE(); });
    must(theirs.save({}, {}));
    EXPECT_CODE(Closed(cluster.client(), top).then(Sequel::Kind::RENAME, "final"), Code::exists);
  });
}

TEST(Sequels, OfTwoMachinesThatCloseOneNewNameAtOnceNeitherAnswersForIt) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    std::array<std::optional<Closed>, 2> closed;
    must(parallel_for(cluster.loop(), 2, 2, [&](size_t each) {
      closed[each].emplace(cluster.client(), top);
      return Result<void>();
    }));
    for (const auto& each : closed) EXPECT_FALSE(each->version.is_undisturbed());
  });
}

TEST(Sequels, NoneTouchesALaterVersionOnceTheServersHaveNamedItsOwn) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    cluster.on("w0", [&](Client& desk) {
      Closed closed(desk, top);
      EXPECT_TRUE(closed.version.is_undisturbed());
      cluster.partition({"w0"});
      must(names.write({top, {"temp"}}, "later"));
      EXPECT_FALSE(closed.version.is_undisturbed());
      cluster.world().heal();
      EXPECT_CODE(closed.then(Sequel::Kind::REMOVAL), Code::not_found);
      EXPECT_CODE(closed.then(Sequel::Kind::RENAME, "final"), Code::not_found);
      EXPECT_CODE(closed.version.publish_with_change({.mode = 0600}, std::nullopt), Code::not_found);
    });
    EXPECT_EQ(must(names.read({top, {"temp"}})), "later");
  });
}

}  // namespace
}  // namespace wick::test
