// Reservations and pending versions, with holders that answer, go silent, or outlive a leader.
#include <gmock/gmock.h>

#include <list>

#include "client/claims/claim.h"
#include "client/claims/claimant.h"
#include "client/claims/reservation.h"
#include "client/claims/staged_version.h"
#include "client/leases/leases.h"
#include "client/names/name_cache.h"
#include "client/names/name_calls.h"
#include "directory/name_space.h"
#include "protocol/safety_times.h"
#include "servers/directory/peers.wick.h"
#include "support/pending_version.h"

namespace wick::test {
namespace {

Upload upload_of(const Client& client, std::string_view text) {
  const auto draft = Files(client).draft();
  must(draft->write(0, text));
  return must(draft->upload());
}

// Runs `holder` on w0 until it has called its second argument, which then blocks while `other` runs.
using Holder = std::function<void(Client&, const std::function<void()>& let_other_run)>;
void interleave(SimCluster& cluster, const Holder& holder, const std::function<void()>& other) {
  bool holding = false;
  bool done = false;
  Threads threads(cluster.loop());
  threads.spawn([&] {
    cluster.on("w0", [&](Client& shared) {
      Client client = Claimant::for_client(shared);
      holder(client, [&] {
        holding = true;
        while (!done) client.session.loop().sleep_for(5ms);
      });
    });
  });
  EXPECT_TRUE(cluster.eventually([&] { return holding; }));
  other();
  done = true;
  threads.join();
}

TEST(Claims, AReservationSurvivesFailoversAndACutThatNobodyNotices) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const auto holder = [&](Client& client, const auto& let_other_run) {
      const auto held = must(Names(client).reserve({top, {"lock"}}));
      let_other_run();
      EXPECT_OK(NameSpace(client).put("/top/lock", "mine", {.reservation = held.get()}));
    };
    interleave(cluster, holder, [&] {
      cluster.partition({"w0"});
      cluster.loop().sleep_for(10min);
      cluster.world().heal();
      cluster.restart(cluster.leader(group_holding(top)));
      cluster.wait_until_serving();
      EXPECT_CODE(names.reserve({top, {"lock"}}), Code::exists);
    });
  });
}

TEST(Claims, ALockThatAnotherHasTakenAndGivenUpIsNotItsSilentMakersAgain) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target lock{names.make("/top"), {"lock"}};
    for (const std::function<void()>& on_recall : {std::function<void()>(), std::function([] {})}) {
      const auto holder = [&](Client& client, const auto& let_other_run) {
        const auto held = must(reserve_name(client, lock, on_recall));
        let_other_run();
        EXPECT_CODE(NameSpace(client).write(lock, "mine", {.reservation = held.get()}), Code::exists);
      };
      interleave(cluster, holder, [&] {
        cluster.partition({"w0"});
        EXPECT_OK(must(names.reserve(lock))->release());
        cluster.world().heal();
      });
    }
  });
}

TEST(Claims, ASilentJobKeepsANameThatOthersHaveOnlyLookedAt) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    const auto job = [&](Client& client, const auto& let_other_run) {
      const auto held = must(reserve_name(client, frame, [] {}));
      let_other_run();
      EXPECT_OK(NameSpace(client).write(frame, "mine", {.reservation = held.get()}));
    };
    interleave(cluster, job, [&] {
      cluster.partition({"w0"});
      EXPECT_CODE(names.lookup(frame), Code::not_found);
      cluster.world().heal();
    });
  });
}

TEST(Claims, AVersionThatLapsesAtItsOwnRecallCanStillBeNamed) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    must(names.write(frame, "old"));
    const auto job = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, frame, [] {});
      pending.leave_to_holder();
      must(pending.save(upload_of(client, "new"), {}));
      let_other_run();
      EXPECT_OK(pending.publish({}));
    };
    interleave(cluster, job, [&] {
      cluster.partition({"w0"});
      // The second reader's recall waits behind the first's.
      must(parallel_for(cluster.loop(), 2, 2, [&](size_t reader) {
        cluster.loop().sleep_for(reader == 0 ? 0s : 1s);
        EXPECT_EQ(must(names.read(frame)), "old");
        return Result<void>();
      }));
      cluster.world().heal();
    });
    EXPECT_EQ(must(names.read(frame)), "new");
  });
}

