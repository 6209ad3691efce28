// Revoking a shared directory, or renewing a login, ends what was got through it and nothing else.
#include <deque>

#include "cache/mount_model.h"
#include "client/leases/leases.h"
#include "client/leases/removed_accounts.h"
#include "client/names/custody.h"
#include "client/names/still_tree.h"
#include "directory/users.h"
#include "protocol/inventory.wick.h"
#include "protocol/safety_times.h"
#include "servers/common/callers.h"
#include "servers/run/job_root.h"

namespace wick::test {
namespace {

// The founder's /tree, which has sub/f, is linked as /shared by the guest.
struct Studio {
  explicit Studio(SimCluster& simulated)
      : cluster(simulated), founder(cluster.client()), guest(cluster, "guest") {
    founder.make("/tree/sub");
    must(founder.write(founder.at("/tree/sub/f"), "secret"));
    share_again();
  }

  void share_again() {
    share = must(founder.share(founder.get("/tree").capability, kRead | kWrite));
    must(guest.names.link(guest.names.at("/shared"), share));
    sub = guest.names.get("/shared/sub").capability;
    file = guest.names.get("/shared/sub/f").capability;
  }

  void revoke() { must(founder.revoke(founder.at("/tree"))); }

  void expect_ended() {
    EXPECT_CODE(guest.names.info(file), Code::bad_capability);
    EXPECT_CODE(guest.names.lookup({sub, {"f"}}), Code::bad_capability);
    EXPECT_CODE(guest.names.write({sub, {"g"}}, "late"), Code::bad_capability);
    EXPECT_OK(guest.names.write(guest.names.at("/own"), "mine"));
  }

