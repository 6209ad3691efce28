// The claims that give the writes of declared outputs their order.
#include <gmock/gmock.h>

#include "client/claims/claimant.h"
#include "client/claims/name_claim.h"
#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "protocol/claim_limits.h"
#include "protocol/directory_cache.wick.h"

namespace wick::test {
namespace {

// A task that writes `/out` without a look.
struct Writer {
  explicit Writer(const Client& user) : client(Claimant::for_client(user)) {}

  Result<void> write(const std::vector<uint64_t>& locks = {}) {
    proto::ClaimTerms terms;
    terms.set_purpose(proto::ClaimTerms::INTENT);
    terms.set_renews(writes > 0);
    terms.set_number(++writes);
    terms.mutable_locks()->Assign(locks.begin(), locks.end());
    return claim_name(client, intent, client.login.root, "out", std::nullopt, terms);
  }
  Result<Entry> publish(const std::string& value) const {
    return NameSpace(client).put("/out", value, {.output = {.intent = intent.id(), .is_blind = true}});
  }

  Client client;
  Claim intent{client, {[](const auto&) { return Claim::answer(proto::RecallReply::KEPT); }}};
  uint64_t writes = 0;
};

Leased<std::optional<Entry>> look(const Client& client) {
  return must(client.session.name_cache().lookup(client, client.login.root, "out"));
}

// What a mount of release 0.4.0 is told with the entry.
proto::FetchReply fetch(const Client& client) {
  proto::FetchRequest request;
  request.set_name("out");
  return must(proto::DirectoryCacheStub(client.session.kernel())
                  .fetch(client.login.root, request, {client.deadline()}));
}

bool is_coming(const Client& client, uint64_t lock) {
  proto::AwaitRequest request;
  request.set_name("out");
  request.mutable_waiter()->add_locks(lock);
  return must(proto::DirectoryCacheStub(client.session.kernel())
                  .await_output(client.login.root, request, {client.deadline()}))
      .is_coming();
}

TEST(Intents, TheLatestWriteStaysInWhateverOrderTheTasksEnd) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::array<size_t, 3> ends = {0, 1, 2};
    size_t versions = 0;
    do {
      std::array<std::optional<Writer>, 3> tasks;
      for (auto& task : tasks) EXPECT_OK(task.emplace(cluster.client()).write());
      for (size_t latest = 0; const size_t index : ends) {
        EXPECT_OK(tasks[index]->publish(std::to_string(index)));
        latest = std::max(latest, index);
        EXPECT_EQ(look(cluster.client()).value->content, std::to_string(latest));
        EXPECT_EQ(must(names.history(names.at("/out"))).size(), versions++);
        EXPECT_FALSE(must(tasks[index]->intent.is_on_record()));
      }
    } while (std::ranges::next_permutation(ends).found);
  });
}

TEST(Intents, AnyOtherLaterChangeRefusesTheWriteEvenAfterAFailover) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Writer task(cluster.client());
    EXPECT_OK(task.write());
    EXPECT_OK(names.put("/out", "theirs"));
    cluster.partition({cluster.leader(group_holding(task.client.login.root))});
    EXPECT_OK(task.write());
    EXPECT_CODE(task.publish("ours"), Code::version_conflict);
    EXPECT_EQ(names.get("/out").content, "theirs");
  });
}

TEST(Intents, EveryLookupHearsOfTheLocksAlthoughTheNameWasCached) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const Client reader = cluster.client();
    EXPECT_GT(look(reader).fresh_until, cluster.loop().now());
    EXPECT_TRUE(fetch(reader).coming().empty());
    cluster.on("w0", [&](Client& client) {
      Writer task(client);
      EXPECT_CODE(task.write(std::vector<uint64_t>(kMostLockDigests + 2, 7)), Code::too_large);
      EXPECT_OK(task.write({9, 7}));
      task.intent.abandon();
    });
    for (int turn = 0; turn < 2; ++turn) {
      EXPECT_LE(look(reader).fresh_until, cluster.loop().now());
      const auto coming = fetch(reader).coming();
      ASSERT_EQ(coming.size(), 1);
      EXPECT_THAT(coming[0].locks(), testing::ElementsAre(7, 9));
    }
  });
}

TEST(Intents, ATaskThatWasFrozenWhileAnotherWaitedCannotPublish) {
  with_names([](SimCluster& cluster, NameSpace&) {
    cluster.on("w0", [&](Client& client) {
      Writer task(client);
      EXPECT_OK(task.write({7}));
      Threads other(cluster.loop());
      other.spawn([&] {
        cluster.machine("w0").pause();
        EXPECT_FALSE(is_coming(cluster.client(), 8));
        EXPECT_TRUE(is_coming(cluster.client(), 7));
        EXPECT_FALSE(is_coming(cluster.client(), 7));
        cluster.machine("w0").resume();
      });
      client.session.loop().sleep_for(1s);
      EXPECT_CODE(task.publish("late"), Code::io);
      EXPECT_OK(task.write({7}));
      EXPECT_CODE(task.publish("late"), Code::io);
    });
  });
}

}  // namespace
}  // namespace wick::test
