// Saving and reading whole files, and who may.
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "file/file_testing.h"
#include "protocol/file.pb.h"
#include "support/seeds.h"
#include "wick/names.h"

namespace wick::test {
namespace {

TEST(Reading, EverySizeAndRangeComesBackExactlyUnderLoss) {
  SimCluster cluster(1);
  cluster.run([&] {
    cluster.world().network().loss = 0.02;
    for (const size_t size :
         {size_t{0}, size_t{1}, kChunk - 1, kChunk, kChunk + 1, 8 * kChunk, 21 * kChunk + 5}) {
      const Saved saved = save(cluster.client(), size, size);
      EXPECT_TRUE(has_two_good_copies(cluster, saved));
      Fresh cold(cluster);
      for (const size_t offset : {size + 7, size, size - size / 5, size / 2}) {
        const Bytes part = must(cold.files().read(saved.file, offset, kChunk + 9));
        EXPECT_TRUE(part.view() == Bytes(saved.data).slice(offset, kChunk + 9).view());
      }
      EXPECT_TRUE(reads_as(cold.client(), must(cold.files().open(saved.file.capability)), saved.data));
    }
  });
}

TEST(Reading, AFileLargerThanTheCacheStreamsThroughIt) {
  SimCluster cluster(2);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 40 * kChunk);
    Fresh cold(cluster, {.file_cache_bytes = 8 * kChunk});
    std::string seen;
    EXPECT_OK(cold.files().stream(saved.file, 0, UINT64_MAX, [&](const Bytes& part) -> Result<void> {
      EXPECT_LE(cluster.loop().counter("file_cache_bytes"), 8 * kChunk);
      seen += part.view();
      return {};
    }));
    EXPECT_TRUE(seen == saved.data);
    EXPECT_EQ(cluster.world().total("file_bytes_served_total"), saved.data.size() + 40 * sizeof(files::Hash));
  });
}

TEST(Reading, PrefetchedSmallFilesTakeOneRoundTripTogether) {
  SimCluster cluster(3);
  cluster.run([&] {
    std::vector<Saved> saved;
    std::vector<File> files;
    files.reserve(200);
    for (size_t index = 0; index < 200; ++index)
      files.push_back(saved.emplace_back(save(cluster.client(), index, 500)).file);
    cluster.world().network().delay = 2ms;
    cluster.on("w0", [&](Client& client) {
      EXPECT_TRUE(reads_as(client, files.back(), saved.back().data));
      const Instant started = client.session.loop().now();
      Files(client).prefetch(files);
      for (const Saved& one : saved) EXPECT_TRUE(reads_as(client, one.file, one.data));
      // Opening channels and asking for permission take round trips too, but not one for each file.
      EXPECT_LT(client.session.loop().now() - started, 15 * 4ms);
    });
  });
}

std::vector<File> files_of(const std::vector<Saved>& saved) {
  std::vector<File> files(saved.size());
  std::ranges::transform(saved, files.begin(), &Saved::file);
  return files;
}

TEST(Reading, APrefetchLargerThanItsWindowBringsEveryFileOnce) {
  SimCluster cluster(8);
  cluster.run([&] {
    std::vector<Saved> saved(100);
    for (size_t index = 0; index < saved.size(); ++index)
      saved[index] = save(cluster.client(), index, 40'000);
    cluster.world().network().delay = 500us;
    Fresh cold(cluster, {.file_cache_bytes = 8 << 20});
    EXPECT_TRUE(reads_as(cold.client(), saved[0].file, saved[0].data));
    cluster.loop().sleep_for(100ms);
    const int64_t before = cluster.world().total("file_bytes_served_total");
    cold.files().prefetch(files_of(saved));
    cluster.loop().sleep_for(1s);
    const int64_t served = cluster.world().total("file_bytes_served_total");
    for (const Saved& one : saved) EXPECT_TRUE(reads_as(cold.client(), one.file, one.data));
    EXPECT_EQ(cluster.world().total("file_bytes_served_total"), served);
    EXPECT_EQ(served - before, 99 * 40'000);
  });
}

TEST(Reading, APrefetchBringsVerdictsToASessionThatHasNoMapYet) {
  SimCluster cluster(12);
  cluster.run([&] {
    const std::vector<File> files = files_of(save_mixture(cluster.client(), 4));
    Fresh cold(cluster);
    Session& session = cold.client().session;
    ASSERT_EQ(session.locator().known()->group_ports_size(), 0);
    cold.files().prefetch(files);
    cluster.loop().sleep_for(100ms);
    for (const File& file : files) EXPECT_TRUE(session.permits().known(file.capability));
  });
}

TEST(Reading, APrefetchPassesOverASilentHolderInAFewRoundTrips) {
  for (const uint64_t seed : seeds(12)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.servers = 8});
    cluster.run([&] {
      std::vector<Saved> saved(300);
      for (size_t index = 0; index < saved.size(); ++index)
        saved[index] = save(cluster.client(), index, 40'000);
      cluster.world().network().delay = 500us;
      // Verdicts must not depend on the server that stops.
      std::erase_if(saved, [&](const Saved& one) {
        return cluster.leader(group_of(one.file.capability.object)) == "s1";
      });
      cluster.machine("s1").pause();
      cluster.on("w0", [&](Client& client) {
        const Instant started = client.session.loop().now();
        Files(client).prefetch(files_of(saved));
        for (const Saved& one : saved) EXPECT_TRUE(reads_as(client, one.file, one.data));
        EXPECT_LT(client.session.loop().now() - started, 35ms);
      });
      EXPECT_GT(cluster.world().total("file_batches_split_total"), 0);
    });
  }
}

TEST(Reading, AFileThatIsReadAsItArrivesIsNotTakenForDamaged) {
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh reader(cluster);
    must(parallel_for(cluster.loop(), 1000, 8, [&](size_t index) -> Result<void> {
      const Saved saved = save(cluster.client(), index, 100);
      cluster.loop().sleep_for(1us * cluster.loop().random_below(3000));
      EXPECT_TRUE(reads_as(reader.client(), saved.file, saved.data));
      return {};
    }));
    cluster.loop().sleep_for(1s);
    EXPECT_EQ(cluster.world().total("file_blobs_mended_total"), 0);
  });
}

