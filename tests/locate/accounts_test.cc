#include <fmt/format.h>

#include "client/connect/admin.h"
#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "protocol/port_proof.h"
#include "support/sim_cluster.h"
#include "wick/files.h"

namespace wick::test {
namespace {

TEST(Accounts, ARemovedAccountsPassIsRefusedAtOnceByEveryServer) {
  SimCluster cluster(1);
  cluster.run([&] {
    Client client = cluster.client();
    Admin admin = must(Admin::of(client));
    client.login.file_pass = must(admin.add_account("artist", {ObjectKind::file_pass})).at(0);
    EXPECT_CODE(admin.add_account("artist", {}), Code::exists);
    for (int file = 0; file < 10; ++file) EXPECT_OK(Files(client).create(Bytes(std::string(100'000, 'x'))));
    EXPECT_OK(admin.remove_account("artist"));
    for (int file = 0; file < 10; ++file) {
      EXPECT_CODE(Files(client).create(Bytes(std::string(100'000, 'x'))), Code::bad_capability);
    }
    EXPECT_CODE(admin.remove_account("artist"), Code::not_found);
    EXPECT_CODE(admin.remove_account("admin"), Code::denied);
  });
}

TEST(Accounts, OnlyAnAdminPassManagesThem) {
  SimCluster cluster(1);
  cluster.run([&] {
    Admin pretender(cluster.client().session, cluster.login().run_pass, 10s);
    EXPECT_CODE(pretender.add_account("x", {ObjectKind::admin_pass}), Code::denied);
    EXPECT_CODE(pretender.accounts(), Code::denied);
    EXPECT_CODE(pretender.set_server_state("s0", proto::ServerRecord::GONE), Code::denied);
    Admin admin = must(Admin::of(cluster.client()));
    EXPECT_CODE(admin.add_account("x", {ObjectKind::server_pass}), Code::invalid);
    EXPECT_CODE(admin.set_server_state("s0", proto::ServerRecord::GONE), Code::invalid);
  });
}

TEST(Accounts, AListingOfSeveralPagesHasEachOnce) {
  SimCluster cluster(1);
  cluster.run([&] {
    Admin admin = must(Admin::of(cluster.client()));
    std::vector<std::string> expected;
    for (int number = 0; number < 1100; ++number) {
      expected.push_back(fmt::format("{}{:04}", number < 600 ? "A" : "z", number));
      must(admin.add_account(expected.back(), {ObjectKind::run_pass}));
    }
    expected.insert(expected.begin() + 600, "admin");
    std::vector<std::string> listed;
    for (const proto::Account& account : must(admin.accounts())) listed.push_back(account.name());
    EXPECT_EQ(listed, expected);
  });
}

TEST(Registration, NeedsThePortsKey) {
  SimCluster cluster(1);
  cluster.run([&] {
    Client& client = cluster.client();
    const auto map = must(client.session.locator().map(client.deadline()));
    proto::Registration registration;
    *registration.mutable_proof() = must(prove_port(PortKey::from_secret({8}), map->locate_key()));
    registration.mutable_proof()->set_public_key(std::string(view_of(PortKey::from_secret({16}).public_key)));
    EXPECT_CODE(proto::LocateStub(client.session.kernel())
                    .enlist(client.login.run_pass, registration, {client.deadline()}),
                Code::denied);
  });
}

}  // namespace
}  // namespace wick::test
