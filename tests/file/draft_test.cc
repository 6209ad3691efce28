// Drafts behave as a string would, whatever has been sent to the servers meanwhile.
#include "file/file_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

// So small that chunks are sent early, and must be read back from the servers.
constexpr SessionOptions kCramped{.file_cache_bytes = 2 * kChunk, .draft_bytes = 3 * kChunk};

Saved finish(const Client& client, Draft& draft, const std::string& data) {
  return {must(Files(client).commit(must(draft.upload()))), data};
}

TEST(Draft, MatchesAStringUnderRandomChanges) {
  for (const uint64_t seed : seeds(4)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed);
    cluster.run([&] {
      Random random(seed);
      Fresh writer(cluster, seed % 2 == 0 ? kCramped : SessionOptions());
      std::unique_ptr<Draft> draft = writer.files().draft();
      std::string model;
      std::vector<Saved> versions;
      const auto place = [&] {
        return random.chance(0.3) ? random.below(13) * kChunk : random.below(12 * kChunk);
      };
      for (int step = 0; step < 80; ++step) {
        const size_t offset = place();
        const size_t size = random.chance(0.5) ? random.below(5000) + 1 : place() / 4 + 1;
        const uint64_t choice = random.below(20);
        if (choice < 9) {
          const std::string data = random_bytes(random.next(), size);
          ASSERT_OK(draft->write(offset, data));
          model.resize(std::max(model.size(), offset + size));
          model.replace(offset, size, data);
        } else if (choice < 14) {
          ASSERT_TRUE(must(draft->read(offset, size)).view() == Bytes(model).slice(offset, size).view());
        } else if (choice < 17) {
          ASSERT_OK(draft->truncate(offset));
          model.resize(offset);
        } else {
          versions.push_back(finish(writer.client(), *draft, model));
          if (choice == 18) draft->saved_as(versions.back().file);
          if (choice == 19) draft = writer.files().draft(&versions.back().file);
        }
        ASSERT_EQ(draft->size(), model.size());
      }
      versions.push_back(finish(writer.client(), *draft, model));
      expect_two_good_copies(cluster, versions);
      for (const Saved& version : versions)
        EXPECT_TRUE(reads_as(writer.client(), version.file, version.data));
    });
  }
}

TEST(Draft, TheSealDoesNotWaitForChunksOnTheirWayAndSendsNoneAgain) {
  SimCluster cluster(1, {.servers = 3});
  cluster.run([&] {
    constexpr Duration kRoundTrip = 8ms;
    cluster.world().network().delay = kRoundTrip / 2;
    Fresh writer(cluster);
    for (uint64_t seed = 0; seed < 12; ++seed) save(writer.client(), seed, kChunk / 2);
    cluster.loop().sleep_for(300ms);
    const int64_t received = cluster.world().total("file_bytes_received_total");
    const std::string data = random_bytes(99, 2 * kChunk + 1000);
    const std::unique_ptr<Draft> draft = writer.files().draft();
    ASSERT_OK(draft->write(0, data));
    cluster.loop().sleep_for(1ms);
    const Instant began = cluster.loop().now();
    const Upload upload = must(draft->upload());
    EXPECT_LT(cluster.loop().now() - began, 7 * kRoundTrip / 4);
    EXPECT_EQ(cluster.world().total("file_bytes_received_total") - received,
              2 * (data.size() + 3 * sizeof(files::Hash)));
    EXPECT_TRUE(has_two_good_copies(cluster, {must(writer.files().commit(upload)), data}));
  });
}

TEST(Draft, IsSavedWholeIfAServerDiesWhileTheSealAwaitsChunks) {
  for (const uint64_t seed : seeds(10)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.servers = 3});
    cluster.run([&] {
      Random random(seed);
      Fresh writer(cluster);
      save(writer.client(), seed, kChunk / 2);
      cluster.world().network().loss = 0.02;
      const std::string data = random_bytes(seed, (1 + random.below(14)) * kChunk + random.below(2) * 1000);
      const std::unique_ptr<Draft> draft = writer.files().draft();
      ASSERT_OK(draft->write(0, data));
      Threads fault(cluster.loop());
      fault.spawn([&] {
        cluster.loop().sleep_for(static_cast<int64_t>(random.below(4000)) * 1us);
        cluster.kill(cluster.names(Role::server)[seed % 3]);
      });
      cluster.loop().sleep_for(500us);
      const Upload upload = must(draft->upload());
      const File file = must(writer.files().commit(upload));
      fault.join();
      EXPECT_TRUE(reads_as(Fresh(cluster).client(), file, data));
      // The draft goes on from the same bytes.
      EXPECT_TRUE(reads_as(Fresh(cluster).client(), finish(writer.client(), *draft, data).file, data));
    });
  }
}