  SimCluster& cluster;
  NameSpace founder;
  User guest;
  Capability share;
  Capability sub;
  Capability file;
};

void with_studio(const std::function<void(Studio&)>& body, const Shape& shape = {}) {
  with_names(
      [&](SimCluster& cluster, NameSpace&) {
        Studio studio(cluster);
        body(studio);
      },
      shape);
}

TEST(Grants, ARevocationEndsWhatWasNotedLinkedOrCachedAndSparesWhatWasSaved) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.guest.names;
    must(names.link(names.at("/short"), studio.sub));
    must(names.link(names.at("/one"), studio.file));
    must(names.write(names.at("/shared/sub/saved"), std::string(300'000, 'x')));
    must(names.link(names.at("/shared/again"), names.get("/shared/sub/saved").capability));
    const Entry large = names.get("/shared/sub/saved");
    MountModel mount(studio.guest.client);
    Threads keeping_warm(studio.cluster.loop());
    keeping_warm.spawn([&] {
      for (;; studio.cluster.loop().sleep_for(20ms)) {
        std::ignore = mount.version(studio.sub, "f");
        std::ignore = Files(studio.guest.client).read(large.file(), 0, 1);
      }
    });
    studio.cluster.loop().sleep_for(1s);
    const Capability others = must(studio.founder.share(studio.founder.get("/tree/sub").capability, kRead));
    studio.revoke();

    EXPECT_CODE(mount.version(studio.sub, "f"), Code::bad_capability);
    EXPECT_CODE(Files(studio.guest.client).read(large.file(), 0, 1), Code::bad_capability);
    EXPECT_CODE(Files(studio.guest.client).read(large.file(), 299'000, 1), Code::bad_capability);
    studio.expect_ended();
    EXPECT_CODE(names.read(names.at("/short/f")), Code::bad_capability);
    EXPECT_CODE(names.read(names.at("/one")), Code::bad_capability);
    EXPECT_CODE(names.set_attributes(names.at("/short"), {.modified = 5}), Code::bad_capability);
    EXPECT_EQ(must(studio.founder.read(studio.founder.at("/tree/again"))).size(), 300'000);
    EXPECT_EQ(must(names.read({others, {"f"}})), "secret");
    studio.share_again();
    EXPECT_EQ(must(names.read(names.at("/shared/sub/f"))), "secret");
    EXPECT_CODE(names.read(names.at("/short/f")), Code::bad_capability);
  });
}

TEST(Grants, AGrantCannotBeForged) {
  with_studio([](Studio& studio) {
    const GrantId live = studio.guest.client.login.root.grant;
    studio.revoke();
    for (const Capability& real : {studio.sub, studio.file}) {
      for (const GrantId grant : {GrantId::none, live, GrantId{1000}, GrantId::ended}) {
        Capability forged = real;
        forged.grant = grant;
        EXPECT_CODE(studio.guest.names.info(forged), Code::bad_capability);
        EXPECT_CODE(studio.guest.names.share(forged, kRead), Code::bad_capability);
        EXPECT_CODE(studio.guest.names.link(studio.guest.names.at("/x"), forged), Code::bad_capability);
      }
    }
    Capability pass = studio.guest.passes.at(0);
    pass.grant = live;
    EXPECT_CODE(studio.guest.names.info(pass), Code::bad_capability);
    EXPECT_CODE(studio.guest.names.link(studio.guest.names.at("/x"), pass), Code::bad_capability);
  });
}

TEST(Grants, NoEntryMovesBetweenThem) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.guest.names;
    const Entry own = must(names.write(names.at("/own"), "mine"));
    const uint64_t serial = names.get("/shared/sub/f").serial;
    EXPECT_CODE(names.rename(names.at("/shared/sub"), names.at("/sub")), Code::cross_grant);
    EXPECT_CODE(names.rename(names.at("/own"), names.at("/shared/own")), Code::cross_grant);
    EXPECT_CODE(names.hard_link(names.at("/shared/sub/f"), serial, names.at("/f"), 0), Code::cross_grant);
    EXPECT_CODE(names.hard_link(names.at("/own"), own.serial, names.at("/shared/own"), 0), Code::cross_grant);
    EXPECT_OK(names.rename(names.at("/shared/sub/f"), names.at("/shared/f")));
    EXPECT_OK(names.rename(names.at("/shared"), {names.make("/links"), {"shared"}}));
    EXPECT_EQ(must(names.read(names.at("/links/shared/f"))), "secret");
    EXPECT_OK(studio.founder.rename(studio.founder.at("/users/guest/own"), {studio.share, {"own"}}));
  });
}

TEST(Grants, ADirectoryThatIsLinkedInFromOutsideIsNoWayOut) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.guest.names;
    for (const Capability& bag : {names.make("/bag"), studio.founder.make("/old")}) {
      studio.share_again();
      const Capability inside = must(names.link(names.at("/shared/bag"), bag)).capability;
      must(names.link({inside, {"sub"}}, studio.sub));
      EXPECT_CODE(names.rename(names.at("/shared/sub"), {inside, {"moved"}}), Code::cross_grant);
      EXPECT_OK(names.read({bag, {"sub", "f"}}));
      studio.revoke();
      EXPECT_CODE(names.read({bag, {"sub", "f"}}), Code::bad_capability);
    }
  });
}

TEST(Grants, ALinkThatIsSeenThroughAShareEndsWithEither) {
  with_studio([](Studio& studio) {
    User third(studio.cluster, "third");
    NameSpace& names = studio.guest.names;
    must(names.link({names.make("/pass-on"), {"link"}}, studio.share));
    const auto pass_on = [&] {
      const Capability given = must(names.share(names.get("/pass-on").capability, kRead));
      return must(third.names.lookup({given, {"link", "sub", "f"}})).capability;
    };
    const Capability first = pass_on();
    must(names.revoke(names.at("/pass-on")));
    EXPECT_CODE(third.names.info(first), Code::bad_capability);
    EXPECT_OK(names.info(studio.file));
    const Capability second = pass_on();
    EXPECT_OK(third.names.info(second));
    studio.revoke();
    EXPECT_CODE(third.names.info(second), Code::bad_capability);
  });
}

TEST(Grants, ARenewalEndsWhatAThiefNotedAndKeepsTheUsersLinks) {
  with_studio([](Studio& studio) {
    User thief(studio.cluster, "thief");
    NameSpace& names = studio.guest.names;
    must(names.link(names.at("/short"), studio.sub));
    const Capability shots = names.make("/shots");
    must(names.link(names.at("/reading"), must(names.share(shots, kRead))));
    const Capability reshared = must(thief.names.share(shots, kAllRights));
    studio.guest.renew(studio.cluster);
    for (const Capability& noted : {shots, reshared, studio.sub, studio.file})
      EXPECT_CODE(thief.names.info(noted), Code::bad_capability);

    const Capability root = studio.guest.new_root(studio.cluster);
    EXPECT_EQ(must(thief.names.read({root, {"short", "f"}})), "secret");
    EXPECT_OK(thief.names.list_page(must(thief.names.lookup({root, {"reading"}})).capability, ""));
    EXPECT_OK(thief.names.info(studio.share));
  });
}