TEST(Claims, AReturningLeaderDoesNotMakeTheWaitForADeadHolderStartAgain) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const auto holder = [&](Client& client, const auto& let_other_run) {
      const auto held = must(Names(client).reserve({top, {"lock"}}));
      let_other_run();
    };
    interleave(cluster, holder, [&] {
      const std::string preferred = cluster.leader(group_holding(top));
      cluster.partition({"w0"});
      cluster.kill(preferred);
      EXPECT_NE(cluster.leader(group_holding(top)), preferred);
      must(names.lookup({top, {}}));
      cluster.start(preferred);
      const Instant began = cluster.loop().now();
      EXPECT_OK(names.reserve({top, {"lock"}}));
      EXPECT_LT(cluster.loop().now() - began, kClaimSilence * 3 / 2);
      EXPECT_TRUE(cluster.eventually([&] { return cluster.leader_now(group_holding(top)) == preferred; }));
      cluster.world().heal();
    });
  });
}

TEST(Claims, NorDoLeadersThatAreKilledOneAfterAnother) {
  bool answered = false;
  with_names([&](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, frame, [] {});
      must(pending.save(upload_of(client, "new"), {}));
      let_other_run();
    };
    interleave(cluster, holder, [&] {
      cluster.partition({"w0"});
      Threads faults(cluster.loop());
      faults.spawn([&] {
        for (const Instant end = cluster.loop().now() + 40s; cluster.loop().now() < end;) {
          const std::string leader = cluster.leader(group_holding(frame.start));
          cluster.loop().sleep_for(kClaimSilence * 3 / 4);
          cluster.restart(leader);
        }
      });
      answered = names.lookup(frame).has_value();
      faults.join();
      cluster.world().heal();
    });
  });
  EXPECT_TRUE(answered);
}

TEST(Claims, AReaderWaitsForAFinishedPendingVersionAndPassesAnUnfinishedOne) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    must(names.write(frame, "old"));
    bool finished = false;
    int recalls = 0;
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, frame, [&] {
        ++recalls;
        if (!finished) return;
        client.session.loop().sleep_for(3 * kClaimSilence);
        EXPECT_OK(pending.publish({.mode = 0600}));
      });
      must(pending.save(upload_of(client, "half"), {}));
      must(pending.save(upload_of(client, "whole"), {}));
      EXPECT_EQ(must(NameSpace(client).read(frame)), "old");
      EXPECT_EQ(recalls, 0);
      let_other_run();
    };
    Client& reader = cluster.client();
    const auto cached_size = [&] {
      return must(reader.session.name_cache().lookup(reader, frame.start, "frame")).value->size;
    };
    EXPECT_EQ(cached_size(), 3);
    interleave(cluster, holder, [&] {
      EXPECT_EQ(cached_size(), 3);
      EXPECT_EQ(cached_size(), 3);
      EXPECT_EQ(recalls, 2);
      finished = true;
      EXPECT_EQ(cached_size(), 5);
      EXPECT_EQ(must(names.read(frame)), "whole");
      EXPECT_EQ(must(names.lookup(frame)).mode, 0600);
    });
  });
}

// As a mount that finds the empty file still open after its close.
void outlive_close(Client& client, PendingVersion& version) {
  must(version.note_empty_close([] { return true; }));
  client.session.loop().sleep_for(kClaimSilence);
}

