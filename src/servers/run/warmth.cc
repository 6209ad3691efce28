#include "servers/run/warmth.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

namespace wick::run {
namespace {

constexpr size_t kMostProcessors = 32;  // For each key.
constexpr size_t kMostKeys = 100'000;
constexpr uint64_t kLongWaitUs = 1'000'000;
// Once they are placed well, they wait less.
constexpr uint32_t kEndingsToForgetHunger = 64;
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
  for (const uint64_t key : keys_of(similarity)) note_under(key, processor);
}

void Warmth::note_ending(uint64_t similarity, uint64_t processor, const proto::Ending& ending) {
  const auto found = histories_.find(similarity);
  if (found == histories_.end() || ending.cause() != proto::Ending::EXITED) return;
  const auto& waits = ending.waits().total_us();
  uint32_t& hunger = found->second.hunger;
  const bool has_waited = waits.size() > proto::Waits::BYTES && waits[proto::Waits::BYTES] > kLongWaitUs;
  hunger = has_waited ? kEndingsToForgetHunger : std::max(hunger, 1U) - 1;
  note_under(similarity, processor);
}

bool Warmth::is_hungry(uint64_t similarity) const {
  const auto found = histories_.find(similarity);
  return found != histories_.end() && found->second.hunger > 0;
}

void Warmth::note_understudy(uint64_t similarity, uint64_t processor) {
  note_under(similarity & kProgramBits, processor);
}

void Warmth::note_under(uint64_t key, uint64_t processor) {
  auto& [visits, recurs, hunger] = histories_[key];
  recurs = !visits.empty();
  if (visits.empty()) oldest_first_.push_back(key);
  auto visit = std::ranges::find(visits, processor, &Visit::processor);
  if (visit == visits.end()) {
    if (visits.size() == kMostProcessors) visits.erase(std::ranges::min_element(visits, {}, &Visit::turn));
    visit = visits.insert(visits.end(), {processor});
  }
  visit->turn = ++turns_;
  for (; oldest_first_.size() > kMostKeys; oldest_first_.pop_front()) histories_.erase(oldest_first_.front());
}

bool Warmth::recurs(uint64_t similarity) const {
  const auto found = histories_.find(similarity & kProgramBits);
  return found != histories_.end() && found->second.recurs;
}

std::vector<uint64_t> Warmth::processors_that_ran(uint64_t similarity) const {
  std::vector<uint64_t> processors;
  if (const auto found = histories_.find(similarity); found != histories_.end())
    std::ranges::transform(found->second.visits, std::back_inserter(processors), &Visit::processor);
  return processors;
}

std::vector<uint64_t> Warmth::processors_for(uint64_t similarity) const {
  std::vector<uint64_t> processors;
  for (const uint64_t key : keys_of(similarity))
    std::ranges::copy(processors_that_ran(key), std::back_inserter(processors));
  return processors;
}

}  // namespace wick::run