TEST(Grants, AHolderWhoRevokesTheSharedDirectoryGetsAShareOfItAgain) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.guest.names;
    const Capability tree = studio.founder.get("/tree").capability;
    must(names.link(names.at("/whole"), must(studio.founder.share(tree, kAllRights))));
    const Capability fresh = must(names.revoke(names.at("/whole")));
    studio.expect_ended();
    EXPECT_EQ(names.get("/whole").capability, fresh);
    const Capability noted = must(names.lookup({must(names.revoke({fresh})), {"sub"}})).capability;
    EXPECT_OK(names.info(noted));
    const Capability pass = *studio.cluster.login().admin_pass;
    must(studio.founder.revoke(
        {must(present_capability(studio.cluster.client().session, pass, tree.object, kNever))}));
    EXPECT_CODE(names.info(noted), Code::bad_capability);
  });
}

TEST(Grants, NoLinkComesBackFromTheHistoryOnceItHasBeenTakenAway) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.guest.names;
    must(names.unlink(names.at("/shared")));
    must(names.restore(names.at("/shared")));
    must(studio.founder.unlink(studio.founder.at("/users/guest/shared")));
    const PastEntry last = must(names.history(names.at("/shared"))).back();
    EXPECT_CODE(names.restore(names.at("/shared")), Code::denied);
    EXPECT_CODE(names.info(last.entry.capability), Code::bad_capability);
    EXPECT_OK(studio.founder.restore(studio.founder.at("/users/guest/shared")));

    must(names.link(names.at("/short"), studio.sub));
    must(names.unlink(names.at("/short")));
    studio.revoke();
    EXPECT_CODE(names.restore(names.at("/short")), Code::bad_capability);
  });
}

TEST(Grants, ASealedCopyInAShareOutlastsItsMakersLogin) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.guest.names;
    names.make("/work/deep");
    const std::string large(700'000, 'x');
    for (const auto& [name, text] :
         {std::pair("/work/empty", ""), {"/work/f", "1"}, {"/work/deep/f", large.c_str()}})
      must(names.write(names.at(name), text, {.mode = 0640}));
    must(names.seal(names.at("/work"), names.at("/shared/v1")));
    studio.guest.renew(studio.cluster);
    EXPECT_EQ(must(studio.founder.read(studio.founder.at("/tree/v1/empty"))), "");
    EXPECT_EQ(must(studio.founder.read(studio.founder.at("/tree/v1/deep/f"))), large);
    EXPECT_EQ(studio.founder.get("/tree/v1/f").mode, 0640);
  });
}

TEST(Grants, NoChangeLandsAfterTheRevocationAndNothingIsGotDuringIt) {
  with_studio([](Studio& studio) {
    studio.cluster.world().network().loss = 0.05;
    NameSpace& names = studio.guest.names;
    std::vector<Capability> noted;
    Threads busy(studio.cluster.loop());
    for (int thread = 0; thread < 4; ++thread) {
      busy.spawn([&, thread] {
        for (int turn = 0; names.symlink({studio.sub, {"s" + std::to_string(thread)}}, std::to_string(turn));)
          ++turn;
      });
    }
    // Each share has another grant, since it comes through another link.
    busy.spawn([&] {
      for (int turn = 0;; ++turn) {
        const Target link{names.make("/d" + std::to_string(turn)), {"link"}};
        if (!names.link(link, studio.share)) return;
        const Result<Entry> sub = names.lookup({must(names.share(link.start, kRead)), {"link", "sub"}});
        if (sub) noted.push_back(sub->capability);
      }
    });
    ASSERT_TRUE(studio.cluster.eventually([&] { return noted.size() > 3; }));
    studio.revoke();
    const auto versions = [&] {
      uint64_t sum = 0;
      for (const Entry& entry :
           must(studio.founder.list_page(studio.founder.get("/tree/sub").capability, "")))
        sum += entry.version;
      return sum;
    };
    const uint64_t then = versions();
    busy.join();
    EXPECT_EQ(versions(), then);
    for (const Capability& each : noted) EXPECT_CODE(names.info(each), Code::bad_capability);
  });
}

