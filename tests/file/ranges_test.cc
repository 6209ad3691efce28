// Tiles are read by ranges, which holders' shards and peers answer by themselves. They must never do so for a
// reader who would be refused a call.
#include "client/connect/admin.h"
#include "client/files/file_cache.h"
#include "directory/name_space.h"
#include "file/file_testing.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr size_t kChunks = 40;
constexpr size_t kTile = 9000;

// No two share a leaf, and all are too far apart to be taken for a stream.
size_t offset_of(size_t tile) {
  return (1 + tile * 17 % (kChunks - 1)) * kChunk + (tile / (kChunks - 1) * 4 + 1) % 60 * files::kLeafSize +
         5;
}

class FileRanges : public testing::TestWithParam<uint64_t> {
 protected:
  // Afterwards the holders have leases and know where every chunk is.
  void prepare(const Client& reader) {
    saved_ = save(cluster_.client(), 1, kChunks * kChunk);
    ASSERT_TRUE(gets_third_copies(cluster_));
    read(reader, 2 * kChunks);
  }

  Result<void> read_one(const Client& reader) {
    const size_t offset = offset_of(next_tile_++);
    EXPECT_TRUE(WICK_TRY(Files(reader).read(saved_.file, offset, kTile)).view() ==
                saved_.data.substr(offset, kTile));
    return {};
  }
  void read(const Client& reader, size_t tiles) {
    for (size_t count = 0; count < tiles; ++count) ASSERT_OK(read_one(reader));
  }

  // As a reader would who ignores all that its own node could tell it.
  static Result<void> ask(Kernel& kernel, const Port& port, const files::RangeKeys& keys,
                          uint64_t chunk = 2) {
    WICK_TRY(kernel::Ranges::of(kernel)->read_range({.port = port,
                                                     .subject = files::PartSubject{keys, chunk, 0b10}.wire(),
                                                     .bulk_size = files::kLeafSize,
                                                     .deadline = kernel.loop().now() + 3s}));
    return {};
  }

  struct Access {
    Port port;
    files::RangeKeys keys;
  };

  // From each holder. Their shards then answer with no handler.
  std::vector<Access> gain_access(const Client& reader) {
    const files::OpenFile file = must(files::OpenFile::from(saved_.file));
    Kernel& kernel = reader.session.kernel();
    std::vector<Access> all;
    for (const ServerId place : file.content.places) {
      const Port port = must(reader.session.file_cache().holders.find(place, reader.deadline()))->port;
      proto::ReadRequest request;
      *request.add_chunks() = file.request_for(file.content.root);
      request.mutable_keys_for()->set_root(std::string(view_of(file.content.root)));
      request.mutable_keys_for()->set_size(file.size);
      const auto reply = must(proto::StorageStub(kernel).read({port}, request, {reader.deadline()}));
      all.push_back({port, files::RangeKeys::parse(reply.keys()).value()});
    }
    warm(kernel, all);
    return all;
  }

  void warm(Kernel& kernel, const std::vector<Access>& all) {
    const auto handled_in = [&](int rounds) {
      const int64_t before = settled_total("kernel_asks_handled_total", kernel, all);
      for (int round = 0; round < rounds; ++round) {
        for (const Access& access : all) EXPECT_OK(ask(kernel, access.port, access.keys));
      }
      return settled_total("kernel_asks_handled_total", kernel, all) - before;
    };
    handled_in(100);
    EXPECT_EQ(handled_in(10), 0);
  }

  // Shards report their counters late. The leases are kept in use meanwhile.
  int64_t settled_total(const char* counter, Kernel& kernel, const std::vector<Access>& all) {
    for (const Access& access : all) EXPECT_OK(ask(kernel, access.port, access.keys));
    kernel.loop().sleep_for(60ms);
    return total(counter);
  }

  // `change` runs while the reader keeps asking. No ask that begins after it has returned may succeed.
  void expect_cut_off_by(const Client& reader, const std::function<void()>& change) {
    const std::vector<Access> all = gain_access(reader);
    Loop& loop = reader.session.loop();
    Instant changed = kNever;
    Threads askers(loop);
    for (const Access& access : all) {
      askers.spawn([&] {
        for (; loop.now() - 1s < changed; loop.sleep_for(changed == kNever ? 100us : 20ms)) {
          const bool is_after = changed != kNever;
          EXPECT_FALSE(ask(reader.session.kernel(), access.port, access.keys) && is_after);
        }
      });
    }
    change();
    changed = loop.now();
    askers.join();
  }