TEST(Reading, ScatteredReadsBringAWholeProgramOnceThatIsCheaper) {
  SimCluster cluster(10);
  cluster.run([&] {
    const File program =
        must(Files(cluster.client()).create(Bytes("\177ELF" + random_bytes(1, 40 * kChunk - 4))));
    Fresh cold(cluster);
    const auto chunks_served_after = [&](std::initializer_list<uint64_t> chunks) {
      for (const uint64_t chunk : chunks) EXPECT_OK(cold.files().read(program, chunk * kChunk, 10));
      cluster.loop().sleep_for(1s);
      return cluster.world().total("file_bytes_served_total") / kChunk;
    };
    const auto at_its_start = chunks_served_after({0});
    EXPECT_EQ(chunks_served_after({30, 7, 7, 30, 19}), at_its_start + 3);
    EXPECT_EQ(chunks_served_after({12}), 40);
  });
}

TEST(Reading, AFileThatIsReadAgainDoesNotKeepItsWholeBatchInMemory) {
  SimCluster cluster(11);
  cluster.run([&] {
    files::ChunkCache cache(cluster.loop(), 1 << 20);
    const Bytes batch(random_bytes(1, 400'000));
    const auto key = [](uint64_t object) { return files::ChunkKey{object, 0, {}, {}}; };
    {
      const auto buffer = cache.share(batch);
      for (uint64_t file = 0; file < 100; ++file)
        cache.put(key(file), batch.slice(file * 4000, 4000), buffer);
    }
    for (uint64_t file = 1; file < 100; ++file) cache.take(key(file));
    EXPECT_GT(cache.used(), batch.size());
    cluster.loop().sleep_for(2s);
    EXPECT_TRUE(cache.find(key(0)).value_or(Bytes()).view() == batch.view().substr(0, 4000));
    EXPECT_LT(cache.used(), 5000);
  });
}

TEST(Reading, OneLongReadAsksForAllItsChunksAtOnceHoweverSmallTheCache) {
  SimCluster cluster(12);
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 * kChunk);
    const auto time_with = [&](size_t cache_bytes) {
      Fresh cold(cluster, {.file_cache_bytes = cache_bytes});
      const Instant started = cluster.loop().now();
      EXPECT_TRUE(must(cold.files().read(saved.file, 1, saved.data.size())).view() == saved.data.substr(1));
      return cluster.loop().now() - started;
    };
    cluster.world().network().delay = 2ms;
    const Duration with_room = time_with(256 * kChunk);
    EXPECT_LT(time_with(4 * kChunk), with_room + 4ms);
  });
}

TEST(Reading, NoCacheOrHolderServesABadCapability) {
  SimCluster cluster(4);
  cluster.run([&] {
    const Saved secret = save(cluster.client(), 1, 3 * kChunk);
    const Saved own = save(cluster.client(), 2, 3 * kChunk);
    Fresh cold(cluster);
    for (Client* client : {&cluster.client(), &cold.client()}) {
      const auto read_with = [&](const Capability& capability) {
        return Files(*client).read({capability, secret.file.size, secret.file.content}, 0, 10);
      };
      Capability forged = secret.file.capability;
      forged.check[0] ^= 1;
      EXPECT_CODE(read_with(forged), Code::bad_capability);
      Capability widened = *secret.file.capability.restricted(0);
      EXPECT_CODE(read_with(widened), Code::denied);
      widened.rights = kRead;
      EXPECT_CODE(read_with(widened), Code::bad_capability);
      EXPECT_CODE(read_with(own.file.capability), Code::bad_capability);
      EXPECT_OK(read_with(*secret.file.capability.restricted(kRead)));
    }
  });
}

