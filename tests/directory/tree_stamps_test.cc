// Whether a walk has seen a tree as it was at one instant.
#include "client/names/tree_stamps.h"

#include "directory/name_space.h"

namespace wick::test {
namespace {

TEST(TreeStamps, NoticeEveryChangeOfANameAndNoneOfTheHistory) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/d");
    const Target directory = names.at("/d");
    const Target file = names.at("/d/f");
    const auto is_noticed = [&](const std::function<void()>& change) {
      TreeStamps stamps(names.client());
      const int64_t time = must(stamps.stamp(must(names.lookup(directory)).capability, "d"));
      change();
      must(names.set_attributes(directory, {.modified = time}));
      bool noticed = false;
      TreeProgress progress([&](std::string_view) { noticed = true; });
      must(stamps.check(progress));
      return noticed;
    };
    EXPECT_TRUE(is_noticed([&] { must(names.write(file, "one")); }));
    EXPECT_FALSE(is_noticed([&] { must(names.write(file, "tw", {.unfinished = true})); }));
    EXPECT_TRUE(is_noticed([&] { must(names.write(file, "two")); }));
    EXPECT_TRUE(is_noticed([&] { must(names.set_attributes(file, {.mode = 0600})); }));
    EXPECT_TRUE(is_noticed([&] { must(names.unlink(file)); }));
  });
}

}  // namespace
}  // namespace wick::test