TEST(Claims, AnEmptyFileThatOutlivedOneCloseIsNamedAfterItsNext) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    const Target list{names.make("/top"), {"list"}};
    must(names.write(list, "old"));
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, list, [] {});
      must(pending.save(upload_of(client, ""), {}));
      outlive_close(client, pending);
      must(pending.note_empty_close([] { return false; }));
      let_other_run();
      EXPECT_OK(pending.publish({}));
    };
    interleave(cluster, holder, [&] {
      cluster.partition({"w0"});
      EXPECT_EQ(must(names.read(list)), "");
      cluster.world().heal();
    });
  });
}

TEST(Claims, TheServersNameASilentHoldersPendingVersionUnlessItLapsesOrIsOutdated) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    for (const char* name : {"full", "empty"}) must(names.write({top, {name}}, "old"));
    const uint64_t edited = must(names.write({top, {"edited"}}, "old")).version;
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion full(client, {top, {"full"}}, [] {});
      PendingVersion empty(client, {top, {"empty"}}, [] {});
      PendingVersion outdated(client, {top, {"edited"}}, [] {});
      must(full.save(upload_of(client, "new"), {}));
      must(empty.save(upload_of(client, ""), {}));
      must(outdated.save(upload_of(client, "mine"), {.if_version = edited}));
      outlive_close(client, empty);
      let_other_run();
      EXPECT_OK(full.publish({}));
      EXPECT_OK(empty.publish({}));
      EXPECT_EQ(must(NameSpace(client).read({top, {"empty"}})), "");
      EXPECT_CODE(outdated.publish({.if_version = edited}), Code::version_conflict);
    };
    interleave(cluster, holder, [&] {
      must(names.write({top, {"edited"}}, "theirs"));
      cluster.partition({"w0"});
      cluster.restart(cluster.leader(group_holding(top)));
      EXPECT_EQ(must(names.read({top, {"full"}})), "new");
      const Instant began = cluster.loop().now();
      EXPECT_EQ(must(names.read({top, {"empty"}})), "old");
      EXPECT_EQ(must(names.read({top, {"edited"}})), "theirs");
      EXPECT_LT(cluster.loop().now() - began, kClaimSilence);
      EXPECT_TRUE(must(names.history({top, {"edited"}})).back().unfinished);
      cluster.world().heal();
    });
  });
}

// A mount's last `close` returns once `save` has.
TEST(Claims, NothingOvertakesTheCloseOfAnEmptyFile) {
  std::string seen;
  with_names([&](SimCluster& cluster, NameSpace& names) {
    const Target list{names.make("/top"), {"list"}};
    must(names.write(list, "old"));
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, list, [] {});
      must(pending.save(upload_of(client, ""), {}));
      let_other_run();
    };
    interleave(cluster, holder, [&] {
      cluster.partition({"w0"});
      seen = must(names.read(list));
      cluster.world().heal();
    });
  });
  EXPECT_EQ(seen, "");
}

TEST(Claims, ASilentHoldersEmptyVersionIsNeverNamedAfterALaterChange) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    for (const char* name : {"replaced", "removed"}) must(names.write({top, {name}}, "old"));
    const auto holder = [&](Client& client, const auto& let_other_run) {
      std::list<PendingVersion> versions;
      for (const char* name : {"replaced", "removed", "visited"})
        must(versions.emplace_back(client, Target{top, {name}}, [] {}).save(upload_of(client, ""), {}));
      for (PendingVersion& version : versions) outlive_close(client, version);
      let_other_run();
      for (PendingVersion& version : versions) EXPECT_OK(version.publish({}));
    };
    interleave(cluster, holder, [&] {
      cluster.partition({"w0"});
      must(names.write({top, {"replaced"}}, "later"));
      cluster.restart(cluster.leader(group_holding(top)));
      must(names.unlink({top, {"removed"}}));
      must(names.write({top, {"visited"}}, "later"));
      must(names.rename({top, {"visited"}}, {top, {"elsewhere"}}));
      cluster.world().heal();
    });
    EXPECT_EQ(must(names.read({top, {"replaced"}})), "later");
    EXPECT_CODE(names.lookup({top, {"removed"}}), Code::not_found);
    EXPECT_CODE(names.lookup({top, {"visited"}}), Code::not_found);
  });
}

