// A server keeps the listings that it has sent only for as long as a crowd may want them.
#include "servers/directory/listings.h"

#include <gtest/gtest.h>

namespace wick::directory {
namespace {

TEST(Listings, OldOnesMakeWayLongBeforeTheBoundIsMet) {
  Listings listings;
  listings.keep({.object = 1}, {.record = "first"}, 1s);
  listings.keep({.object = 2}, {.record = "second"}, 30s);
  EXPECT_NE(listings.find({.object = 1}, "first"), nullptr);
  listings.keep({.object = 3}, {.record = "third"}, 2min);
  EXPECT_EQ(listings.find({.object = 1}, "first"), nullptr);
  EXPECT_NE(listings.find({.object = 3}, "third"), nullptr);
}

}  // namespace
}  // namespace wick::directory
