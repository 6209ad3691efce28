#include "servers/run/warmth.h"

#include <gmock/gmock.h>

namespace wick::run {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

uint64_t job_of(uint64_t account, const std::string& program) {
  proto::Descriptor process;
  process.add_arguments(program);
  return similarity_of(account, process);
}

TEST(Warmth, AUsersOwnProcessorsComeBeforeOthersThatRanTheProgram) {
  Warmth warmth;
  warmth.note(job_of(1, "render"), 10);
  warmth.note(job_of(2, "render"), 20);
  warmth.note(job_of(2, "compile"), 30);
  EXPECT_THAT(warmth.processors_for(job_of(3, "render")), ElementsAre(10, 20));
  EXPECT_EQ(warmth.processors_for(job_of(2, "render")).front(), 20);
  EXPECT_THAT(warmth.processors_for(job_of(2, "link")), ElementsAre());
}

TEST(Warmth, ForgetsTheProcessorsThatRanItLongestAgo) {
  Warmth warmth;
  for (uint64_t processor = 1; processor < 100; ++processor) {
    warmth.note(job_of(1, "render"), 0);
    warmth.note(job_of(1, "render"), processor);
  }
  const std::vector<uint64_t> processors = warmth.processors_for(job_of(1, "render"));
  EXPECT_EQ(processors.front(), 0);
  EXPECT_THAT(processors, Contains(98));
  EXPECT_THAT(processors, Not(Contains(1)));
}

TEST(Warmth, RemembersWhereALongTaskHasEndedAndWhetherItWaitedForBytes) {
  Warmth warmth;
  const uint64_t job = job_of(1, "render");
  for (uint64_t processor = 1; processor < 100; ++processor) warmth.note(job, processor);
  proto::Ending ending;
  ending.set_cause(proto::Ending::EXITED);
  warmth.note_ending(job, 1, ending);
  EXPECT_THAT(warmth.processors_that_ran(job), Contains(1));
  EXPECT_FALSE(warmth.is_hungry(job));

  proto::Ending slow = ending;
  for (const uint64_t us : {0, 5'000'000}) slow.mutable_waits()->add_total_us(us);
  warmth.note_ending(job, 2, slow);
  warmth.note_ending(job, 3, ending);
  EXPECT_TRUE(warmth.is_hungry(job));
  EXPECT_FALSE(warmth.is_hungry(job_of(2, "render")));
  for (int count = 0; count < 100; ++count) warmth.note_ending(job, 3, ending);
  EXPECT_FALSE(warmth.is_hungry(job));
}

}  // namespace
}  // namespace wick::run
