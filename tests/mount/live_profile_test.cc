// Running frames of one shot fetch what the others have read, and nothing else.
#include "mount/prefetch/live_profile.h"

#include "client/files/file_cache.h"
#include "client/locate/locator.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

using files::kChunkSize;

constexpr size_t kTile = 16 << 10;
constexpr uint64_t kTiles = 120;

// A job on a processor of its own. It reads one tile in each chunk.
class Frame {
 public:
  Frame(SimCluster& cluster, const std::string& key, const SessionOptions& options = {})
      : session_(must(Session::open(cluster.loop(), cluster.address(), options))),
        client_{*session_, cluster.login()},
        profiles_(*session_, cluster.config("p0").pool_pass),
        live_(client_, profiles_, key) {
    session_->locator().present(cluster.login().file_pass);
  }

  void open(const File& file) { live_.opened(file_ = file, read_); }

  // Returns how many of them it had to wait for.
  int read(uint64_t first, uint64_t end) {
    int waits = 0;
    for (uint64_t chunk = first; chunk < end; ++chunk) {
      const files::Extent tile{chunk * kChunkSize + kTile, chunk * kChunkSize + 2 * kTile};
      waits += session_->file_cache().fetcher.lacks(must(files::OpenFile::from(file_)), tile) ? 1 : 0;
      read_->add(tile);
      live_.note_read(file_.capability.object, tile);
      must(Files(client_).read(file_, tile.begin, tile.size()));
      session_->loop().sleep_for(5ms);
    }
    return waits;
  }

 private:
  std::unique_ptr<Session> session_;
  Client client_;
  mount::ProfileStore profiles_;
  File file_;
  std::shared_ptr<mount::ChunkSet> read_ = std::make_shared<mount::ChunkSet>();
  mount::LiveProfile live_;
};

class LiveProfiles : public testing::Test {
 protected:
  // So many frames of the shot "one" have read every tile.
  void after_frames(int count, const std::function<void()>& body) {
    cluster_.run([&] {
      texture_ = save('a');
      for (int index = 0; index < count; ++index) {
        Frame frame(cluster_, "one");
        frame.open(texture_);
        frame.read(0, kTiles);
        cluster_.loop().sleep_for(1s);
      }
      body();
    });
  }

  File save(char filling) {
    return must(Files(cluster_.client()).create(Bytes(std::string(kTiles * kChunkSize, filling))));
  }
  int64_t guessed() { return cluster_.world().total("prefetch_live_bytes_total"); }
  int waits_of(const std::string& key, const File& file) {
    Frame frame(cluster_, key);
    frame.open(file);
    return frame.read(0, kTiles);
  }

  SimCluster cluster_{1, {.processors = 1}};
  File texture_;
};

TEST_F(LiveProfiles, AFrameWaitsOnlyForItsFirstTilesOnceTwoOthersHaveReadThem) {
  after_frames(2, [&] { EXPECT_LT(waits_of("one", texture_), 40); });
}

TEST_F(LiveProfiles, WhatOnlyOneFrameHasReadIsNotFetched) {
  after_frames(1, [&] {
    EXPECT_EQ(waits_of("one", texture_), kTiles);
    EXPECT_EQ(guessed(), 0);
  });
}

TEST_F(LiveProfiles, AnotherKeyLearnsNothing) {
  after_frames(2, [&] { EXPECT_EQ(waits_of("two", texture_), kTiles); });
}

TEST_F(LiveProfiles, NothingIsFetchedOfAFileThatTheJobHasNotOpened) {
  after_frames(2, [&] {
    EXPECT_EQ(waits_of("one", save('b')), kTiles);
    EXPECT_EQ(guessed(), 0);
  });
}

TEST_F(LiveProfiles, WrongGuessesStopAtAShareOfTheCache) {
  after_frames(2, [&] {
    Frame frame(cluster_, "one", {.file_cache_bytes = 40 * kTile});
    frame.open(texture_);
    frame.read(80, kTiles);
    cluster_.loop().sleep_for(1s);
    EXPECT_GT(guessed(), 0);
    EXPECT_LE(guessed(), 20 * kTile);
  });
}

TEST_F(LiveProfiles, AFrameGoesOnWhenItsBoardIsLost) {
  after_frames(2, [&] {
    Frame frame(cluster_, "one");
    frame.open(texture_);
    frame.read(0, 60);
    for (const std::string& name : cluster_.names(Role::server)) cluster_.restart(name);
    frame.read(60, kTiles);
    ASSERT_TRUE(cluster_.wait_until_serving());
    EXPECT_EQ(waits_of("one", texture_), kTiles);
  });
}

TEST(LiveKeys, TheyTellShotsAndUsersApartButNotFrames) {
  const auto key = [](const std::string& scene, const std::string& frame, uint64_t root = 1) {
    return mount::ProfileStore::live_key_of({.directory = "/", .arguments = {"render", scene, "-f", frame}},
                                            {.object = root});
  };
  EXPECT_EQ(key("sh010/a.1.ass", "1"), key("sh010/a.22.ass", "22"));
  EXPECT_NE(key("sh010/a.1.ass", "1"), key("sh020/a.1.ass", "1"));
  EXPECT_NE(key("sh010/a.1.ass", "1"), key("sh010/a.1.ass", "1", 2));
}

}  // namespace
}  // namespace wick::test
