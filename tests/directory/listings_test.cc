// A server keeps the listings that it has sent only for as long as a crowd may want them.
#include "servers/directory/listings.h"

#include <gtest/gtest.h>

namespace wick::directory {
namespace {

TEST(Listings, OldOnesMakeWayLongBeforeTheBoundIsMet) {
  Listings listings;
  listings.keep({.object = 1}, "", 10, {}, 1s);
  listings.keep({.object = 2}, "", 10, {}, 30s);
  EXPECT_NE(listings.find({.object = 1}, "", 10), nullptr);
  listings.keep({.object = 3}, "", 10, {}, 2min);
  EXPECT_EQ(listings.find({.object = 1}, "", 10), nullptr);
  EXPECT_NE(listings.find({.object = 3}, "", 10), nullptr);
}

TEST(Listings, AChangeEndsOnlyThePageThatSpansItsName) {
  Listings listings;
  listings.keep({.object = 1}, "", 10, {.through = "m"}, 1s);
  listings.keep({.object = 1}, "m", 10, {}, 1s);
  listings.forget(1, "z");
  EXPECT_NE(listings.find({.object = 1}, "", 10), nullptr);
  EXPECT_EQ(listings.find({.object = 1}, "m", 10), nullptr);
  listings.forget(1, "m");
  EXPECT_EQ(listings.find({.object = 1}, "", 10), nullptr);
}

}  // namespace
}  // namespace wick::directory
