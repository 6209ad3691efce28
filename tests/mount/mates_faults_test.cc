// Frames read the right bytes whatever happens to their mates and holders, and nothing once a share has
// ended.
#include "directory/name_space.h"
#include "mount/frames.h"
#include "protocol/file.wick.h"
#include "protocol/profile.pb.h"

namespace wick::test {
namespace {

using files::kChunkSize;

constexpr uint64_t kChunks = 32;
constexpr uint64_t kTiles = 300;

files::Extent tile_at(uint64_t place) {
  const uint64_t begin = place * 13 % kChunks * kChunkSize + place / kChunks * 7 % 16 * (16 << 10) + 1000;
  return {begin, begin + 12'000};
}

// Its news never end, and speak of the right file but of any chunk, leaves and turn. It has no bytes.
class Gossip final : private proto::PeerCacheService {
 public:
  Gossip(Session& session, files::FileTag tag, uint8_t number)
      : PeerCacheService(Mint({})),
        loop_(session.loop()),
        tag_(tag),
        server_(session.kernel(), PortKey::from_secret({number, 1})) {
    server_.add(*this);
  }

  const Port& port() const { return server_.port(); }

 private:
  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<proto::PeerReply> fetch(Call& /*call*/, const proto::PeerRequest& /*request*/) override {
    return fail(Code::io);
  }
  Result<proto::Nothing> probe(Call& /*call*/, const proto::Nothing& /*request*/) override { return {}; }
  Result<proto::Nothing> read_range(Call& /*call*/, const proto::Nothing& /*request*/) override { return {}; }
  Result<proto::NewsReply> news(Call& /*call*/, const proto::NewsRequest& /*request*/) override {
    ++loop_.counter("gossip_total");
    proto::NewsReply reply;
    reply.set_has_more(loop_.random_below(8) > 0);
    reply.set_next(loop_.random_below(UINT64_MAX));
    reply.set_ticket(std::string(11 + loop_.random_below(2), 't'));
    for (uint64_t count = loop_.random_below(200); count > 0; --count) {
      const uint64_t word = loop_.random_below(UINT64_MAX);
      const uint64_t near = word % (1 << 18) | 1ULL << 34 | loop_.random_below(kTiles) << 35;
      reply.add_parts(tag_);
      reply.add_parts(count % 4 == 0 ? word : near);
    }
    if (loop_.random_below(4) == 0) reply.add_parts(tag_);
    return reply;
  }

  Loop& loop_;
  files::FileTag tag_;
  Server server_;
};

class MatesAndFaults : public testing::TestWithParam<uint64_t> {
 protected:
  void run(const std::function<void()>& body) {
    cluster_.run([&] {
      texture_ = save_texture(cluster_.client(), 1, kChunks * kChunkSize);
      // The holders have stored the leaves' hashes by then.
      cluster_.loop().sleep_for(5s);
      cluster_.world().network().delay = 1ms;
      body();
    });
  }

  void read(Frame& frame, Loop& loop, uint64_t first = 0, uint64_t end = kTiles) {
    EXPECT_OK(parallel_for(loop, end - first, 4, [&](size_t count) -> Result<void> {
      WICK_TRY(frame.read(texture_, tile_at(first + count)));
      return {};
    }));
  }
  void render(size_t processor) {
    cluster_.on("p" + std::to_string(processor), [&](Client& client) {
      Frame frame(cluster_, client, "shot");
      read(frame, client.session.loop());
    });
  }
  int64_t total(const char* counter) { return cluster_.world().total(counter); }

  SimCluster cluster_{GetParam(), {.processors = 8}};
  Texture texture_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, MatesAndFaults, testing::ValuesIn(seeds(1)));

TEST_P(MatesAndFaults, AShareThatHasEndedGetsNothingFromAMateThatReadByIt) {
  run([&] {
    NameSpace founder(cluster_.client());
    const Capability tree = founder.make("/tree");
    must(founder.link(founder.at("/tree/f"), texture_.file.capability));
    texture_.file = must(founder.lookup({must(founder.share(tree, kRead)), {"f"}})).file();
    render(0);
    cluster_.on("p1", [&](Client& client) {
      Frame frame(cluster_, client, "shot");
      read(frame, client.session.loop(), 0, kTiles / 2);
      EXPECT_GT(total("file_reads_without_holder_total"), 0);
      must(NameSpace(client).revoke({cluster_.login().root, {"tree"}}));
      for (uint64_t place = 0; place < kTiles; place += 7)
        EXPECT_CODE(frame.read(texture_, tile_at(place)), Code::bad_capability);
    });
  });
}

TEST_P(MatesAndFaults, DamageAtAHolderAndLostMachinesCostOnlyTime) {
  run([&] {
    render(0);
    Loop& loop = cluster_.loop();
    const ServerId holder = must(files::OpenFile::from(texture_.file)).content.places[GetParam() % 2];
    const std::string damaged = "s" + std::to_string(holder - 1);
    cluster_.kill(damaged);
    cluster_.machine(damaged).flip_disk_bits("volumes", 20'000);
    cluster_.start(damaged);
    cluster_.world().network().loss = 0.05;
    Threads frames(loop);
    for (size_t processor = 1; processor < 8; ++processor, loop.sleep_for(loop.random_below(100) * 1ms))
      frames.spawn([this, processor] { render(processor); });
    cluster_.kill("p0");
    for (const char* name : {"p1", "p2", "p3"}) {
      cluster_.machine(name).pause();
      loop.sleep_for(loop.random_below(400) * 1ms);
      cluster_.machine(name).resume();
    }
    frames.join();
    EXPECT_GT(total("file_reads_without_holder_total"), 0);
  });
}

TEST_P(MatesAndFaults, FalseNewsCostLittleTime) {
  run([&] {
    const auto time_of = [&](size_t processor) {
      const Instant began = cluster_.loop().now();
      render(processor);
      return cluster_.loop().now() - began;
    };
    const Duration alone = time_of(0);
    cluster_.kill("p0");
    Threads liars(cluster_.loop());
    for (const uint8_t number : {6, 7}) {
      liars.spawn([&, number] {
        cluster_.on("p" + std::to_string(number), [&](Client& client) {
          files::Pool& pool = *client.session.file_cache().fetcher.pool();
          const Gossip gossip(client.session, *pool.tag_of(must(files::OpenFile::from(texture_.file))),
                              number);
          proto::JoinRequest request;
          request.set_shot(files::FirstWord()(files::sha256("shot")));
          request.set_port(gossip.port().wire());
          request.set_udp_port(client.session.kernel().address().udp_port);
          must(mount::ProfileStore(client.session, cluster_.config("p0").pool_pass).join(request));
          client.session.loop().sleep_for(1min);
        });
      });
    }
    cluster_.loop().sleep_for(1s);
    EXPECT_LT(time_of(1), alone + 1s);
    EXPECT_GT(total("gossip_total"), 0);
  });
}

}  // namespace
}  // namespace wick::test