TEST(Claims, APendingVersionWhoseDirectoryHasGoneIsRefusedWithNoRecall) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Client client = Claimant::for_client(cluster.client());
    int recalls = 0;
    PendingVersion pending(client, {names.make("/top"), {"file"}}, [&] { ++recalls; });
    must(pending.save(upload_of(client, "x"), {}));
    must(names.unlink(names.at("/top")));
    recalls = 0;
    EXPECT_CODE(pending.publish({}), Code::not_found);
    EXPECT_EQ(recalls, 0);
  });
}

TEST(Claims, NamingAPendingVersionDoesNotWaitForAJobThatHasReservedItsName) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    int recalls = 0;
    const auto job = [&](Client& client, const auto& let_other_run) {
      const auto reservation = must(reserve_name(client, frame, [&] { ++recalls; }));
      let_other_run();
    };
    interleave(cluster, job, [&] {
      const Client client = Claimant::for_client(cluster.client());
      const NameOptions options = {.if_version = 0, .rewrite = Rewrite{.new_serial = 7}};
      PendingVersion pending(client, frame, [] {});
      must(pending.save(upload_of(client, "x"), options));
      // The job's answer would wait for its batch, and that for this version.
      recalls = 0;
      EXPECT_OK(pending.publish(options));
      EXPECT_EQ(recalls, 0);
    });
  });
}

TEST(Claims, AChangerDoesNotCacheANameThatAnothersPendingVersionHides) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    int recalls = 0;
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, frame, [&] { ++recalls; });
      must(pending.save(upload_of(client, "theirs"), {}));
      let_other_run();
    };
    Client& writer = cluster.client();
    const auto look = [&] { must(writer.session.name_cache().lookup(writer, frame.start, "frame")); };
    look();
    interleave(cluster, holder, [&] {
      must(names.write(frame, "mine"));
      const int before = recalls;
      look();
      EXPECT_EQ(recalls, before + 1);
    });
  });
}

TEST(Claims, APendingVersionsHolderIsToldWhetherItHasARival) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const auto reserved = must(names.reserve({top, {"shared"}}));
    cluster.on("w0", [&](Client& user) {
      for (const std::string name : {"shared", "own"}) {
        const Client client = Claimant::for_client(user);
        PendingVersion pending(client, {top, {name}}, [] {});
        must(pending.save(must(Files(client).draft()->upload()), {}));
        EXPECT_EQ(pending.met_no_rival(), name == "own");
      }
    });
  });
}

TEST(Claims, ANameWithAnothersPendingVersionCannotBeReserved) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target lock{names.make("/top"), {"lock"}};
    const auto holder = [&](Client& client, const auto& let_other_run) {
      PendingVersion pending(client, lock, [] {});
      must(pending.save(upload_of(client, "mine"), {.if_version = 0}));
      let_other_run();
    };
    interleave(cluster, holder, [&] { EXPECT_CODE(names.reserve(lock), Code::exists); });
  });
}

TEST(Claims, AMountThatDiscardsItsClaimOnADirectoryStillHearsOfChangesInIt) {
  struct Watcher : NameWatcher {
    void drop(const Port&, uint64_t, std::string_view name) override { dropped.emplace_back(name); }
    std::vector<std::string> dropped;
  };
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target frame{names.make("/top"), {"frame"}};
    must(names.write(frame, "old"));
    const auto holder = [&](Client& client, const auto& let_other_run) {
      Watcher mount;
      mount.claimant_mark = mark_of(claimant_of(client));
      NameCache& cache = client.session.name_cache();
      const auto watch = cache.watch(mount);
      const auto in_use = client.session.leases().expect_use();
      must(cache.lookup(client, frame.start, "frame"));

      Claim claim(client, {[](const auto&) { return Claim::answer(proto::RecallReply::RELEASED); }});
      proto::ClaimDirectoryRequest request;
      *request.mutable_origin() = name_calls::origin_of(client);
      *request.mutable_terms() = claim.terms();
      must(proto::DirectoryStub(client.session.kernel()).claim_directory(frame.start, request, {}));
      let_other_run();
      EXPECT_THAT(mount.dropped, testing::Contains("frame"));
    };
    interleave(cluster, holder, [&] { must(names.write(frame, "new")); });
  });
}

