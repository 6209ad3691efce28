// The versions of a file share the chunks that they have in common, and each outlives the others.
#include "file/file_testing.h"
#include "protocol/file.wick.h"

namespace wick::test {
namespace {

constexpr size_t kSize = 40 * kChunk + 1000;

// Each by a client of its own, which has nothing cached.
std::vector<Saved> versions(SimCluster& cluster, size_t count) {
  std::vector<Saved> all = {save(cluster.client(), 1, kSize)};
  while (all.size() < count) {
    Fresh editor(cluster);
    all.push_back(edit(editor.client(), all.back(),
                       all.size() % 2 ? all.back().data.size() : all.size() * kChunk, "edit"));
  }
  return all;
}

TEST(Sharing, AnEditOrAnAppendStoresAboutOneChunk) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    const std::vector<Saved> all = versions(cluster, 11);
    EXPECT_LT(cluster.world().total("file_bytes_received_total"), 2 * (kSize + 6 * kChunk));
    EXPECT_LT(cluster.world().total("file_bytes_served_total"), 6 * kChunk);
    expect_two_good_copies(cluster, all);
  });
}

TEST(Sharing, BorrowedChunksSurviveALossOfPowerEverywhere) {
  SimCluster cluster(2);
  cluster.run([&] {
    const std::vector<Saved> all = versions(cluster, 4);
    for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).lose_power();
    for (const std::string& name : cluster.names(Role::server)) cluster.start(name);
    Fresh reader(cluster);
    EXPECT_TRUE(reads_as(reader.client(), all.back().file, all.back().data));
    ASSERT_TRUE(becomes_whole(cluster));
    expect_two_good_copies(cluster, all);
    EXPECT_GT(cluster.world().total("file_borrowed_chunks_recovered_total"), 0);
    EXPECT_EQ(cluster.world().total("file_bytes_restored_total"), 0);
  });
}

TEST(Sharing, ChunksStaySharedThroughErasingCompactionAndARebuiltIndex) {
  SimCluster cluster(3);
  cluster.run([&] {
    // Written at the same time, so that the volumes of the first version become wasteful.
    Threads filler(cluster.loop());
    std::vector<Saved> garbage;
    for (int seed = 2; seed < 8; ++seed)
      filler.spawn([&, seed] { garbage.push_back(save(cluster.client(), seed, kSize)); });
    std::vector<Saved> all = versions(cluster, 6);
    filler.join();
    ASSERT_TRUE(gets_third_copies(cluster));
    garbage.push_back(all.front());
    all.erase(all.begin());
    for (const Saved& saved : garbage) destroy(cluster, saved);
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) < 3 * kSize * 3 / 2; }));
    EXPECT_GT(cluster.world().total("file_volumes_compacted_total"), 0);

    for (const std::string& name : cluster.names(Role::server))
      cluster.machine(name).flip_disk_bits("holdings", 20);
    EXPECT_TRUE(becomes(cluster, [&] { return cluster.world().total("file_index_rebuilds_total") >= 2; }));
    cluster.loop().sleep_for(2min);
    expect_two_good_copies(cluster, all);
    EXPECT_EQ(cluster.world().total("file_bytes_restored_total"), 0);

    for (const Saved& saved : all) destroy(cluster, saved);
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) == 0; }));
  });
}

TEST(Sharing, AnEditIsSavedWhileAHolderOfItsBaseIsDown) {
  SimCluster cluster(4);
  cluster.run([&] {
    const Saved base = save(cluster.client(), 1, kSize);
    cluster.kill(holders_of(cluster, base.file).front());
    Fresh editor(cluster);
    EXPECT_TRUE(has_two_good_copies(cluster, edit(editor.client(), base, 5, "edit")));
  });
}