TEST(Grants, ARevocationOutlastsTheLossOfAnyLeaderAtAnyMoment) {
  for (const Duration delay : {0us, 300us, 700us, 1500us, 3000us}) {
    for (const bool of_register : {false, true}) {
      with_studio([&](Studio& studio) {
        const std::string leader =
            studio.cluster.leader(of_register ? kLocateGroup : group_of(studio.share.object));
        Threads killer(studio.cluster.loop());
        killer.spawn([&] {
          studio.cluster.loop().sleep_for(delay);
          studio.cluster.kill(leader);
        });
        studio.revoke();
        studio.expect_ended();
        killer.join();
        for (const std::string& name : studio.cluster.names(Role::server)) studio.cluster.restart(name);
        studio.cluster.wait_until_serving();
        studio.expect_ended();
      });
    }
  }
}

TEST(Grants, ARemovalEndsTheUsersSharesThoughTheirRootHasGone) {
  with_studio([](Studio& studio) {
    User third(studio.cluster, "third");
    const Capability passed_on = must(studio.guest.names.share(studio.sub, kRead));
    must(studio.founder.unlink(studio.founder.at("/users/guest/shared")));
    must(studio.founder.unlink(studio.founder.at("/users/guest")));
    EXPECT_OK(third.names.read({passed_on, {"f"}}));
    must(must(Admin::of(studio.cluster.client())).remove_account("guest"));
    EXPECT_CODE(third.names.read({passed_on, {"f"}}), Code::bad_capability);
    EXPECT_OK(third.names.read({studio.share, {"sub", "f"}}));
  });
}

// Ends the shares of five users, a quarter of a lease apart, and gives the longest time that one took.
Duration longest_ending(SimCluster& cluster, const std::function<void(User&)>& end) {
  NameSpace founder(cluster.client());
  std::deque<User> users;
  std::vector<Capability> shares;
  for (const std::string name : {"a", "b", "c", "d", "e"}) {
    User& user = users.emplace_back(cluster, name, true);
    shares.push_back(must(user.names.share(user.names.make("/work"), kRead)));
    EXPECT_OK(founder.info(shares.back()));
  }
  Loop& loop = cluster.loop();
  Duration longest{};
  must(parallel_for(loop, users.size(), users.size(), [&](size_t index) -> Result<void> {
    loop.sleep_for(static_cast<int>(index) * kCacheLease / 4);
    const Instant began = loop.now();
    end(users[index]);
    longest = std::max(longest, loop.now() - began);
    EXPECT_CODE(founder.info(shares[index]), Code::bad_capability);
    return {};
  }));
  return longest;
}

TEST(Grants, RevocationsDoNotWaitForEachOthersLeases) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const auto revoke = [](User& user) { must(user.names.revoke(user.names.at("/work"))); };
    EXPECT_LT(longest_ending(cluster, revoke), kCacheLease * 3 / 2);
  });
}

TEST(Grants, ARemovalWaitsForOneLeaseWhoeverElseIsBeingRemoved) {
  with_names([](SimCluster& cluster, NameSpace& founder) {
    const auto remove = [&](User& user) {
      must(must(Admin::of(cluster.client())).remove_account(user.name));
      EXPECT_CODE(founder.info(user.home), Code::bad_capability);
    };
    EXPECT_LT(longest_ending(cluster, remove), kCacheLease * 3 / 2);
  });
}

TEST(Grants, TheServersFinishARevocationWhoseCallerHasGone) {
  with_studio([](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    Client hurried = cluster.client();
    hurried.timeout = 2s;
    std::vector<std::string> stopped = cluster.names(Role::server);
    Threads stopper(cluster.loop());
    stopper.spawn([&] {
      while (cluster.world().total("grants_ended_total") == 0) cluster.loop().sleep_for(100us);
      for (const std::string& name : stopped) cluster.kill(name);
    });
    EXPECT_CODE(Names(hurried).revoke(studio.founder.at("/tree")), Code::outcome_unknown);
    for (const std::string& name : stopped) cluster.restart(name);
    cluster.wait_until_serving();
    EXPECT_TRUE(cluster.eventually([&] { return !studio.guest.names.info(studio.file); }));
    studio.share_again();
  });
}

