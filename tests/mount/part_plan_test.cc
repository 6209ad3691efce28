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

// Follows a plan of 2,000 tiles as the fetcher does, and gives how many it fetched ahead of the job.
int tiles_fetched(const std::function<bool(size_t)>& is_cached, const std::function<bool(size_t)>& is_read) {
  constexpr files::Leaves kTile = 0xffff;
  std::vector<PartPlan::Part> parts(2000);
  for (uint32_t chunk = 0; chunk < parts.size(); ++chunk) parts[chunk] = {chunk, 1, chunk, kTile, true};
  PartPlan plan(parts);
  int fetched = 0;
  for (size_t job = 0, next = 0; job < parts.size(); ++job) {
    for (; next < parts.size() && plan.is_due(plan.parts()[next], 32 << 20); ++next) {
      const PartPlan::Part& part = plan.parts()[next];
      if (is_cached(next) || plan.is_passed(part)) continue;
      if (!plan.affords(part)) break;
      plan.note_fetch(part, kTile);
      ++fetched;
    }
    if (is_read(job)) plan.note_read(1, files::Extent::of_leaves(job, kTile));
  }
  return fetched;
}

TEST(PartPlan, FetchesTilesOnlyWhileThoseThatItFetchedAreRead) {
  const auto is_popular = [](size_t tile) { return tile % 5 < 3; };
  EXPECT_EQ(tiles_fetched([](size_t) { return false; }, is_popular), 2000);
  EXPECT_EQ(tiles_fetched(is_popular, is_popular), 64);
}

}  // namespace
}  // namespace wick::mount