TEST(Claims, StagedVersionsInSeveralGroupsAreNamedAllOrNotAtAllWhileServersFail) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::vector<Target> outputs;
    for (const char* path : {"/a", "/b", "/c", "/d"}) outputs.push_back({names.make(path), {"frame"}});
    ASSERT_NE(group_holding(outputs.front().start), group_holding(outputs[1].start));
    for (const Target& output : outputs) must(names.write(output, "0"));
    std::string named = "0";
    int successes = 0;
    for (int round = 1; round <= 30; ++round) {
      Client client = Claimant::for_client(cluster.client());
      std::vector<std::unique_ptr<StagedVersion>> staged;
      for (const Target& output : outputs) {
        staged.push_back(std::make_unique<StagedVersion>(client, output));
        must(staged.back()->save(upload_of(client, std::to_string(round)),
                                 {.if_version = must(names.lookup(output)).version}));
      }
      const Target& victim = outputs[round % outputs.size()];
      const bool conflicts = round % 3 == 0;
      if (conflicts) must(names.write(victim, named));
      Threads faults(cluster.loop());
      faults.spawn([&] {
        cluster.loop().sleep_for(round * 200us);
        cluster.restart(cluster.leader(group_holding(victim.start)));
      });
      const auto published = StagedVersion::publish_together(staged);
      faults.join();
      EXPECT_EQ(published.has_value(), !conflicts);
      successes += published ? 1 : 0;
      if (published) named = std::to_string(round);
      for (const Target& output : outputs) EXPECT_EQ(must(names.read(output)), named);
      cluster.wait_until_serving();
    }
    EXPECT_EQ(successes, 20);
  });
}

TEST(Claims, AMkdirThatIsPlannedAgainWaitsForItsAbandonedAttempt) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const GroupId group = kFirstNameGroup + 1;
    const auto prepare = [&](uint64_t transaction) {
      proto::PrepareRequest request;
      request.mutable_part()->mutable_id()->set_transaction(transaction);
      request.mutable_part()->set_coordinator(kFirstNameGroup);
      stored::Step& step = *request.mutable_part()->mutable_step();
      step.set_object(object_number(group, ObjectKind::directory, 0));
      step.mutable_create();
      step.mutable_claim()->set_id(7);
      step.mutable_claim()->set_kind(stored::Claim::DIRECTORY);
      return must(proto::DirectoryPeersStub(cluster.client().session.kernel())
                      .prepare(cluster.keys().server_pass(), request,
                               {kNever, cluster.keys().group_key(group).port}))
          .ticket();
    };
    EXPECT_NE(prepare(1), 0);
    EXPECT_EQ(prepare(2), 0);
    cluster.loop().sleep_for(3s);
    EXPECT_NE(prepare(3), 0);
  });
}

TEST(Claims, AWithdrawnVersionIsNeverNamed) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target file{names.make("/top"), {"file"}};
    cluster.on("w0", [&](Client& client) {
      PendingVersion pending(client, file, [] {});
      EXPECT_CODE(pending.save(upload_of(client, "x"), {.if_version = 7}), Code::version_conflict);
      must(pending.save(upload_of(client, "x"), {}));
      EXPECT_OK(pending.withdraw());
    });
    cluster.kill("w0");
    EXPECT_CODE(names.lookup(file), Code::not_found);
    EXPECT_OK(names.unlink(names.at("/top")));
  });
}

}  // namespace
}  // namespace wick::test
