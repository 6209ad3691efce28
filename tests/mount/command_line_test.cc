#include "mount/prefetch/command_line.h"

#include <gmock/gmock.h>

#include "mount/prefetch/references.h"

namespace wick::mount {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsSupersetOf;
using testing::Not;

CommandLine command(std::vector<std::string> arguments, std::vector<std::string> environment = {}) {
  return {"/shot", std::move(arguments), std::move(environment), {{"/wick", "/"}, {"/mnt/film", "/film"}}};
}

TEST(CommandLine, FindsPathsInWordsOptionsScriptsAndVariables) {
  const auto paths = command({"g++", "src/a.cc", "-Iinc", "-isystem/wick/sdk", "--scene=s/a.pov", "/etc/b",
                              "my scene.blend", "cat ../x /mnt/film/y > z", "/mnt/films/no"},
                             {"PATH=/usr/bin:/wick/sw/bin", "OCIO=/mnt/film/config.ocio"})
                         .paths();
  EXPECT_THAT(paths, IsSupersetOf({"shot/src/a.cc", "shot/inc", "sdk", "shot/s/a.pov", "shot/my scene.blend",
                                   "x", "film/y", "shot/z", "sw/bin/g++", "film/config.ocio"}));
  EXPECT_THAT(paths, Not(Contains(testing::AnyOf("etc/b", "usr/bin", "films/no", "film/s/no"))));
}

TEST(CommandLine, FramesOfOneJobAndJobsOfOneKindLookAlike) {
  const CommandLine frame = command({"render", "a.scene", "-f", "9", "out/f0009.exr"});
  const CommandLine next = command({"render", "a.scene", "-f", "10", "out/f0010.exr"});
  const CommandLine other_scene = command({"render", "b.scene", "-f", "1", "elsewhere/g1.exr"});
  EXPECT_EQ(frame.without_numbers(), next.without_numbers());
  EXPECT_NE(frame.without_numbers(), other_scene.without_numbers());
  EXPECT_EQ(frame.without_files(), other_scene.without_files());
  EXPECT_NE(frame.without_files(), command({"bake", "a.scene", "-f", "9", "out/f0009.exr"}).without_files());
}

TEST(References, AreFoundInAnyLanguage) {
  EXPECT_THAT(references_in("#include <a/b.h>\r\n # include\"c.h\"\n#include <d>\nvector<int> e = f.g;\n"
                            "asset t = @tex/wood.tx@\nimage_map { png 'sky.png' }\nmain.o\n"
                            "exec /wick/sw/tool 1.5 \"two words\" // a note.\n#include \"cut.h"),
              ElementsAre("a/b.h", "c.h", "d", "tex/wood.tx", "sky.png", "main.o", "/wick/sw/tool"));
  EXPECT_THAT(references_in(std::string("\177ELF\0 \"a.h\"", 11)), ElementsAre());
}

}  // namespace
}  // namespace wick::mount