  void revoke() {
    must(object::revoke(cluster_.client().session.kernel(), saved_.file.capability,
                        cluster_.client().deadline()));
  }

  std::string name_of_holder(size_t copy) const {
    return "s" + std::to_string(must(files::OpenFile::from(saved_.file)).content.places[copy] - 1);
  }

  int64_t total(const char* counter) { return cluster_.world().total(counter); }

  SimCluster cluster_{GetParam(),
                      {.servers = 4, .workstations = 3, .server_cores = GetParam() % 2 == 0 ? 1U : 4U}};
  Saved saved_;
  size_t next_tile_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FileRanges, testing::ValuesIn(seeds(2)));

TEST_P(FileRanges, TilesNeedNeitherCallsNorHandlersAsLeasesComeAndGo) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    cluster_.loop().sleep_for(60ms);
    const int64_t handled = total("kernel_asks_handled_total");
    const int64_t asks = total("kernel_asks_total");
    for (int tile = 0; tile < 100; ++tile, cluster_.loop().sleep_for(20ms)) read(reader.client(), 1);
    EXPECT_EQ(total("kernel_asks_total") - asks, 100);
    EXPECT_LE(total("kernel_asks_handled_total") - handled, 4);
  });
}

TEST_P(FileRanges, TilesAreRightAtHeavyLossWhileAHolderDies) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    const std::string holder = name_of_holder(0);
    Duration slowest{};
    const auto read_timed = [&](size_t tiles, const std::function<void()>& midway) {
      must(parallel_for(cluster_.loop(), tiles, 4, [&](size_t count) {
        if (count == tiles / 2) midway();
        const Instant began = cluster_.loop().now();
        const Finally timed([&] { slowest = std::max(slowest, cluster_.loop().now() - began); });
        return read_one(reader.client());
      }));
    };
    cluster_.world().network().loss = 0.02;
    read_timed(60, [&] { cluster_.kill(holder); });
    EXPECT_LT(slowest, 1s);
    cluster_.world().network().loss = 0.3;
    read_timed(60, [&] { cluster_.start(holder); });
    EXPECT_GT(total("kernel_asks_repaired_total"), 0);
  });
}

TEST_P(FileRanges, DamageBehindAShardsBackIsNoticedAndMended) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    cluster_.machine(name_of_holder(0)).flip_disk_bits("volumes", 2000);
    read(reader.client(), 2 * kChunks);
    EXPECT_GT(total("file_bad_chunks_received_total"), 0);
    EXPECT_TRUE(becomes(cluster_, [&] { return total("file_blobs_mended_total") > 0; }));
  });
}

TEST_P(FileRanges, RevokingEndsThem) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    expect_cut_off_by(reader.client(), [&] { revoke(); });
    EXPECT_CODE(read_one(reader.client()), Code::bad_capability);
  });
}

TEST_P(FileRanges, RevokingEndsThemAtAHolderThatHearsNoNotice) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    expect_cut_off_by(reader.client(), [&] {
      const std::string leader = cluster_.leader(group_of(saved_.file.capability.object));
      const std::string deaf = name_of_holder(name_of_holder(0) == leader ? 1 : 0);
      for (const std::string& other : cluster_.names(Role::server)) {
        if (other != deaf) cluster_.world().cut_link(cluster_.machine(other), cluster_.machine(deaf));
      }
      revoke();
    });
  });
}

// The holder sleeps through the revocation, and wakes to find time left on its lease.
TEST_P(FileRanges, RevokingEndsThemAtAHolderWhoseClockStoodStill) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    const std::vector<Access> all = gain_access(reader.client());
    const size_t copy = name_of_holder(0) == cluster_.leader(group_of(saved_.file.capability.object)) ? 1 : 0;
    sim::Machine& sleeper = cluster_.machine(name_of_holder(copy));
    for (const std::string& other : cluster_.names(Role::server))
      cluster_.world().cut_link(cluster_.machine(other), sleeper);
    cluster_.loop().sleep_for(1ms);
    sleeper.pause_with_clock();
    revoke();
    sleeper.resume();
    EXPECT_FALSE(ask(reader.client().session.kernel(), all[copy].port, all[copy].keys));
  });
}

