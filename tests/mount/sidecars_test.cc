#include "mount/prefetch/sidecars.h"

#include <gmock/gmock.h>

namespace wick::mount {
namespace {

using Paths = std::vector<std::string>;

TEST(Sidecars, OneJobsSuffixLeadsToTheNextJobsNames) {
  const Sidecars first(Paths{"shot/a.exr", "shot"});
  EXPECT_FALSE(first.pattern_of("shot/a.exr"));
  EXPECT_FALSE(first.pattern_of("shot.old/a.exr.xmp"));
  const std::string pattern = first.pattern_of("shot/a.exr.xmp").value_or("");
  ASSERT_TRUE(Sidecars::is_pattern(pattern));
  Paths paths;
  Sidecars(Paths{"other/b.exr"}).expand(pattern, paths);
  EXPECT_THAT(paths, testing::ElementsAre("other/b.exr.xmp"));
}

}  // namespace
}  // namespace wick::mount
