// Replays what the fuzzers have found, with the ordinary compiler.
#include <gtest/gtest.h>

#include <fstream>
#include <ranges>

#include "fuzz/targets.h"
#include "platform/encoding.h"

namespace wick::fuzz {
namespace {

using Corpus = testing::TestWithParam<std::string>;

std::vector<std::string> names() {
  const auto keys = std::views::keys(targets());
  return {keys.begin(), keys.end()};
}
INSTANTIATE_TEST_SUITE_P(, Corpus, testing::ValuesIn(names()), [](const auto& each) { return each.param; });

TEST_P(Corpus, EveryInputPassesItsTarget) {
  const Function check = targets().at(GetParam());
  std::ifstream corpus(WICK_CORPUS "/" + GetParam() + ".hex");
  size_t inputs = 0;
  for (std::string line; std::getline(corpus, line); ++inputs) check(from_hex(line).value());
  EXPECT_GT(inputs, 0);
}

}  // namespace
}  // namespace wick::fuzz
