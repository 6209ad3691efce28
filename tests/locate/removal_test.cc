// A user who has been removed can do nothing, whatever they had noted or cached.
#include "cache/mount_model.h"
#include "client/claims/claimant.h"
#include "client/claims/file_lock.h"
#include "client/connect/admin.h"
#include "client/files/peers.h"
#include "client/service/calls_for_jobs.h"
#include "directory/name_space.h"
#include "protocol/directory.wick.h"
#include "protocol/job_pass.h"
#include "protocol/locate.wick.h"
#include "protocol/safety_times.h"
#include "protocol/visitor_pass.h"
#include "wick/jobs.h"
#include "wick/processes.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

// A user with a session of their own, on the test's loop.
struct User {
  User(SimCluster& cluster, const Capability& root)
      : passes(must(must(Admin::of(cluster.client()))
                        .add_account("artist", {ObjectKind::file_pass, ObjectKind::run_pass}))),
        session(must(Session::open(cluster.loop(), cluster.address(), {.pass = passes.at(0)}))),
        client{*session, {root, passes.at(0), passes.at(1)}} {}

  std::vector<Capability> passes;
  std::unique_ptr<Session> session;
  Client client;
};

void remove_user(SimCluster& cluster) { must(must(Admin::of(cluster.client())).remove_account("artist")); }

TEST(Removal, EndsEveryNotedCapabilityAndWarmCache) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability home = names.make("/home");
    const Entry cached = must(names.write(names.at("/home/cached"), "1"));
    const Entry stored = must(names.write(names.at("/home/stored"), std::string(300'000, 'x')));
    User user(cluster, home);
    NameSpace theirs(user.client);
    MountModel mount(user.client);
    cluster.loop().sleep_for(1s);
    // The holders have their verdicts on the file by now.
    must(names.read(names.at("/home/stored")));
    Threads keeping_warm(cluster.loop());
    keeping_warm.spawn([&] {
      for (;; cluster.loop().sleep_for(20ms)) {
        std::ignore = mount.version(home, "cached");
        std::ignore = Files(user.client).read(cached.file(), 0, 1);
      }
    });
    cluster.loop().sleep_for(1s);
    EXPECT_OK(Files(user.client).read(cached.file(), 0, 1));
    remove_user(cluster);

    EXPECT_CODE(mount.version(home, "cached"), Code::bad_capability);
    EXPECT_CODE(Files(user.client).read(cached.file(), 0, 1), Code::bad_capability);
    EXPECT_CODE(Files(user.client).read(stored.file(), 0, 1), Code::bad_capability);
    EXPECT_CODE(theirs.rename(theirs.at("/cached"), theirs.at("/moved")), Code::bad_capability);
    EXPECT_CODE(theirs.unlink(theirs.at("/stored")), Code::bad_capability);
    EXPECT_CODE(object::destroy(user.session->kernel(), stored.capability, kNever), Code::bad_capability);
    // A job of theirs calls with its processor's pass.
    EXPECT_CODE(Names({cluster.client().session, user.client.login}).unlink({home, {"stored"}}),
                Code::bad_capability);
    EXPECT_EQ(must(names.read(names.at("/home/cached"))), "1");
  });
}

TEST(Renewal, FreesTheOldLoginsLocks) {
  with_names([](SimCluster& cluster, NameSpace&) {
    constexpr LockRange kAll{.mode = LockMode::exclusive};
    User user(cluster, cluster.login().root);
    const Client thief = Claimant::for_client(user.client);
    const Client other = Claimant::for_client(cluster.client());
    FileLock held(thief, 77, proto::LockRequest::FLOCK, {});
    FileLock wanted(other, 77, proto::LockRequest::FLOCK, {});
    ASSERT_FALSE(must(held.lock(1, kAll, false)));
    ASSERT_TRUE(must(wanted.lock(1, kAll, false)));
    must(must(Admin::of(cluster.client())).renew_account("artist", Admin::OldJobs::go_on));
    EXPECT_FALSE(must(wanted.lock(1, kAll, false)));
  });
}

