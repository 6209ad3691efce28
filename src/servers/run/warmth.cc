#include "servers/run/warmth.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace wick::run {
namespace {

constexpr size_t kMostProcessors = 32;  // For each key.
constexpr size_t kMostKeys = 100'000;
constexpr uint64_t kProgramBits = ~uint64_t{0} << 40;

std::array<uint64_t, 2> keys_of(uint64_t similarity) { return {similarity, similarity & kProgramBits}; }

}  // namespace

uint64_t similarity_of(uint64_t account, const proto::Descriptor& process) {
  const std::string& program = process.arguments(0);
  const std::string all = process.root() + process.directory() + '\0' + program;
  return (XXH3_64bits(program.data(), program.size()) & kProgramBits) |
         (XXH3_64bits_withSeed(all.data(), all.size(), account) & ~kProgramBits);
}

void Warmth::note(uint64_t similarity, uint64_t processor) {
  for (const uint64_t key : keys_of(similarity)) {
    std::vector<Visit>& visits = visits_[key];
    if (visits.empty()) oldest_first_.push_back(key);
    auto visit = std::ranges::find(visits, processor, &Visit::processor);
    if (visit == visits.end()) {
      if (visits.size() == kMostProcessors) visits.erase(std::ranges::min_element(visits, {}, &Visit::turn));
      visit = visits.insert(visits.end(), {processor});
    }
    visit->turn = ++turns_;
  }
  for (; oldest_first_.size() > kMostKeys; oldest_first_.pop_front()) visits_.erase(oldest_first_.front());
}

std::vector<uint64_t> Warmth::processors_for(uint64_t similarity) const {
  std::vector<uint64_t> processors;
  for (const uint64_t key : keys_of(similarity)) {
    const auto found = visits_.find(key);
    if (found == visits_.end()) continue;
    for (const Visit& visit : found->second) processors.push_back(visit.processor);
  }
  return processors;
}

}  // namespace wick::run