TEST(Draft, ManyIdleDraftsDoNotStarveAnother) {
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh writer(cluster, kCramped);
    std::vector<std::unique_ptr<Draft>> drafts;
    for (uint64_t index = 0; index < 40; ++index) {
      EXPECT_OK(drafts.emplace_back(writer.files().draft())->write(0, random_bytes(index, 100'000)));
    }
    // The last few that were pushed out are still on their way.
    cluster.loop().sleep_for(10ms);
    EXPECT_GT(cluster.world().total("file_bytes_received_total"), 2 * 30 * 100'000);
    for (uint64_t index = 0; index < drafts.size(); ++index) {
      EXPECT_TRUE(has_two_good_copies(cluster,
                                      finish(writer.client(), *drafts[index], random_bytes(index, 100'000))));
    }
  });
}

TEST(Draft, ManyOpenOutputsBesideAStreamSendEachByteOnce) {
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh writer(cluster, {.file_cache_bytes = 32 * kChunk, .draft_bytes = 8 * kChunk});
    std::vector<std::unique_ptr<Draft>> drafts(24);
    for (auto& draft : drafts) draft = writer.files().draft();
    std::unique_ptr<Draft> stream = writer.files().draft();
    uint64_t seed = 0;
    for (int round = 0; round < 12; ++round) {
      for (auto& draft : drafts) must(draft->write(draft->size(), random_bytes(++seed, kChunk / 8)));
      must(stream->write(stream->size(), random_bytes(++seed, 6 * kChunk)));
    }
    drafts.push_back(std::move(stream));
    uint64_t written = 0;
    for (auto& draft : drafts) {
      must(writer.files().commit(must(draft->upload())));
      written += draft->size();
    }
    EXPECT_LT(cluster.world().total("file_bytes_received_total"), 2 * written * 5 / 4);
  });
}

TEST(Draft, AWriteThatFindsNoRoomChangesNothing) {
  for (const size_t size : {kChunk * 2 / 5, kChunk + 1000, 4 * kChunk}) {
    SimCluster cluster(size);
    cluster.run([&] {
      Fresh writer(cluster, kCramped);
      const std::unique_ptr<Draft> draft = writer.files().draft();
      std::string model = "first";
      must(draft->write(0, model));
      cluster.partition(cluster.names(Role::server));
      for (std::string part; draft->write(model.size(), part = random_bytes(model.size(), size));)
        model += part;
      EXPECT_EQ(draft->size(), model.size());
      cluster.world().heal();
      EXPECT_TRUE(must(draft->read(0, model.size() + size)).view() == model);
    });
  }
}

TEST(Draft, AHugeSparseFileCostsLittle) {
  SimCluster cluster(2, {.servers = 4, .settings = {.repair_after = 2s}});
  cluster.run([&] {
    const auto draft = Files(cluster.client()).draft();
    constexpr uint64_t kFar = files::kMaxFileSize - 10;
    EXPECT_OK(draft->write(kFar, "end"));
    EXPECT_CODE(draft->write(files::kMaxFileSize, "x"), Code::too_large);
    EXPECT_CODE(draft->truncate(UINT64_MAX), Code::too_large);
    const File file = finish(cluster.client(), *draft, "").file;
    Fresh cold(cluster);
    EXPECT_EQ(must(cold.files().read(file, kFar - 2, 100)).view(), std::string_view("\0\0end", 5));
    ASSERT_TRUE(gets_third_copies(cluster));
    EXPECT_LT(volume_bytes(cluster), 4 << 20);
    cluster.kill(holders_of(cluster, file).front());
    EXPECT_TRUE(becomes(cluster, [&] { return cluster.world().total("file_copies_moved_total") == 1; }, 10s));
  });
}

TEST(Draft, SurvivesTheDeathOfEitherServerThatHasItsChunks) {
  for (const uint64_t seed : seeds(4)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed);
    cluster.run([&] {
      cluster.world().network().loss = 0.02;
      Fresh writer(cluster, kCramped);
      const std::string data = random_bytes(seed, 40 * kChunk);
      const auto draft = writer.files().draft();
      EXPECT_OK(draft->write(0, data.substr(0, 25 * kChunk)));
      std::vector<std::string> holding = cluster.names(Role::server);
      std::erase_if(holding, [&](const std::string& name) { return volume_bytes(cluster, name) == 0; });
      ASSERT_EQ(holding.size(), 2);
      const std::string victim = holding[seed % 2];
      cluster.kill(victim);
      if (seed % 4 >= 2) {
        cluster.machine(victim).wipe_disk();
        cluster.start(victim);
      }
      EXPECT_OK(draft->write(25 * kChunk, data.substr(25 * kChunk)));
      EXPECT_TRUE(has_two_good_copies(cluster, finish(writer.client(), *draft, data)));
      EXPECT_GT(cluster.loop().counter("file_chunks_sent_again_total"), 0);
    });
  }
}

TEST(Draft, OutlastsALongPauseAndAFailedSave) {
  SimCluster cluster(3);
  cluster.run([&] {
    Fresh writer(cluster, kCramped);
    const std::string data = random_bytes(1, 12 * kChunk);
    const auto draft = writer.files().draft();
    EXPECT_OK(draft->write(0, data));
    cluster.loop().sleep_for(6min);
    const Upload forgotten = must(draft->upload());
    cluster.loop().sleep_for(2min);
    EXPECT_CODE(writer.files().commit({forgotten.proof}), Code::timeout);
    EXPECT_TRUE(has_two_good_copies(cluster, finish(writer.client(), *draft, data)));
  });
}

}  // namespace
}  // namespace wick::test