TEST(Renewal, WaitsForTheOldLoginsChanges) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    User user(cluster, names.make("/home"));
    NameSpace theirs(user.client);
    // The change waits at the server until this claim's holder has been silent for long enough.
    proto::ClaimDirectoryRequest claim;
    claim.mutable_origin()->set_claimant(77);
    claim.mutable_terms()->set_id(77);
    claim.mutable_terms()->set_port(PortKey::from_secret(Secret{7}).port.wire());
    const Client& admin = cluster.client();
    must(proto::DirectoryStub(admin.session.kernel())
             .claim_directory(user.client.login.root, claim, {admin.deadline()}));
    Threads changing(cluster.loop());
    bool ended = false;
    changing.spawn([&] {
      std::ignore = theirs.put("/late", "1");
      ended = true;
    });
    cluster.loop().sleep_for(100ms);
    ASSERT_FALSE(ended);
    must(must(Admin::of(admin)).renew_account("artist", Admin::OldJobs::go_on));
    cluster.loop().sleep_for(10ms);
    EXPECT_TRUE(ended);
  });
}

TEST(Removal, EndsTheUseOfJobsAndSegments) {
  SimCluster cluster(1, {.processors = 1});
  cluster.run([&] {
    User user(cluster, cluster.login().root);
    const Capability segment = must(Processes(cluster.client()).create_segment("p0", 10));
    const Capability job = must(Jobs(cluster.client()).submit(Command{{"true"}}));
    for (const Capability& shared : {segment, job})
      EXPECT_OK(object::info(user.session->kernel(), shared, kNever));
    remove_user(cluster);
    for (const Capability& shared : {segment, job})
      EXPECT_CODE(object::info(user.session->kernel(), shared, kNever), Code::bad_capability);
  });
}

TEST(Removal, EndsCallsToUsersServicesAlsoFromJobs) {
  SimCluster cluster(1, {.processors = 1});
  cluster.run([&] {
    User user(cluster, cluster.login().root);
    int executions = 0;
    sim::Machine& host = cluster.world().add_machine("host");
    host.start([&] {
      const auto session = must(Session::open(host.loop(), cluster.address(), {}));
      std::ignore = must(UserService::open({*session, cluster.login()}, Secret{1}))->serve([&](auto&&...) {
        ++executions;
        return Bytes();
      });
    });
    const Capability service = must(must(UserService::open(cluster.client(), Secret{1}))->capability(1));
    const auto call = [&](const Client& client) {
      return call_handler(client.session.kernel(), service, 1, {}, client.deadline());
    };
    const auto call_for_job = [&](const Client& processor) {
      return call_handler_for_job({processor.session, user.client.login}, service, 1, {},
                                  processor.deadline());
    };
    EXPECT_OK(call(user.client));
    cluster.on("p0", [&](Client& processor) {
      EXPECT_OK(call_for_job(processor));
      EXPECT_CODE(call(processor), Code::bad_capability);
    });
    remove_user(cluster);
    EXPECT_CODE(call(user.client), Code::bad_capability);
    EXPECT_CODE(object::revoke(user.session->kernel(), service, user.client.deadline()),
                Code::bad_capability);
    cluster.on("p0", [&](Client& processor) { EXPECT_CODE(call_for_job(processor), Code::bad_capability); });
    EXPECT_EQ(executions, 2);
    EXPECT_OK(call(cluster.client()));
    host.kill();
  });
}

TEST(Removal, EndsTheUsersOwnServiceAtOnce) {
  SimCluster cluster(1);
  cluster.run([&] {
    User user(cluster, cluster.login().root);
    const auto own = must(UserService::open(user.client, Secret{1}));
    Threads serving(cluster.loop());
    serving.spawn([&] { std::ignore = own->serve([](auto&&...) { return Bytes(); }); });
    const Capability service = must(own->capability(1));
    const auto call = [&] {
      return call_handler(cluster.client().session.kernel(), service, 1, {}, cluster.loop().now() + 5s);
    };
    EXPECT_OK(call());
    // This puts the removal just after a renewal of the port's lease.
    cluster.loop().sleep_for(kPortRenewalPeriod);
    remove_user(cluster);
    EXPECT_FALSE(call());
  });
}