// The reader goes on reading the file by another capability, so its pass and the lease stay in good standing.
TEST_P(FileRanges, EndingTheShareEndsThem) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    NameSpace founder(cluster_.client());
    const Capability tree = founder.make("/tree");
    must(founder.link(founder.at("/tree/f"), saved_.file.capability));
    const std::vector<Access> own = gain_access(reader.client());
    Threads reading(cluster_.loop());
    reading.spawn([&] {
      for (;; cluster_.loop().sleep_for(1ms)) {
        for (const Access& access : own)
          EXPECT_OK(ask(reader.client().session.kernel(), access.port, access.keys));
      }
    });
    saved_.file = must(founder.lookup({must(founder.share(tree, kRead)), {"f"}})).file();
    ASSERT_NE(saved_.file.capability.grant, GrantId::none);
    expect_cut_off_by(reader.client(), [&] { must(founder.revoke(founder.at("/tree"))); });
  });
}

// After its renewal, an account's passes are judged by the locate group, and not by their hashes.
TEST_P(FileRanges, RenewingOrRemovingTheLoginEndsThem) {
  cluster_.run([&] {
    prepare(cluster_.client());
    const auto admin = [&] { return must(Admin::of(cluster_.client())); };
    const auto expect_pass_ended_by = [&](const Capability& pass, const std::function<void()>& change) {
      const auto session = must(Session::open(cluster_.loop(), cluster_.address(), {.pass = pass}));
      expect_cut_off_by({*session, {cluster_.login().root, pass}}, change);
    };
    std::vector<Capability> passes = must(admin().add_account("artist", {ObjectKind::file_pass}));
    for (int round = 0; round < 2; ++round) {
      expect_pass_ended_by(Capability(passes.at(0)),
                           [&] { passes = must(admin().renew_account("artist", Admin::OldJobs::go_on)); });
    }
    passes = must(admin().add_account("guest", {ObjectKind::file_pass}));
    expect_pass_ended_by(passes.at(0), [&] { must(admin().remove_account("guest")); });
  });
}

TEST_P(FileRanges, ForgedKeysAndFalseRangesAreRefused) {
  cluster_.run([&] {
    Fresh reader(cluster_);
    prepare(reader.client());
    Kernel& kernel = reader.client().session.kernel();
    const std::vector<Access> all = gain_access(reader.client());
    const auto& [port, keys] = all.front();
    for (files::RangeKey files::RangeKeys::* half : {&files::RangeKeys::caller, &files::RangeKeys::file}) {
      files::RangeKeys forged = keys;
      (forged.*half).back() ^= 1;
      EXPECT_CODE(ask(kernel, port, forged), Code::denied);
    }
    EXPECT_CODE(ask(kernel, all.back().port, keys), Code::denied);
    EXPECT_CODE(ask(kernel, port, keys, kChunks), Code::denied);
    EXPECT_OK(ask(kernel, port, keys));

    // The node's keys for a true capability do not serve a false one.
    saved_.file.capability.check[0] ^= 1;
    EXPECT_CODE(read_one(reader.client()), Code::bad_capability);
  });
}

TEST_P(FileRanges, APeerAnswersThemUntilTheFileIsRevoked) {
  cluster_.run([&] {
    saved_ = save(cluster_.client(), 1, kChunks * kChunk);
    Session& session = cluster_.client().session;
    const files::OpenFile file = must(files::OpenFile::from(saved_.file));
    files::ChunkCache chunks(cluster_.loop(), 4 * kChunk);
    files::Peers peer(session, chunks);
    chunks.put(file.key({0, 2}), Bytes(saved_.data.substr(2 * kChunk, kChunk)));
    proto::PeerRequest request;
    request.set_name(*peer.share(file));
    request.set_index(2);
    cluster_.on("w0", [&](Client& client) {
      Kernel& kernel = client.session.kernel();
      kernel.hint(peer.port(), session.kernel().address());
      const auto reply =
          must(proto::PeerCacheStub(kernel).fetch({peer.port()}, request, {client.deadline()}));
      const files::RangeKeys keys{files::range_key_from(reply.ticket()),
                                  files::range_key_from(request.name())};
      warm(kernel, {{peer.port(), keys}});
      EXPECT_CODE(ask(kernel, peer.port(), {{}, keys.file}), Code::denied);
      EXPECT_CODE(ask(kernel, peer.port(), {keys.caller, {}}), Code::denied);
      EXPECT_CODE(ask(kernel, peer.port(), keys, 3), Code::denied);
      must(object::revoke(kernel, saved_.file.capability, client.deadline()));
      EXPECT_CODE(ask(kernel, peer.port(), keys), Code::denied);
    });
  });
}

}  // namespace
}  // namespace wick::test
