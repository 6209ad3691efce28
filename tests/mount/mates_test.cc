// Frames take their tiles from a few mates, with no word to the servers, and trust those in nothing.
#include "mount/frames.h"
#include "protocol/file.wick.h"

namespace wick::test {
namespace {

using files::kChunkSize;

constexpr uint64_t kChunks = 32;
constexpr size_t kTile = 12'000;
constexpr uint64_t kTiles = 400;

// No two of the first 16 * kChunks are the same, or near enough in both time and place to pass for a stream.
files::Extent tile_at(uint64_t place) {
  const uint64_t begin = place * 13 % kChunks * kChunkSize + place / kChunks * 7 % 16 * (16 << 10) + 1000;
  return {begin, begin + kTile};
}

class Mates : public testing::TestWithParam<uint64_t> {
 protected:
  void with_processors(size_t count, const std::function<void()>& body) {
    cluster_.emplace(GetParam(), Shape{.processors = count});
    cluster_->run([&] {
      texture_ = save_texture(cluster_->client(), 1, kChunks * kChunkSize);
      // The holders have stored the leaves' hashes by then.
      cluster_->loop().sleep_for(5s);
      cluster_->world().network().delay = 1ms;
      body();
    });
  }

  void read(Frame& frame, Loop& loop, uint64_t first, uint64_t end) {
    EXPECT_OK(parallel_for(loop, end - first, 4, [&](size_t count) -> Result<void> {
      WICK_TRY(frame.read(texture_, tile_at(first + count)));
      return {};
    }));
  }
  // `midway` runs on the processor, once that knows what its mates have.
  Duration render(size_t processor, const std::function<void(Frame&)>& midway = nullptr,
                  const std::string& shot = "shot") {
    const Instant began = cluster_->loop().now();
    cluster_->on("p" + std::to_string(processor), [&](Client& client) {
      Frame frame(*cluster_, client, shot);
      read(frame, client.session.loop(), 0, kTiles / 2);
      if (midway) midway(frame);
      read(frame, client.session.loop(), kTiles / 2, kTiles);
    });
    return cluster_->loop().now() - began;
  }

  // Shards report their counters late.
  int64_t total(const char* counter) {
    cluster_->loop().sleep_for(300ms);
    return cluster_->world().total(counter);
  }
  double copies_served() {
    return static_cast<double>(total("file_bytes_served_total")) / kTiles / (16 << 10);
  }
  files::ChunkCache& cache_of(const std::string& name) {
    return cluster_->node(name)->session().file_cache().chunks;
  }