TEST(Removal, EndsFetchingFromPeers) {
  SimCluster cluster(1, {.processors = 1});
  cluster.run([&] {
    NameSpace names(cluster.client());
    const Entry saved = must(names.write(names.at("/large"), std::string(8 << 20, 'x')));
    const files::OpenFile file = must(files::OpenFile::from(saved.file()));
    Loop& loop = cluster.loop();
    files::ChunkCache chunks(loop, 8 << 20);
    files::Peers peer(cluster.client().session, chunks);
    chunks.put(file.key({0, 0}), Bytes(std::string(files::kChunkSize, 'x')));
    proto::PeerRequest request;
    request.set_name(*peer.share(file));
    const auto fetch = [&](Session& session) {
      session.kernel().hint(peer.port(), cluster.client().session.kernel().address());
      return proto::PeerCacheStub(session.kernel()).fetch({peer.port()}, request, {});
    };
    User user(cluster, cluster.login().root);
    EXPECT_OK(fetch(*user.session));
    remove_user(cluster);
    EXPECT_CODE(fetch(*user.session), Code::io);
    EXPECT_CODE(fetch(*must(Session::open(loop, cluster.address(), {}))), Code::io);

    cluster.on("p0", [&](Client& processor) { EXPECT_OK(fetch(processor.session)); });
    must(object::revoke(cluster.client().session.kernel(), cluster.config("p0").pool_pass, kNever));
    cluster.on("p0", [&](Client& processor) { EXPECT_CODE(fetch(processor.session), Code::io); });
  });
}

TEST(Removal, APassThatAServiceWasShownIsGoodNowhereElse) {
  SimCluster cluster(1, {.processors = 1});
  cluster.run([&] {
    Kernel& kernel = cluster.client().session.kernel();
    const PortKey key = PortKey::from_secret(Secret{2});
    std::optional<Capability> shown;
    sim::Machine& host = cluster.world().add_machine("host");
    host.start([&] {
      const auto session = must(Session::open(host.loop(), cluster.address(), {}));
      const Server noting(session->kernel(), key, [&](Call& call, const Server::Proceed&) -> Result<Message> {
        shown = call.pass;
        return Message();
      });
      kernel.hint(key.port, session->kernel().address());
      std::ignore = must(UserService::open({*session, cluster.login()}, Secret{1}))->serve([](auto&&...) {
        return Bytes();
      });
    });
    const Capability service = must(must(UserService::open(cluster.client(), Secret{1}))->capability(1));
    EXPECT_OK(call_handler(kernel, service, 1, {}, kNever));
    EXPECT_OK(call_handler(kernel, {key.port}, 1, {}, kNever));
    ASSERT_TRUE(shown);

    const auto without_login = must(Session::open(cluster.loop(), cluster.address(), {}));
    const auto replay = [&](const Capability& pass) {
      return without_login->kernel().trans(service, 1, {pass.wire(), {}}, {});
    };
    EXPECT_CODE(replay(*shown), Code::bad_capability);
    shown->port = service.port;
    EXPECT_CODE(replay(*shown), Code::bad_capability);
    EXPECT_OK(replay(*visitor_pass(cluster.login().file_pass, service.port)));
    shown->port = cluster.login().file_pass.port;
    EXPECT_CODE(object::info(kernel, *shown, kNever), Code::bad_capability);
    host.kill();
  });
}