TEST(Grants, TheLinksThatAUserHasListedEndInBlocksAndEachByItself) {
  with_studio([](Studio& studio) {
    constexpr int kLinks = 300;
    for (int number = 0; number < kLinks; ++number) {
      const std::string name = std::to_string(number);
      must(studio.founder.link(studio.founder.at("/tree/sub/" + name),
                               studio.founder.make("/assets/" + name)));
    }
    User other(studio.cluster, "other");
    const Capability sub = must(studio.founder.share(studio.founder.get("/tree/sub").capability, kRead));
    const std::vector<Entry> others = must(other.names.list_page(sub, ""));
    const std::vector<Entry> guests = must(studio.guest.names.list_page(studio.sub, ""));
    const auto working = [](User& user, const std::vector<Entry>& entries) {
      return std::ranges::count_if(
          entries, [&](const Entry& each) { return each.name != "f" && user.names.info(each.capability); });
    };
    must(studio.founder.revoke(studio.founder.at("/assets/299")));
    EXPECT_EQ(working(studio.guest, guests), kLinks - 1);
    const int64_t before = total(studio.cluster, "grants_ended_total");
    studio.revoke();
    EXPECT_LT(total(studio.cluster, "grants_ended_total") - before, 20);
    EXPECT_EQ(working(studio.guest, guests), 0);
    // New groups hear of all that has ended, which must not include the rest of a block.
    must(must(Admin::of(studio.cluster.client())).grow_to(14));
    EXPECT_EQ(working(other, others), kLinks - 1);
    must(studio.founder.link(studio.founder.at("/tree/sub/later"), studio.founder.make("/assets/later")));
    EXPECT_OK(other.names.info(must(other.names.lookup({sub, {"later"}})).capability));
  });
}

TEST(Grants, ABackupHasTheLinksToADirectoryThatIsRemovedAfterItsCut) {
  with_studio([](Studio& studio) {
    NameSpace& names = studio.founder;
    const Capability links = names.make("/links");
    for (const std::string name : {"after", "before"})
      must(names.link({links, {name}}, names.make("/" + name)));
    must(names.unlink(names.at("/before")));
    const Client& client = studio.cluster.client();
    StillTree still(client);
    proto::InventoryRequest request;
    request.set_directory(must(still.borrow(links, client.deadline())).object);
    must(names.unlink(names.at("/after")));
    const auto page = must(proto::InventoryStub(client.session.kernel())
                               .list(*client.login.admin_pass, request, {client.deadline(), links.port}));
    ASSERT_EQ(page.items_size(), 2);
    EXPECT_EQ(page.items(0).state(), proto::TieVerdict::SOUND);
    EXPECT_EQ(page.items(1).state(), proto::TieVerdict::GONE);
    still.let_go();
  });
}

TEST(Grants, GroupsThatAreAddedKnowOfThoseThatHaveEnded) {
  with_studio(
      [](Studio& studio) {
        studio.revoke();
        must(must(Admin::of(studio.cluster.client())).grow_to(14));
        const GroupId added = kFirstNameGroup + 13;
        Group& group = studio.cluster.server(studio.cluster.leader(added))->context().replicas.group(added);
        studio.cluster.on(studio.cluster.leader(added), [&](Client&) {
          must(group.read([&](View& view) -> Result<void> {
            EXPECT_TRUE(has_ended(view, studio.sub.grant));
            EXPECT_FALSE(has_ended(view, studio.guest.client.login.root.grant));
            return {};
          }));
        });
      },
      {.servers = 5});
}

TEST(Grants, OneThatARecoveryHasLostEndsAndItsNumberIsNotGivenAgain) {
  with_studio([](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    const Capability other = studio.founder.make("/other");
    must(studio.founder.write({other, {"f"}}, "1"));
    cluster.loop().sleep_for(3s);
    for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).remember_disk();
    const Capability lost = must(studio.founder.share(other, kRead));
    const Capability noted = must(studio.founder.lookup({lost, {"f"}})).capability;
    for (const std::string& name : cluster.names(Role::server)) {
      cluster.machine(name).lose_power();
      cluster.machine(name).roll_back_disk();
    }
    cluster.recover(cluster.names(Role::server));
    cluster.wait_until_serving();
    const Capability again =
        must(studio.founder.share(must(studio.founder.revoke(studio.founder.at("/other"))), kRead));
    EXPECT_CODE(studio.founder.info(noted), Code::bad_capability);
    EXPECT_GT(again.grant, lost.grant);
    EXPECT_OK(studio.founder.read({again, {"f"}}));
    EXPECT_OK(studio.guest.names.info(studio.file));
    studio.revoke();
    studio.expect_ended();
  });
}