  std::optional<SimCluster> cluster_;
  Texture texture_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Mates, testing::ValuesIn(seeds(2)));

TEST_P(Mates, AWaveCostsTheServersFewCopiesAndEachProcessorFewChannels) {
  constexpr size_t kFrames = 30;
  with_processors(kFrames, [&] {
    cluster_->world().network().loss = 0.02;
    const int64_t handshakes = total("kernel_handshakes_total");
    must(parallel_for(cluster_->loop(), kFrames, kFrames, [&](size_t processor) -> Result<void> {
      render(processor);
      return {};
    }));
    EXPECT_LT(copies_served(), kFrames / 3);
    EXPECT_EQ(total("file_referrals_total") + total("file_tellings_total"), 0);
    EXPECT_LT(total("kernel_handshakes_total") - handshakes, 12 * kFrames);
    for (const std::string& name : cluster_->names(Role::processor)) {
      EXPECT_LT(cluster_->machine(name).loop().counter("file_peer_bytes_sent_total"),
                4 * kTiles * (16 << 10));
    }
  });
}

// It answers probes in good time, as a server does whose cores or link are full.
TEST_P(Mates, AFrameTurnsFromASlowHolderToTheOther) {
  with_processors(2, [&] {
    const Duration usual = render(0);
    cluster_->kill("p0");
    const auto places = must(files::OpenFile::from(texture_.file)).content.places;
    const std::string leader = cluster_->leader(group_of(texture_.file.capability.object));
    const auto name_of = [](ServerId server) { return "s" + std::to_string(server - 1); };
    sim::Machine& slow = cluster_->machine(name_of(places[name_of(places[0]) == leader ? 1 : 0]));
    slow.charge_for_work(
        [&loop = slow.loop(), charged = slow.loop().counter("file_bytes_served_total")]() mutable {
          const int64_t served = loop.counter("file_bytes_served_total");
          return (served - std::exchange(charged, served)) * 500ns;
        });
    EXPECT_LT(render(1), 2 * usual);
  });
}

TEST_P(Mates, AnotherShotOfTheSameTexturesGainsToo) {
  with_processors(2, [&] {
    render(0);
    const double first = copies_served();
    render(1, nullptr, "another");
    EXPECT_LT(copies_served(), 1.25 * first);
  });
}

TEST_P(Mates, OneThatDiesStallsOrEmptiesItsCacheCostsLittleTime) {
  with_processors(4, [&] {
    const Duration alone = render(0);
    EXPECT_LT(render(1, [&](Frame&) { cache_of("p0").set_capacity(0); }), alone + 100ms);
    EXPECT_LT(render(2, [&](Frame&) { cluster_->machine("p1").pause(); }), alone + 500ms);
    EXPECT_LT(render(3, [&](Frame&) { cluster_->kill("p2"); }), alone + 500ms);
    EXPECT_GT(total("file_mate_misses_total"), 0);
  });
}

TEST_P(Mates, OneThatLiesWithHashesToMatchIsSoonPassedOver) {
  with_processors(2, [&] {
    render(0);
    files::ChunkCache& chunks = cache_of("p0");
    for (const size_t capacity : {size_t{0}, size_t{1} << 30}) chunks.set_capacity(capacity);
    for (uint64_t chunk = 0; chunk < kChunks; ++chunk)
      chunks.put(must(files::OpenFile::from(texture_.file)).key({0, chunk}),
                 Bytes(std::string(kChunkSize, 'x')));
    // Its node knows the true hashes of the chunks that it has read, so it forgets those.
    render(1, [&](Frame&) {
      for (const size_t capacity : {size_t{0}, size_t{1} << 30}) cache_of("p1").set_capacity(capacity);
      cluster_->machine("p1").loop().sleep_for(11s);
    });
    EXPECT_GT(total("file_bad_chunks_received_total"), 0);
    EXPECT_LE(total("file_bad_chunks_received_total"), 8);
  });
}

TEST_P(Mates, GiveNothingToAReaderWhoseCapabilityIsFalseOrRevoked) {
  with_processors(2, [&] {
    render(0);
    cluster_->on("p1", [&](Client& client) {
      Frame frame(*cluster_, client, "shot");
      read(frame, client.session.loop(), 0, kTiles / 2);
      Texture forged = texture_;
      forged.file.capability.check[0] ^= 1;
      EXPECT_CODE(frame.read(forged, tile_at(kTiles - 1)), Code::bad_capability);
      must(object::revoke(client.session.kernel(), texture_.file.capability, client.deadline()));
      EXPECT_CODE(frame.read(texture_, tile_at(kTiles - 2)), Code::bad_capability);
    });
  });
}

TEST_P(Mates, TellOnlyProcessorsWhatTheyHaveAndNoNameOfAFile) {
  with_processors(2, [&] {
    render(0);
    Session& mate = cluster_->node("p0")->session();
    const Port port = mate.file_cache().fetcher.pool()->port();
    const auto ask = [&](const std::string& asker, const auto& then) {
      cluster_->on(asker, [&](Client& client) {
        client.session.kernel().hint(port, mate.kernel().address());
        proto::PeerCacheStub stub(client.session.kernel());
        then(stub, stub.news({port}, {}, {client.deadline()}), Via{client.deadline()});
      });
    };
    ask("w0", [](auto&, const auto& news, const Via&) { EXPECT_CODE(news, Code::denied); });
    ask("p1", [&](auto& stub, const auto& news, const Via& via) {
      ASSERT_GE(must(news).parts_size(), 2 * kTiles);
      const files::FileTag tag = news->parts(0);
      EXPECT_EQ(files::TaggedPart::unpack(tag, news->parts(1)).turn, 0);
      proto::PeerRequest request;
      for (int count = 0; count < 4; ++count)
        request.mutable_name()->append(reinterpret_cast<const char*>(&tag), sizeof tag);
      request.set_leaves(1);
      EXPECT_CODE(stub.fetch({port}, request, via), Code::io);
    });
  });
}

}  // namespace
}  // namespace wick::test
