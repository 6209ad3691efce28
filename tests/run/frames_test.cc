#include "client/jobs/frames.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "client/jobs/frame_tokens.h"
#include "support/expect.h"

namespace wick::test {
namespace {

using Chunks = std::vector<Chunk>;

TEST(Frames, TheLastChunkIsShortAndGapsEndAChunk) {
  EXPECT_EQ(must(parse_frames("1-7", 3)), (Chunks{{1, 3}, {4, 6}, {7, 7}}));
  EXPECT_EQ(must(parse_frames("9,1-2,4-6,5", 10)), (Chunks{{1, 2}, {4, 6}, {9, 9}}));
  EXPECT_EQ(must(parse_frames("1-6x2", 2)), (Chunks{{1, 1}, {3, 3}, {5, 5}}));
  EXPECT_EQ(must(parse_frames("-2--1,0", 5)), (Chunks{{-2, 0}}));
  EXPECT_EQ(must(parse_frames("2147483646-2147483647", 5)), (Chunks{{INT32_MAX - 1, INT32_MAX}}));
}

TEST(Frames, RefusesWhatItCannotBeSureOf) {
  for (const char* text :
       {"", "1:10", "1-10:2", "5-1", "1-", "1,", ",1", "1-5x0", "1x2", "a", "1 2", "99999999999"}) {
    EXPECT_CODE(parse_frames(text), Code::invalid) << text;
  }
  EXPECT_CODE(parse_frames("1-5", 0), Code::invalid);
  EXPECT_EQ(must(parse_frames("1-100000")).size(), kMaxFrames);
  EXPECT_CODE(parse_frames("0-100000"), Code::too_large);
  EXPECT_CODE(parse_frames("1-2000000000"), Code::too_large);
}

TEST(Frames, ReplacesOnlyItsOwnPlaceholders) {
  EXPECT_EQ(with_frames("f{frame:04}-{frame_end}.{frame_end:03}", {7, 12}), "f0007-12.012");
  EXPECT_EQ(with_frames("{{frame}} ${x} {frames} {frame:x} {frame", {7, 7}),
            "{7} ${x} {frames} {frame:x} {frame");
}

TEST(Frames, UnderstandsOtherSpellingsOfATokenAndLeavesAShellsVariable) {
  EXPECT_EQ(with_frames("{frame:04d} {FRAME} {Frame:04} { frame } {frame_start:%03d} ${frame}", {7, 12}),
            "0007 7 0007 7 007 ${frame}");
  EXPECT_EQ(outputs_of("{frame}/{FRAME_EACH:02d}", {7, 8}), (std::vector<std::string>{"7/07", "7/08"}));
}

TEST(Frames, RefusesACommandThatWouldMissFrames) {
  const auto check = [](const std::string& script, uint32_t chunk,
                        const std::vector<std::string>& outputs = {}) {
    return check_frame_tokens({{&script, 1}, outputs, {}}, must(parse_frames("1-4", chunk)));
  };
  for (const char* script : {"f{frames}", "{frame} {frame:x}", "f{frame_each}", "f{frame+1}", "f${frame}"}) {
    EXPECT_CODE(check(script, 1), Code::invalid) << script;
  }
  EXPECT_CODE(check("render {frame}", 1, {"f{frame_number}"}), Code::invalid);
  EXPECT_CODE(check("render {frame}", 2, {"f{frame}"}), Code::invalid);
  EXPECT_CODE(check("render $WICK_FRAME", 2), Code::invalid);
  must(check("render {frame} --count 2", 2, {"f{frame_each}"}));
  for (const char* script : {"./reads-its-environment", "awk '{frames++}' {frame} {frame_end}",
                             "for frame in $(list); do echo ${frame}; done"}) {
    EXPECT_TRUE(check(script, 2)) << script;
  }
}

TEST(Frames, AGoodTokenExcusesNoMistypedOne) {
  const auto check = [](const std::string& text) {
    const std::vector<std::string> arguments = {"render", "--frame={frame}", text};
    return check_frame_tokens({arguments, {}, {}}, must(parse_frames("1-4")));
  };
  for (const char* slip :
       {"{frame04}", "{frame;04}", "{frame.04}", "{frame=04}", "{frame%04d}", "{frames}", "{frame+1}",
        "{end_frame}", "{farme:04}", "{fram}", "{frane}", "{framme}", "f.{frame:04.exr", "{frame)",
        "${frame}", "${FRAME}", "frame=1 {frame.04}", "--thread 2 ${frame}"})
    EXPECT_CODE(check(slip), Code::invalid) << slip;
  for (const char* code :
       {"$ENV{WICK_FRAME}", "${FRAME:-$WICK_FRAME}", ": ${frame:=$WICK_FRAME}; echo ${frame}",
        "sh -c 'frame={frame}; echo ${frame}'", "def show(frame_no): print(f'{frame_no}')",
        "start_frame, step = {frame}, 1; print(f'{start_frame}')", "{frames++}", "{frames += $1}",
        "frame_rate = 24; print(f'{frame_rate}')", "{farm}", "{fname}", "%{frame_num}",
        ". ./shot; echo ${FRAME_RATE}", "while read -r frame; do ${frame}; done"})
    EXPECT_TRUE(check(code)) << code;
}

TEST(Frames, AnyWordInAFramesPlaceIsRefusedIfThereIsNoToken) {
  const auto check = [](const std::string& text, const std::vector<std::string>& outputs = {}) {
    return check_frame_tokens({{&text, 1}, outputs, {}}, must(parse_frames("1-4")));
  };
  for (const char* slip : {"{frane}", "{rfame}", "{frm}", "{f}", "{lastframe}", "out_{n}.exr", "{number:04}"})
    EXPECT_CODE(check(slip), Code::invalid) << slip;
  EXPECT_CODE(check("render {frame}", {"out_{n}.exr"}), Code::invalid);
  for (const char* code : {"awk '{print}'", "${shot}.exr", "f{1..9}.exr", "[0-9]{4}.exr", "{}.exr", "{name}",
                           "n = 3; open(f'{n}.exr')", "{frame}_{layer}.exr"})
    EXPECT_TRUE(check(code)) << code;
}

TEST(Frames, SpacesDoNotGroupThousands) {
  for (const char* text : {"1 001-1 240", "1\u202F001"})
    EXPECT_CODE(tidy_frames(text), Code::invalid) << text;
  EXPECT_EQ(must(tidy_frames("001 002 1, 003 99 100")), "001,002,1,003,99,100");
}

TEST(Frames, ReadsListsAsTheyAreTypedAndPasted) {
  for (const char* text :
       {"1-2, 5", " 1 - 2 5 ", "1-2;5;", "1-2\r\n5\r\n", "\uFEFF1\u20132,\u00A05", "1-2\t5"}) {
    EXPECT_EQ(must(tidy_frames(text)), "1-2,5") << text;
  }
  EXPECT_EQ(must(tidy_frames("1-5 X 2, -3 - -1, 008,009")), "1-5x2,-3--1,008,009");
  for (const char* text : {"", " , ", "1 -5", "1,001-1,099", "1-\n5", "1:5", "1.5"}) {
    EXPECT_CODE(tidy_frames(text), Code::invalid) << text;
  }
}

RC_GTEST_PROP(Frames, NoFrameIsMissedRepeatedOrInvented, (uint8_t chunk_size)) {
  RC_PRE(chunk_size > 0);
  std::set<int32_t> asked;
  std::vector<std::string> ranges;
  for (int count = *rc::gen::inRange(1, 8); count > 0; --count) {
    const int first = *rc::gen::inRange(-50, 200);
    const int last = first + *rc::gen::inRange(0, 100);
    const int step = *rc::gen::inRange(1, 4);
    for (int frame = first; frame <= last; frame += step) asked.insert(frame);
    ranges.push_back(fmt::format("{}-{}x{}", first, last, step));
  }
  std::vector<int32_t> given;
  for (const Chunk chunk : must(parse_frames(fmt::format("{}", fmt::join(ranges, ",")), chunk_size))) {
    RC_ASSERT(chunk.last - chunk.first < chunk_size);
    for (int frame = chunk.first; frame <= chunk.last; ++frame) given.push_back(frame);
  }
  RC_ASSERT(given == std::vector(asked.begin(), asked.end()));
}

TEST(Frames, AJobOfRelease01KeepsTheSpellingsThatItWasWrittenFor) {
  constexpr Spellings kOld = Spellings::of_release_0_1;
  const std::string text = "{frame:04d} {FRAME} { frame } {frame_start} {frame:%03} {frame_end:d}";
  EXPECT_EQ(with_frames(text, {7, 8}, kOld), text);
  EXPECT_EQ(with_frames("{frame} {frame_end} {frame:03} {frame_end:02} ${frame}", {7, 8}, kOld),
            "7 8 007 08 $7");
  EXPECT_EQ(outputs_of("{frame_each:02}", {7, 8}, kOld), (std::vector<std::string>{"07", "08"}));
  EXPECT_EQ(outputs_of("{FRAME_EACH}", {7, 8}, kOld), (std::vector<std::string>{"{FRAME_EACH}"}));
}

}  // namespace
}  // namespace wick::test