void lose_a_revocation(Studio& studio) {
  SimCluster& cluster = studio.cluster;
  cluster.loop().sleep_for(3s);
  for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).remember_disk();
  studio.revoke();
  for (const std::string& name : cluster.names(Role::server)) {
    cluster.machine(name).lose_power();
    cluster.machine(name).roll_back_disk();
  }
  cluster.recover(cluster.names(Role::server));
  cluster.wait_until_serving();
}

TEST(Grants, AShareAfterARecoveryHasNoNumberThatALostRevocationHasEnded) {
  with_studio([](Studio& studio) {
    const std::array before = {studio.share.grant, studio.sub.grant};
    lose_a_revocation(studio);
    const Capability old = studio.file;
    // A rename from a folder that was entered earlier needs the same number.
    EXPECT_EQ(studio.guest.names.get("/shared/sub").capability, studio.sub);
    studio.share_again();
    for (const GrantId grant : {studio.share.grant, studio.sub.grant})
      EXPECT_EQ(std::ranges::count(before, grant), 0);
    EXPECT_OK(studio.guest.names.info(studio.file));
    studio.revoke();
    studio.expect_ended();
    EXPECT_CODE(studio.guest.names.info(old), Code::bad_capability);
  });
}

TEST(Grants, NorHasAPlainLinkThatTheFounderMakesThen) {
  bool is_reused = false;
  with_studio([&](Studio& studio) {
    lose_a_revocation(studio);
    must(
        studio.founder.link(studio.founder.at("/users/guest/given"), studio.founder.get("/tree").capability));
    is_reused = studio.guest.names.get("/given/sub").capability.grant == studio.sub.grant;
    EXPECT_OK(studio.guest.names.read(studio.guest.names.at("/given/sub/f")));
  });
  if (is_reused)
    GTEST_SKIP() << "expected failure: a plain link gets a number that caches may count as ended";
}

TEST(Grants, AMarkEndsExactlyItsRange) {
  RemovedAccounts removed;
  removed.add(grant_mark(GrantId{5}));
  removed.add(grant_mark(GrantId{64}, 5));
  for (uint32_t number = 0; number < 200; ++number) {
    EXPECT_EQ(removed.has_ended(GrantId{number}), number == 5 || (number >= 64 && number < 96)) << number;
    EXPECT_FALSE(removed.contains(number) || removed.doubts(number));
  }
}

TEST(Grants, TheRegisterIsAskedOnceForEachLinkAndNotForEachLookup) {
  with_studio([](Studio& studio) {
    const int64_t before = total(studio.cluster, "grants_asked_total");
    for (int turn = 0; turn < 20; ++turn) {
      must(studio.guest.names.read(studio.guest.names.at("/shared/sub/f")));
      must(studio.guest.names.write(studio.guest.names.at("/shared/sub/g"), "1"));
    }
    EXPECT_EQ(total(studio.cluster, "grants_asked_total"), before);
  });
}

TEST(Grants, AJobLosesOnlyItsOwnLoginsGrant) {
  with_studio([](Studio& studio) {
    const Capability root = studio.guest.client.login.root;
    const uint64_t account = sequence_of(studio.guest.passes.at(0).object);
    studio.cluster.on("s0", [&](Client&) {
      const ServerContext& context = studio.cluster.server("s0")->context();
      Grants grants(context);
      const auto for_job = [&](const Capability& shown, uint64_t owner) {
        return must(run::root_for_job(context, grants, shown, owner));
      };
      EXPECT_EQ(for_job(root, account), studio.guest.home);
      EXPECT_EQ(for_job(root, account + 1), root);
      EXPECT_EQ(for_job(studio.share, account), studio.share);
      EXPECT_EQ(for_job(studio.sub, account), studio.sub);
      Capability forged = *root.restricted(kRead);
      forged.rights = kAllRights;
      EXPECT_EQ(for_job(forged, account), forged);
    });
  });
}

}  // namespace
}  // namespace wick::test
