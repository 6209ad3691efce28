#include "mount/prefetch/linux_guesses.h"

#include <gtest/gtest.h>

namespace wick::mount {
namespace {

constexpr uint64_t kPage = 4096;

bool declines(LinuxGuesses& guesses, uint64_t page, uint64_t pages, uint64_t object = 1) {
  return guesses.declines(object, {page * kPage, (page + pages) * kPage}, /*is_costly=*/true);
}

TEST(LinuxGuesses, NeverDeclinesWhatAProgramIsWaitingFor) {
  LinuxGuesses guesses(kPage);
  EXPECT_FALSE(declines(guesses, 500, 17));
  EXPECT_TRUE(declines(guesses, 100, 32));
  EXPECT_FALSE(declines(guesses, 116, 1));
  EXPECT_TRUE(declines(guesses, 132, 17));
  EXPECT_FALSE(declines(guesses, 900, 1));
  EXPECT_FALSE(declines(guesses, 100, 32));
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

}  // namespace
}  // namespace wick::mount
