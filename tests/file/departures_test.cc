// A save is acknowledged only with two copies on servers that stay, whoever leaves while it is under way.
#include "servers/catalogue/departures.h"

#include "client/connect/admin.h"
#include "file/file_testing.h"
#include "protocol/file.pb.h"
#include "protocol/record.h"
#include "wick/names.h"

namespace wick::test {
namespace {

using proto::ServerRecord;

void set_state(SimCluster& cluster, const std::string& server, ServerRecord::State state) {
  EXPECT_OK(must(Admin::of(cluster.client())).set_server_state(server, state));
}

// Whether `wick server retire` would let it go now.
bool is_spare(SimCluster& cluster, const std::string& name) {
  ServerNode& server = *cluster.server(name);
  bool spare = false;
  cluster.on(name, [&](Client& client) {
    spare = server.files().files_placed_on(cluster.config(name).id, client.deadline()) == 0U &&
            server.files().open_uploads() == 0;
  });
  for (GroupId group = 0; group < kFoundedGroups; ++group)
    spare &= !server.context().replicas.status(group).member;
  return spare;
}

void retire(SimCluster& cluster, const std::string& name) {
  set_state(cluster, name, ServerRecord::RETIRING);
  ASSERT_TRUE(becomes(cluster, [&] { return is_spare(cluster, name); }));
  set_state(cluster, name, ServerRecord::GONE);
  cluster.kill(name);
}

void expel(SimCluster& cluster, const std::string& name) {
  set_state(cluster, name, ServerRecord::GONE);
  cluster.kill(name);
  cluster.loop().sleep_for(2s);
}

void begin_retiring(SimCluster& cluster, const std::string& name) {
  set_state(cluster, name, ServerRecord::RETIRING);
  ASSERT_TRUE(becomes(cluster, [&] { return is_spare(cluster, name); }));
}

std::vector<std::string> holders_of_upload(const Upload& upload) {
  std::vector<std::string> names;
  const auto proof = parse_record<proto::UploadProof>(upload.proof);
  for (const proto::Receipt& receipt : proof.receipts())
    names.push_back("s" + std::to_string(receipt.server() - 1));
  return names;
}

TEST(Departures, TheUploadsOfABatchAreRenewedTogether) {
  // The servers fetch the bytes from a holder that is retiring. If both holders have gone, the client sends
  // them.
  for (const bool holders_remain : {true, false}) {
    SCOPED_TRACE(holders_remain);
    SimCluster cluster(1, {.servers = 5});
    cluster.run([&] {
      Client& client = cluster.client();
      std::vector<std::unique_ptr<Draft>> drafts;
      std::vector<NameChange> changes;
      for (int file = 0; file < 100; ++file) {
        const auto& draft = drafts.emplace_back(Files(client).draft());
        must(draft->write(0, random_bytes(file, 40'000)));
        changes.push_back({std::to_string(file), must(draft->upload())});
      }
      for (const char* server : {"s3", "s4"})
        holders_remain ? begin_retiring(cluster, server) : expel(cluster, server);
      ASSERT_TRUE(cluster.wait_until_serving());
      cluster.world().network().delay = 5ms;
      const Instant began = cluster.loop().now();
      EXPECT_OK(Names(client).change(client.login.root, changes));
      EXPECT_LT(cluster.loop().now() - began, 200 * 10ms)
          << "one after another, each takes three round trips";
    });
  }
}

TEST(Departures, HoldersThatLeaveBetweenUploadAndCommitAreReplaced) {
  uint64_t seed = 0;
  for (const auto leave : {retire, expel, begin_retiring}) {
    for (const size_t leavers : {1, 2}) {
      for (const size_t size : {size_t{100'000}, 12 * kChunk}) {
        SCOPED_TRACE(++seed);
        SimCluster cluster(seed, {.servers = 5});
        cluster.run([&] {
          Client& client = cluster.client();
          const std::string data = random_bytes(seed, size);
          const auto draft = Files(client).draft();
          must(draft->write(0, data));
          const Upload upload = must(draft->upload());
          std::vector<std::string> leaving = holders_of_upload(upload);
          leaving.resize(leavers);
          for (const std::string& name : leaving) leave(cluster, name);

          Names names(client);
          const File file = size > kChunk ? must(Files(client).commit(upload))
                                          : must(names.save(must(names.target("/f")), upload)).file();
          const std::vector<std::string> holders = holders_of(cluster, file);
          EXPECT_EQ(holders.size(), 2);
          EXPECT_EQ(std::ranges::find_first_of(holders, leaving), holders.end());
          EXPECT_TRUE(has_two_good_copies(cluster, {file, data}));
        });
      }
    }
  }
}

TEST(Departures, EveryNameGroupHasCommittedOneWhenItsExpulsionIsFinished) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    set_state(cluster, "s4", ServerRecord::GONE);
    EXPECT_OK(must(Admin::of(cluster.client())).finish_removals());
    for (GroupId group = kFirstNameGroup; group < kFoundedGroups; ++group) {
      const std::string leader = cluster.leader(group);
      cluster.on(leader, [&](Client& /*client*/) {
        const auto departures = must(cluster.server(leader)->context().replicas.group(group).query(
            [](View& view) -> Result<proto::Departures> { return files::read_departures(view); }));
        EXPECT_TRUE(files::is_departing(departures, cluster.config("s4").id)) << group_name(group);
      });
    }
  });
}

TEST(Departures, ALargeDraftMovesOffItsServersBeforeTheyRetire) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    Fresh writer(cluster, {.file_cache_bytes = 1 << 20});
    const std::string data = random_bytes(1, 40 * kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data));
    cluster.loop().sleep_for(2s);
    std::vector<std::string> holders = cluster.names(Role::server);
    std::erase_if(holders,
                  [&](const std::string& name) { return volume_bytes(cluster, name) < data.size() / 2; });
    ASSERT_EQ(holders.size(), 2);
    for (const std::string& name : holders) retire(cluster, name);
    EXPECT_TRUE(has_two_good_copies(cluster, {must(writer.files().commit(must(draft->upload()))), data}));
  });
}

TEST(Departures, AnUploadThatHasExpiredIsMadeAgain) {
  SimCluster cluster(2);
  cluster.run([&] {
    Files files(cluster.client());
    const std::string data = random_bytes(1, 100'000);
    const auto draft = files.draft();
    must(draft->write(0, data));
    const Upload upload = must(draft->upload());
    ASSERT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) == 0; }));
    EXPECT_TRUE(has_two_good_copies(cluster, {must(files.commit(upload)), data}));
  });
}

}  // namespace
}  // namespace wick::test