TEST(Reading, RevokeAndDestroyReachEveryCacheBeforeTheyReturn) {
  SimCluster cluster(5);
  cluster.run([&] {
    Client& owner = cluster.client();
    Saved saved = save(owner, 1, 5000);
    const auto read_on_w0 = [&] {
      Result<Bytes> last;
      cluster.on("w0", [&](Client& client) {
        last = Files(client).read(saved.file, 0, 10);
        for (int again = 0; last && again < 50; ++again) EXPECT_OK(Files(client).read(saved.file, 0, 10));
      });
      return last;
    };
    EXPECT_OK(read_on_w0());
    const Capability renewed =
        must(object::revoke(owner.session.kernel(), saved.file.capability, owner.deadline()));
    EXPECT_CODE(read_on_w0(), Code::bad_capability);
    EXPECT_CODE(Fresh(cluster).files().read(saved.file, 0, 10), Code::bad_capability);
    saved.file.capability = renewed;
    EXPECT_OK(read_on_w0());
    EXPECT_OK(object::destroy(owner.session.kernel(), renewed, owner.deadline()));
    EXPECT_CODE(read_on_w0(), Code::not_found);
    EXPECT_CODE(Fresh(cluster).files().read(saved.file, 0, 10), Code::not_found);
  });
}

TEST(Reading, OnlyTwoGenuineReceiptsMakeAFile) {
  SimCluster cluster(6);
  cluster.run([&] {
    Files files(cluster.client());
    const auto draft = files.draft();
    EXPECT_OK(draft->write(0, random_bytes(1, 100'000)));
    proto::UploadProof genuine;
    ASSERT_TRUE(genuine.ParseFromString(must(draft->upload()).proof));
    const std::vector<std::function<void(proto::UploadProof&)>> changes{
        [](auto& proof) { proof.mutable_receipts()->RemoveLast(); },
        [](auto& proof) { *proof.mutable_receipts(1) = proof.receipts(0); },
        [](auto& proof) { proof.mutable_receipts(1)->set_stamp(UINT64_MAX); },
        [](auto& proof) { proof.set_size(3); },
        [](auto& proof) { proof.mutable_root()->front() ^= 1; },
        [](auto& proof) { proof.mutable_blob()->front() ^= 1; }};
    for (const auto& change : changes) {
      proto::UploadProof proof = genuine;
      change(proof);
      EXPECT_CODE(files.commit({proof.SerializeAsString()}), Code::invalid);
    }
    Client stranger = cluster.client();
    stranger.login.file_pass.check[0] ^= 1;
    EXPECT_CODE(Files(stranger).commit({genuine.SerializeAsString()}), Code::bad_capability);
    EXPECT_CODE(Files(stranger).create(Bytes("x")), Code::bad_capability);
    EXPECT_CODE(files.commit({genuine.SerializeAsString(), Bytes("other bytes")}), Code::invalid);
    genuine.set_carried_bytes("other bytes");
    EXPECT_TRUE(reads_as(cluster.client(), must(files.commit({genuine.SerializeAsString()})),
                         random_bytes(1, 100'000)));
  });
}

TEST(Reading, NoCallWaitsASecondForAServerThatIsKilledOrPaused) {
  for (const uint64_t seed : seeds(6)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed);
    cluster.run([&] {
      const std::vector<Saved> saved = save_mixture(cluster.client(), 12);
      cluster.world().network().loss = 0.02;
      sim::Machine& victim = cluster.machine("s" + std::to_string(seed % 3));
      seed % 2 == 0 ? victim.kill() : victim.pause();
      const Instant started = cluster.loop().now();
      Fresh cold(cluster);
      EXPECT_OK(
          parallel_for(cluster.loop(), 2 * saved.size(), 2 * saved.size(), [&](size_t index) -> Result<void> {
            if (index < saved.size()) {
              EXPECT_TRUE(reads_as(cold.client(), saved[index].file, saved[index].data));
            } else {
              save(cluster.client(), index, 4096);
            }
            return {};
          }));
      EXPECT_LT(cluster.loop().now() - started, 1s);
    });
  }
}

TEST(Reading, ChunksThatAreAllLateShareTheirQuestionsToTheCatalogue) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, 8 << 20);
    Fresh cold(cluster);
    must(Files(cold.client()).read(saved.file, 0, 1));
    const std::vector<std::string> holders = holders_of(cluster, saved.file);
    for (const std::string& name : holders) cluster.machine(name).pause();
    cluster.loop().sleep_for(1s);
    Threads reading(cluster.loop());
    reading.spawn([&] { EXPECT_OK(Files(cold.client()).read(saved.file, 0, saved.file.size)); });
    cluster.loop().sleep_for(1s);
    EXPECT_GE(cluster.world().total("file_places_asked_total"), 1);
    EXPECT_LE(cluster.world().total("file_places_asked_total"), 4);
    for (const std::string& name : holders) cluster.machine(name).resume();
    reading.join();
  });
}

TEST(Reading, AStalledDiskIsPassedOver) {
  SimCluster cluster(7, {.servers = 5});
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 12);
    cluster.machine("s1").stall_disk(30s);
    Fresh cold(cluster);
    const Instant started = cluster.loop().now();
    for (const Saved& one : saved) {
      EXPECT_TRUE(reads_as(cold.client(), one.file, one.data));
      save(cold.client(), 1, 4096);
    }
    EXPECT_LT(cluster.loop().now() - started, 5s);
  });
}

}  // namespace
}  // namespace wick::test
