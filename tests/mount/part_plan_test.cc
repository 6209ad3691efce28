#include "mount/prefetch/part_plan.h"

#include <gtest/gtest.h>

namespace wick::mount {
namespace {

constexpr uint64_t kLead = 10 * files::kChunkSize;

// The job is expected to read a file's hundred chunks from the last to the first.
PartPlan backwards() {
  std::vector<PartPlan::Part> parts(100);
  for (uint32_t chunk = 0; chunk < 100; ++chunk) parts[chunk] = {99 - chunk, 1, chunk, files::kAllLeaves};
  return PartPlan(parts);
}

int64_t count_due(const PartPlan& plan) {
  return std::ranges::count_if(plan.parts(), [&](const auto& part) { return plan.is_due(part, kLead); });
}

TEST(PartPlan, KeepsItsLeadAheadOfTheJob) {
  PartPlan plan = backwards();
  EXPECT_EQ(plan.parts().front().chunk, 99);
  for (uint64_t read = 0; read < 50; ++read) {
    EXPECT_EQ(count_due(plan), 10 + read);
    EXPECT_TRUE(plan.note_read(1, files::Extent::of_chunk(99 - read)));
  }
}

TEST(PartPlan, IsHardlyMovedByAJobThatReadsOtherParts) {
  PartPlan plan = backwards();
  EXPECT_FALSE(plan.note_read(2, {0, kLead}));
  EXPECT_TRUE(plan.note_read(1, files::Extent::of_chunk(0)));
  EXPECT_FALSE(plan.note_read(1, files::Extent::of_chunk(0)));
  EXPECT_EQ(count_due(plan), 12);
}

}  // namespace
}  // namespace wick::mount
