// The five promises, in whole simulated clusters under random faults. $WICK_RECORD names a file for the
// record.
#include <gtest/gtest.h>

#include <fstream>

#include "client/connect/folder.h"
#include "cluster/sim_testbed.h"
#include "support/seeds.h"
#include "tools/verify/verdict.h"

namespace wick::test {
namespace {

using namespace verify;

class Promises : public testing::TestWithParam<uint64_t> {};

TEST_P(Promises, AreKept) {
  const Events events = run_sim_trial(GetParam(), 30s).events;
  if (const auto path = environment("WICK_RECORD")) {
    std::ofstream file(*path);
    write_events(file, events);
  }
  const Verdict verdict = judge(events);
  EXPECT_TRUE(verdict.kept()) << "WICK_SEED=" << GetParam() << "\n" << verdict.text();
  for (size_t promise = 0; promise < kPromises; ++promise)
    EXPECT_GT(verdict[promise].checked, 20U) << promise + 1;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Promises, testing::ValuesIn(seeds(8)), testing::PrintToStringParamName());

TEST(Trials, ReplayExactly) {
  const SimTrial first = run_sim_trial(1, 10s);
  const SimTrial second = run_sim_trial(1, 10s);
  EXPECT_EQ(first.digest, second.digest);
  EXPECT_TRUE(first.events == second.events);
}

}  // namespace
}  // namespace wick::test
