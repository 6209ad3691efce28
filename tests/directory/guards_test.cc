// The claims with which a task learns that others have looked at its outputs, or taken its locks.
#include <gmock/gmock.h>

#include "client/claims/claimant.h"
#include "client/claims/name_claim.h"
#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "support/pending_version.h"

namespace wick::test {
namespace {

constexpr auto kGuard = proto::ClaimTerms::GUARD;
constexpr auto kWatch = proto::ClaimTerms::WATCH;

Claim::Handlers counting(int& recalls) {
  return {[&recalls](const proto::RecallRequest&) {
    ++recalls;
    return Claim::answer(proto::RecallReply::RELEASED);
  }};
}

TEST(Guards, AWatchEndsOnlyWhenAnotherUsesItsName) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Client task = Claimant::for_client(cluster.client());
    const Client other = Claimant::for_client(cluster.client());
    const Capability& root = task.login.root;
    int recalls = 0;
    const std::vector<std::function<void(const std::string&)>> uses = {
        [&](const std::string& name) { names.make("/" + name); },
        [&](const std::string& name) { EXPECT_OK(names.put("/" + name, "held")); },
        [&](const std::string& name) { EXPECT_OK(Names(other).reserve({root, {name}})); },
        [&](const std::string& name) {
          Claim passing(other, counting(recalls));
          EXPECT_OK(claim_name(other, passing, root, name, 0, kWatch));
        }};
    for (size_t index = 0; index < uses.size(); ++index) {
      const std::string name = std::to_string(index);
      Claim watch(task, counting(recalls));
      NameSpace(task).make("/" + name);
      EXPECT_OK(claim_name(task, watch, root, name, std::nullopt, kWatch));
      EXPECT_OK(Names(task).unlink({root, {name}}));
      EXPECT_CODE(Names(other).lookup({root, {name}}), Code::not_found);
      EXPECT_TRUE(must(watch.is_on_record()));
      uses[index](name);
      EXPECT_FALSE(must(watch.is_on_record()));
    }
    EXPECT_EQ(recalls, 0);
  });
}

TEST(Guards, ALockThatIsOnlyReservedCannotBePassed) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const Client task = Claimant::for_client(cluster.client());
    const Capability& root = task.login.root;
    const auto held = must(Names(Claimant::for_client(cluster.client())).reserve({root, {"turn"}}));
    int recalls = 0;
    Claim passing(task, counting(recalls));
    EXPECT_CODE(claim_name(task, passing, root, "turn", 0, kWatch), Code::exists);
  });
}

TEST(Guards, ANewOutputStillChangesItsFoldersTime) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const Client task = Claimant::for_client(cluster.client());
    const Capability& root = task.login.root;
    const Client other = cluster.client();
    const auto time = [&] { return must(other.session.name_cache().directory_time(other, root)).value; };
    const int64_t before = time();
    int recalls = 0;
    Claim guard(task, counting(recalls));
    EXPECT_OK(claim_name(task, guard, root, "out", std::nullopt, kGuard));
    EXPECT_EQ(time(), before);
    EXPECT_EQ(recalls, 0);
    EXPECT_OK(NameSpace(task).put("/out", "frame"));
    EXPECT_GT(time(), before);
  });
}

TEST(Guards, ATaskDoesNotWaitForANeighboursLookThatIsWaitingForIt) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const Client task = Claimant::for_client(cluster.client());
    const Capability& root = task.login.root;
    NameCache& cache = task.session.name_cache();
    Claim guard(task, {[&](const proto::RecallRequest&) {
                  EXPECT_OK(cache.lookup(task, root, "turn"));
                  return Claim::answer(proto::RecallReply::RELEASED);
                }});
    EXPECT_OK(claim_name(task, guard, root, "out", std::nullopt, kGuard));
    const Instant began = cluster.loop().now();
    EXPECT_OK(cache.lookup(Claimant::for_client(cluster.client()), root, "out"));
    EXPECT_LT(cluster.loop().now() - began, 1s);
  });
}

TEST(Guards, NorDoesItsCommitWaitForAnEarlierCloseThatIsWaitingForIt) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Client task = Claimant::for_client(cluster.client());
    const Client writer = Claimant::for_client(cluster.client());
    const Target out = {task.login.root, {"out"}};
    const auto draft = Files(writer).draft();
    must(draft->write(0, "closed"));
    bool is_released = false;
    PendingVersion closed(writer, out, [&] {
      if (std::exchange(is_released, false)) std::ignore = closed.publish({});
    });
    must(closed.save(must(draft->upload()), {}));
    Signal committed(cluster.loop());
    Claim guard(task, {[&](const proto::RecallRequest&) {
                  committed.wait();
                  return Claim::answer(proto::RecallReply::RELEASED);
                }});
    EXPECT_OK(claim_name(task, guard, out.start, "out", std::nullopt, kGuard));
    is_released = true;
    EXPECT_OK(NameSpace(task).write(out, "frame"));
    EXPECT_OK(guard.release());
    EXPECT_EQ(must(names.read(out)), "frame");
  });
}

TEST(Guards, ATaskThatWasFrozenWhileAnotherLookedCommitsInNoGroup) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (int index = 0; index < 12; ++index) names.make("/" + std::to_string(index));
    cluster.on("w0", [&](Client& session) {
      const Client task = Claimant::for_client(session);
      int recalls = 0;
      Claim guard(task, counting(recalls));
      EXPECT_OK(claim_name(task, guard, task.login.root, "out", std::nullopt, kGuard));
      task.claimant->use_lock(guard.id(), true);
      Threads other(cluster.loop());
      other.spawn([&] {
        cluster.machine("w0").pause();
        EXPECT_CODE(Names(cluster.client()).lookup({task.login.root, {"out"}}), Code::not_found);
        cluster.machine("w0").resume();
      });
      session.session.loop().sleep_for(1s);
      for (int index = 0; index < 12; ++index)
        EXPECT_CODE(NameSpace(task).put("/" + std::to_string(index) + "/out", "late"), Code::fenced);
    });
  });
}

}  // namespace
}  // namespace wick::test