void complain_of_every_chunk(SimCluster& cluster, const std::string& holder, const Saved& saved) {
  const files::OpenFile file = must(files::OpenFile::from(saved.file));
  proto::ReadRequest request;
  request.set_complaint(true);
  for (size_t offset = 0; offset < saved.data.size(); offset += kChunk)
    *request.add_chunks() = file.request_for(files::sha256(saved.data.substr(offset, kChunk)));
  const Port port = must(Port::from_wire(cluster.config(holder).server_record().port()));
  must(proto::StorageStub(cluster.client().session.kernel())
           .read({port}, request, {cluster.client().deadline()}));
}

void check_that_seen_damage_is_not_lent(uint64_t seed) {
  SCOPED_TRACE(seed);
  SimCluster cluster(seed);
  cluster.run([&] {
    const Saved first = save(cluster.client(), 1, kSize);
    const std::vector<std::string> holders = holders_of(cluster, first.file);
    ASSERT_TRUE(gets_third_copies(cluster));
    // The editor then has the bytes that it needs, and so sees no damage.
    ASSERT_TRUE(reads_as(cluster.client(), first.file, first.data));
    // Holders check a new file's tree within five seconds, and would see damage there.
    cluster.loop().sleep_for(6s);
    // A scrub would mend both versions, so the rest happens between two rounds.
    const auto scrubs = [&] { return cluster.world().total("file_scrubs_total"); };
    ASSERT_TRUE(becomes(cluster, [&] { return scrubs() >= std::ssize(cluster.names(Role::server)); }));
    cluster.on(holders[0], [&](Client&) {
      auto& machine = cluster.machine(holders[0]);
      for (const std::string& name : must(machine.disk().list("volumes")))
        if (name != "OWNER") machine.flip_disk_bits("volumes/" + name, 5);
    });
    const Saved second = edit(cluster.client(), first, 0, "edit");
    const auto borrowed = [&] {
      return cluster.machine(holders[0]).loop().counter("file_chunks_borrowed_total");
    };
    ASSERT_TRUE(gets_third_copies(cluster));
    const int64_t when_unseen = borrowed();

    EXPECT_FALSE(has_two_good_copies(cluster, first));
    EXPECT_FALSE(has_two_good_copies(cluster, second));
    const auto draft = Files(cluster.client()).draft(&second.file);
    must(draft->write(0, "more"));
    // Only the first version is complained of. The other disks stall, so that nothing is mended yet.
    for (const std::string& name : cluster.names(Role::server)) {
      if (name != holders[0]) cluster.machine(name).stall_disk(300ms);
    }
    complain_of_every_chunk(cluster, holders[0], first);
    Threads saving(cluster.loop());
    Saved third{{}, "more" + second.data.substr(4)};
    saving.spawn([&] { third.file = must(Files(cluster.client()).commit(must(draft->upload()))); });
    cluster.loop().sleep_for(100ms);
    EXPECT_GT(borrowed(), when_unseen);
    EXPECT_LT(borrowed(), 2 * when_unseen);
    saving.join();
    EXPECT_TRUE(has_two_good_copies(cluster, third));
    const int64_t scrubs_before = scrubs();
    EXPECT_TRUE(becomes(cluster, [&] { return bool(has_two_good_copies(cluster, second)); }));
    EXPECT_EQ(scrubs(), scrubs_before);
  });
}

TEST(Sharing, DamageThatHasBeenSeenIsNotPassedOnToTheNextVersion) {
  for (uint64_t seed = 1; seed <= 8; ++seed) check_that_seen_damage_is_not_lent(seed);
}

TEST(Sharing, ARevokedFileLendsNothing) {
  SimCluster cluster(5);
  cluster.run([&] {
    const Client& client = cluster.client();
    const Saved base = save(client, 1, 8 * kChunk);
    const auto draft = Files(client).draft(&base.file);
    must(draft->write(8 * kChunk, "more"));
    must(object::revoke(client.session.kernel(), base.file.capability, client.deadline()));
    EXPECT_CODE(draft->upload(), Code::bad_capability);
  });
}

}  // namespace
}  // namespace wick::test
