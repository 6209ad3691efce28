// Tiles that the holder's map shows at a peer are taken from there, with no call to the holder.
#include "client/files/file_cache.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "file/file_testing.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr size_t kTiles = 100;
constexpr size_t kTile = 9000;

size_t offset_of(size_t tile) { return (1 + tile * 37 % kTiles) * kChunk + 5000; }

class TilesFromPeers : public testing::TestWithParam<uint64_t> {
 protected:
  // Afterwards w0 has all the tiles, and w1 has both holders' maps.
  void prepare() {
    saved_ = save(cluster_.client(), 1, (kTiles + 1) * kChunk);
    read("w0", 0, kTiles);
    read("w1", 0, 4);
  }

  void read(const std::string& reader, size_t first, size_t end) {
    cluster_.on(reader, [&](Client& client) {
      for (size_t tile = first; tile < end; ++tile) {
        EXPECT_TRUE(must(Files(client).read(saved_.file, offset_of(tile), kTile)).view() ==
                    saved_.data.substr(offset_of(tile), kTile));
      }
    });
    // The holders are told by then.
    cluster_.loop().sleep_for(110ms);
  }

  files::OpenFile file() const { return must(files::OpenFile::from(saved_.file)); }
  int64_t total(const char* counter) { return cluster_.world().total(counter); }

  SimCluster cluster_{GetParam(), {.workstations = 3}};
  Saved saved_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, TilesFromPeers, testing::ValuesIn(seeds(2)));

TEST_P(TilesFromPeers, NeedNoHolderWhichStillHearsWhoHasThem) {
  cluster_.run([&] {
    prepare();
    read("w1", 4, kTiles);
    EXPECT_GT(total("file_reads_without_holder_total"), kTiles * 8 / 10);

    cluster_.on("w0", [](Client& client) { client.session.file_cache().chunks.set_capacity(0); });
    const int64_t served = total("file_bytes_served_total");
    read("w2", 0, kTiles / 2);
    EXPECT_LT(total("file_bytes_served_total") - served, 5 * kTile);
  });
}

TEST_P(TilesFromPeers, RenewNoLeasesThatTheyDoNotNeed) {
  cluster_.run([&] {
    prepare();
    const auto group = [](const Saved& saved) { return group_of(saved.file.capability.object); };
    Saved other = saved_;
    for (int tries = 0; tries < 100 && group(other) == group(saved_); ++tries)
      other = save(cluster_.client(), tries, 100);
    const GroupId idle = group(other);
    ASSERT_NE(idle, group(saved_));
    for (const char* node : {"w0", "w1"}) {
      cluster_.on(node, [&](Client& client) {
        const std::shared_ptr<void> wanted = client.session.leases().want();
        must(client.session.permits().check(other.file.capability, ObjectKind::file, kRead, kNever));
        ASSERT_GT(client.session.leases().ends(idle), client.session.loop().now());
      });
    }
    cluster_.loop().sleep_for(1s);
    const Instant began = cluster_.loop().now();
    read("w1", 4, kTiles);
    EXPECT_GT(total("file_reads_without_holder_total"), kTiles / 2);
    const Duration took = cluster_.loop().now() - began;
    for (const char* node : {"w0", "w1"}) {
      cluster_.on(node, [&](Client& client) {
        EXPECT_LT(client.session.leases().ends(idle), client.session.loop().now() - took) << node;
      });
    }
  });
}

// Like the frames of a shot, they read the same tiles in the same order, and some of their own.
TEST_P(TilesFromPeers, DoNotAllComeFromTheFirstReader) {
  constexpr size_t kReaders = 16;
  SimCluster cluster(GetParam(), {.workstations = kReaders});
  cluster.run([&] {
    const Saved saved = save(cluster.client(), 1, (kTiles + 1) * kChunk);
    std::vector<int64_t> given(kReaders);
    must(parallel_for(cluster.loop(), kReaders, kReaders, [&](size_t reader) -> Result<void> {
      cluster.on("w" + std::to_string(reader), [&](Client& client) {
        Loop& loop = client.session.loop();
        loop.sleep_for(reader * 100ms);
        for (size_t tile = 0; tile < kTiles; ++tile, loop.sleep_for(10ms)) {
          EXPECT_OK(Files(client).read(saved.file, offset_of(tile), kTile));
          if (tile % 5 == 0)
            must(Files(client).read(
                saved.file, offset_of((tile + 50) % kTiles) + (1 + reader) * 3 * files::kLeafSize, kTile));
        }
        loop.sleep_for(5s);
        given[reader] = loop.counter("file_peer_bytes_sent_total");
      });
      return {};
    }));
    EXPECT_LT(std::ranges::max(given), cluster.world().total("file_peer_bytes_sent_total") / 4);
  });
}

TEST_P(TilesFromPeers, AreRefusedIfThePeerLiesWithHashesToMatch) {
  cluster_.run([&] {
    prepare();
    cluster_.on("w0", [&](Client& client) {
      files::ChunkCache& chunks = client.session.file_cache().chunks;
      const size_t capacity = chunks.capacity();
      for (const size_t each : {size_t{0}, capacity}) chunks.set_capacity(each);
      chunks.put(file().key({0, offset_of(9) / kChunk}), Bytes(random_bytes(2, kChunk)));
    });
    read("w1", 9, 10);
    EXPECT_EQ(total("file_bad_chunks_received_total"), 1);
  });
}

TEST_P(TilesFromPeers, AreRefusedIfThePeerHasPlantedAnotherChunksDigest) {
  cluster_.run([&] {
    saved_ = save(cluster_.client(), 1, (kTiles + 1) * kChunk);
    read("w0", 0, kTiles);
    const uint64_t victim = offset_of(9) / kChunk;
    const Bytes other(saved_.data.substr(0, kChunk));
    cluster_.on("w0", [&](Client& client) {
      FileCache& cache = client.session.file_cache();
      const size_t capacity = cache.chunks.capacity();
      for (const size_t each : {size_t{0}, capacity}) cache.chunks.set_capacity(each);
      cache.chunks.put(file().key({0, victim}), other);
    });
    read("w0", 0, 4);
    cluster_.on("w2", [&](Client& client) {
      proto::ReadRequest request;
      *request.add_chunks() = file().request_for(files::sha256(other.view()));
      request.set_leaves(files::Leaves{1} << 60);
      request.mutable_offer()->set_port(saved_.file.capability.port.wire());
      request.mutable_offer()->set_chunk(victim);
      for (const ServerId place : file().content.places) {
        const Port holder = must(client.session.file_cache().holders.find(place, client.deadline()))->port;
        must(proto::StorageStub(client.session.kernel()).read({holder}, request, {client.deadline()}));
      }
    });
    read("w1", 0, 4);
    read("w1", 9, 10);
    EXPECT_EQ(total("file_bad_chunks_received_total"), 1);
  });
}

// A capability's name among peers comes from its check, so only one that was once good finds anything there.
TEST_P(TilesFromPeers, AreRefusedOnceTheFileIsRevoked) {
  cluster_.run([&] {
    prepare();
    must(object::revoke(cluster_.client().session.kernel(), saved_.file.capability,
                        cluster_.client().deadline()));
    cluster_.on("w1", [&](Client& client) {
      EXPECT_CODE(Files(client).read(saved_.file, offset_of(9), kTile), Code::bad_capability);
    });
  });
}

}  // namespace
}  // namespace wick::test
