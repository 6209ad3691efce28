#include "mount/behind/path_patterns.h"

#include <gtest/gtest.h>

namespace wick::mount {
namespace {

CommandLine in_shot(std::vector<std::string> arguments, const std::string& frame = "") {
  CommandLine command = {.directory = "/shot", .arguments = std::move(arguments)};
  if (!frame.empty()) command.environment = {"WICK_FRAME=" + frame};
  return command;
}

std::optional<std::string> predict(const CommandLine& first, std::string_view wrote,
                                   const CommandLine& next) {
  const PathPatterns::Pattern pattern = PathPatterns(first).pattern_of(wrote);
  EXPECT_EQ(PathPatterns(first).path_of(pattern), wrote);
  return PathPatterns(next).path_of(pattern);
}

TEST(PathPatterns, FollowTheCommandsPaths) {
  const CommandLine first = in_shot({"cc", "src/a.c", "-o", "out/a.o"});
  const CommandLine next = in_shot({"cc", "lib/long.c", "-o", "obj/long.o"});
  EXPECT_EQ(predict(first, "shot/out/a.o", next), "shot/obj/long.o");
  EXPECT_EQ(predict(first, "shot/out/a.d", next), "shot/obj/long.d");
  EXPECT_EQ(predict(first, "shot/src/a.c.log", next), "shot/lib/long.c.log");
  EXPECT_EQ(predict(first, "shot/a.s", next), "shot/long.s");
  EXPECT_EQ(predict(first, "shot/out", next), "shot/obj");
  EXPECT_EQ(predict(first, "report", next), "report");
  EXPECT_EQ(predict(first, "shot/out/a.o", in_shot({"cc"})), std::nullopt);
}

TEST(PathPatterns, RandomNamesDifferInOneShortRun) {
  EXPECT_TRUE(differ_as_random_names("/d/stAbCdEf", "/d/stGhIjKl"));
  EXPECT_TRUE(differ_as_random_names("/d/a-0f1002e6.o.tmp", "/d/a-9c44b7d1.o.tmp"));
  EXPECT_FALSE(differ_as_random_names("/d/a.lock", "/d/a.lock"));
  EXPECT_FALSE(differ_as_random_names("/d/stAbCdEf", "/d/scene.ma"));
  EXPECT_FALSE(differ_as_random_names("/d/stAbCdEf", "/e/stAbCdEf"));
  EXPECT_FALSE(differ_as_random_names("/d/stAbCdEf", "/d/stAb/dEf"));
  EXPECT_FALSE(differ_as_random_names("/d/a-0f1002e6.o.tmp", "/d/a-textures.o.map"));
}

TEST(PathPatterns, FollowTheFrame) {
  const CommandLine first = in_shot({"render"}, "12");
  EXPECT_EQ(predict(first, "shot/f.0012.exr", in_shot({"render"}, "130")), "shot/f.0130.exr");
  EXPECT_EQ(predict(first, "shot/f12", in_shot({"render"}, "7")), "shot/f7");
  EXPECT_EQ(predict(first, "shot/f512", in_shot({"render"}, "7")), "shot/f512");
  EXPECT_EQ(predict(first, "shot/f12", in_shot({"render"})), std::nullopt);
}

}  // namespace
}  // namespace wick::mount
