#include "mount/prefetch/linux_guesses.h"

#include <gtest/gtest.h>

namespace wick::mount {
namespace {

constexpr uint64_t kPage = 4096;
constexpr pid_t kThread = 7;

bool declines(LinuxGuesses& guesses, uint64_t page, uint64_t pages, uint64_t object = 1) {
  return guesses.declines(kThread, object, {page * kPage, (page + pages) * kPage}, /*is_costly=*/true);
}

TEST(LinuxGuesses, NeverDeclinesWhatAProgramIsWaitingFor) {
  LinuxGuesses guesses(kPage);
  EXPECT_FALSE(declines(guesses, 500, 17));
  EXPECT_TRUE(declines(guesses, 100, 32));
  EXPECT_FALSE(declines(guesses, 116, 1));
  EXPECT_TRUE(declines(guesses, 132, 17));
  EXPECT_FALSE(declines(guesses, 900, 1));
  EXPECT_TRUE(declines(guesses, 640, 32));
  EXPECT_FALSE(declines(guesses, 640, 32));
}

TEST(LinuxGuesses, GoesOnDecliningOnAConnectionThatLasts) {
  LinuxGuesses guesses(kPage);
  for (int reclaimed = 0; reclaimed < 2; ++reclaimed) EXPECT_TRUE(declines(guesses, 100, 32));
  EXPECT_TRUE(declines(guesses, 640, 32));
  for (uint64_t chunk = 100; chunk < 300'000; ++chunk) ASSERT_TRUE(declines(guesses, chunk * 64 + 1, 32));
  EXPECT_FALSE(declines(guesses, 640, 32));
}

TEST(LinuxGuesses, StopsOnceTheGuessesTurnOutRight) {
  LinuxGuesses guesses(kPage);
  for (uint64_t object = 1; object < 10; ++object) {
    EXPECT_TRUE(declines(guesses, 100, 32, object));
    for (uint64_t page = 100; page < 132; ++page) EXPECT_FALSE(declines(guesses, page, 1, object));
    EXPECT_FALSE(declines(guesses, 300, 32, object));
  }
  EXPECT_FALSE(declines(guesses, 300, 32, 10));
}

// Plays Linux's part for a thread that goes through these pages of a mapping. Gives the size of each answer.
std::vector<uint64_t> fault_through(LinuxGuesses& guesses, uint64_t first, uint64_t pages,
                                    uint64_t limit = UINT64_MAX) {
  for (uint64_t window = first - 16; window < first + pages + 32; window += 32) declines(guesses, window, 32);
  std::vector<uint64_t> sizes;
  for (uint64_t page = first; page < first + pages; page += sizes.back()) {
    EXPECT_FALSE(declines(guesses, page, 1));
    const LinuxGuesses::Wider wider = guesses.widen(kThread, 1, {page * kPage, (page + 1) * kPage}, limit);
    EXPECT_EQ(wider.pages.begin, page * kPage);
    EXPECT_LE(wider.pages.end, wider.fetched.end);
    EXPECT_LE(wider.fetched.end, limit);
    sizes.push_back(wider.pages.size() / kPage);
  }
  return sizes;
}

using Sizes = std::vector<uint64_t>;

LinuxGuesses knowing_tiles_of(uint64_t pages) {
  LinuxGuesses guesses(kPage);
  for (const uint64_t first : {1000, 2000}) EXPECT_EQ(fault_through(guesses, first, pages), Sizes(pages, 1));
  return guesses;
}

TEST(LinuxGuesses, ATileComesWholeOnceTwoHaveBeenMeasured) {
  LinuxGuesses guesses = knowing_tiles_of(5);
  EXPECT_EQ(fault_through(guesses, 3000, 5), Sizes({5}));
  EXPECT_EQ(fault_through(guesses, 4000, 10), Sizes({5, 1, 4}));
  EXPECT_EQ(fault_through(guesses, 5000, 6), Sizes({5, 1}));
  EXPECT_EQ(fault_through(guesses, 6000, 6), Sizes({6}));
}

TEST(LinuxGuesses, TilesThatHaveBecomeSmallerAreNoticed) {
  LinuxGuesses guesses = knowing_tiles_of(16);
  for (uint64_t tile = 3; tile < 60; ++tile) fault_through(guesses, tile * 1000, 3);
  EXPECT_EQ(fault_through(guesses, 60'000, 3), Sizes({3}));
}

// Linux would take a page past the limit for a longer file.
TEST(LinuxGuesses, AddsOnlyWholePagesWithinTheLimit) {
  LinuxGuesses guesses = knowing_tiles_of(9);
  EXPECT_EQ(fault_through(guesses, 3000, 3, 3003 * kPage + 100), Sizes({3}));
}

TEST(LinuxGuesses, FillsDoNotOverlap) {
  LinuxGuesses guesses = knowing_tiles_of(9);
  EXPECT_EQ(fault_through(guesses, 3000, 9), Sizes({9}));
  const auto pages_from = [&](uint64_t page) {
    return guesses.widen(kThread, 1, {page * kPage, (page + 1) * kPage}, UINT64_MAX).pages.size() / kPage;
  };
  EXPECT_EQ(pages_from(3004), 1);
  EXPECT_EQ(pages_from(2996), 4);
}

// Linux fails a read whose answer is too long.
TEST(LinuxGuesses, FetchesOnlyTheReadIfNoPageCanBeAdded) {
  LinuxGuesses guesses = knowing_tiles_of(9);
  EXPECT_EQ(fault_through(guesses, 3000, 9), Sizes({9}));
  EXPECT_EQ(guesses.widen(kThread, 1, {2999 * kPage, 3000 * kPage}, UINT64_MAX).fetched.size(), kPage);
}

TEST(LinuxGuesses, AVerdictThatGuessesAreRightFades) {
  LinuxGuesses guesses(kPage);
  EXPECT_TRUE(declines(guesses, 100, 32));
  for (uint64_t page = 100; page < 132; ++page) declines(guesses, page, 1);
  uint64_t served = 0;
  while (served < 100 && !declines(guesses, 1000 * (served + 1), 32)) ++served;
  EXPECT_EQ(served, 64);
}

}  // namespace
}  // namespace wick::mount
