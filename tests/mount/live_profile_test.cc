// Running frames of one shot fetch what the others have read, and nothing else.
#include "mount/frames.h"

namespace wick::test {
namespace {

using files::kChunkSize;

constexpr size_t kTile = 16 << 10;
constexpr uint64_t kTiles = 120;

// It reads one tile in each chunk, and returns how many of them it had to wait for.
int read(Frame& frame, Loop& loop, const Texture& texture, uint64_t first = 0, uint64_t end = kTiles) {
  int waits = 0;
  for (uint64_t chunk = first; chunk < end; ++chunk, loop.sleep_for(5ms))
    waits += must(frame.read(texture, {chunk * kChunkSize + kTile, chunk * kChunkSize + 2 * kTile})) ? 1 : 0;
  return waits;
}

class LiveProfiles : public testing::Test {
 protected:
  // So many frames of the shot "one" have read every tile.
  void after_frames(int count, const std::function<void()>& body) {
    cluster_.run([&] {
      texture_ = save(1);
      for (int index = 0; index < count; ++index) {
        waits_of("one", texture_);
        cluster_.loop().sleep_for(1s);
      }
      body();
    });
  }

  // Each has a processor of its own.
  void with_frame(const std::string& shot, const std::function<void(Frame&, Session&)>& body) {
    cluster_.on("p" + std::to_string(frames_++), [&](Client& client) {
      Frame frame(cluster_, client, shot);
      body(frame, client.session);
    });
  }

  Texture save(uint64_t seed) { return save_texture(cluster_.client(), seed, kTiles * kChunkSize); }
  int64_t guessed() { return cluster_.world().total("prefetch_live_bytes_total"); }
  int waits_of(const std::string& shot, const Texture& texture) {
    int waits = 0;
    with_frame(shot, [&](Frame& frame, Session& session) { waits = read(frame, session.loop(), texture); });
    return waits;
  }

  SimCluster cluster_{1, {.processors = 4}};
  Texture texture_;
  int frames_ = 0;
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
    EXPECT_EQ(waits_of("one", save(2)), kTiles);
    EXPECT_EQ(guessed(), 0);
  });
}

TEST_F(LiveProfiles, WrongGuessesStopAtAShareOfTheCache) {
  after_frames(2, [&] {
    with_frame("one", [&](Frame& frame, Session& session) {
      session.file_cache().chunks.set_capacity(40 * kTile);
      read(frame, session.loop(), texture_, 80, kTiles);
      session.loop().sleep_for(1s);
    });
    EXPECT_GT(guessed(), 0);
    EXPECT_LE(guessed(), 20 * kTile);
  });
}

TEST_F(LiveProfiles, NothingIsGuessedThatOnlyTheServersHave) {
  after_frames(2, [&] {
    for (const char* name : {"p0", "p1"})
      cluster_.on(name, [](Client& client) { client.session.file_cache().chunks.set_capacity(0); });
    EXPECT_EQ(waits_of("one", texture_), kTiles);
    EXPECT_EQ(guessed(), 0);
  });
}

TEST_F(LiveProfiles, AFrameGoesOnWhenTheRollIsLost) {
  after_frames(2, [&] {
    with_frame("one", [&](Frame& frame, Session& session) {
      read(frame, session.loop(), texture_, 0, 60);
      Threads restarting(cluster_.loop());
      restarting.spawn([&] {
        for (const std::string& name : cluster_.names(Role::server)) cluster_.restart(name);
      });
      session.loop().sleep_for(1ms);
      read(frame, session.loop(), texture_, 60, kTiles);
    });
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