TEST(Removal, ACallWithNoPassOrAWeakOrAlteredOneIsRefused) {
  SimCluster cluster(1);
  cluster.run([&] {
    Capability altered = cluster.login().file_pass;
    ++altered.object;
    for (const auto& pass :
         {std::optional<Capability>(), cluster.login().file_pass.restricted(kRead), std::optional(altered)}) {
      const auto session = must(Session::open(cluster.loop(), cluster.address(), {.pass = pass}));
      EXPECT_CODE(object::info(session->kernel(), cluster.login().root, kNever), Code::bad_capability);
    }
  });
}

// The call gives no root, as earlier releases' did not.
TEST(Removal, AnOldAccountAdoptsItsRootAndTheServersRevokeItWhereverItGoes) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/users");
    const Capability root = names.make("/users/artist");
    const proto::LocateStub locate(cluster.client().session.kernel());
    proto::AccountRequest request;
    request.set_name("artist");
    must(locate.add_account(*cluster.login().admin_pass, request, {}));
    for (const std::string& server : cluster.names(Role::server)) cluster.restart(server);
    cluster.wait_until_serving();
    cluster.loop().sleep_for(3s);
    must(names.rename(names.at("/users/artist"), names.at("/moved")));

    must(locate.remove_account(*cluster.login().admin_pass, request, {}));
    cluster.restart(cluster.leader(kLocateGroup));
    cluster.wait_until_serving();
    cluster.loop().sleep_for(3s);
    EXPECT_CODE(object::info(cluster.client().session.kernel(), root, kNever), Code::bad_capability);
    EXPECT_OK(names.put("/moved/x", "1"));
  });
}

TEST(Removal, ASpentTicketOfAnEarlierReleaseAdmitsNoCall) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability ticket =
        must(must(Admin::of(cluster.client())).add_account("processor:old", {ObjectKind::pool_pass})).at(0);
    const proto::Granted granted =
        must(proto::LocateStub(cluster.client().session.kernel()).redeem(ticket, {}, {}));
    const auto call_with = [&](const Capability& pass) {
      const auto session = must(Session::open(cluster.loop(), cluster.address(), {.pass = pass}));
      return object::info(session->kernel(), cluster.login().root, kNever);
    };
    EXPECT_CODE(call_with(ticket), Code::bad_capability);
    EXPECT_OK(call_with(must(Capability::from_wire(granted.capability()))));
  });
}

TEST(Removal, AJobsPassOutlivesItsLoginButCannotBecomeOne) {
  SimCluster cluster(1);
  cluster.run([&] {
    User user(cluster, cluster.login().root);
    Kernel& kernel = cluster.client().session.kernel();
    const Capability pass = job_pass(cluster.keys(), user.client.login.run_pass);
    must(must(Admin::of(cluster.client())).renew_account("artist", Admin::OldJobs::go_on));
    EXPECT_CODE(object::info(kernel, user.client.login.run_pass, kNever), Code::bad_capability);
    EXPECT_OK(object::info(kernel, pass, kNever));
    EXPECT_CODE(object::restrict(kernel, pass, kAllRights, kNever), Code::bad_capability);
    EXPECT_CODE(object::revoke(kernel, pass, kNever), Code::denied);
    remove_user(cluster);
    EXPECT_CODE(object::info(kernel, pass, kNever), Code::bad_capability);
  });
}

// Removing only the account is also what release 0.1 did.
TEST(Removal, IsFinishedByTheServersAndOutlastsTheirRestart) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability home = names.make("/home");
    must(names.put("/home/x", "1"));
    User user(cluster, home);
    proto::AccountRequest request;
    request.set_name("artist");
    must(proto::LocateStub(cluster.client().session.kernel())
             .remove_account(*cluster.login().admin_pass, request, {}));
    for (int restarts = 0; restarts < 2; ++restarts) {
      for (const std::string& server : cluster.names(Role::server)) cluster.restart(server);
      cluster.wait_until_serving();
      if (restarts == 0) cluster.loop().sleep_for(3s);
      EXPECT_CODE(Names(user.client).lookup({home, {"x"}}), Code::bad_capability);
    }
  });
}

}  // namespace
}  // namespace wick::test
