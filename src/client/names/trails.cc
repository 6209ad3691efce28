#include "client/names/trails.h"

#include <xxhash.h>

namespace wick {
namespace {

constexpr size_t kMostCrossings = 4096;

uint64_t key_of(const Capability& start) { return XXH3_64bits(start.check.data(), start.check.size()); }
uint64_t extended(uint64_t key, const std::string& name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), key);
}

}  // namespace

std::vector<Trails::Crossing> Trails::recall(const Capability& start,
                                             std::span<const std::string> names) const {
  std::vector<Crossing> found;
  uint64_t key = key_of(start);
  for (size_t depth = 1; depth < names.size(); ++depth) {
    key = extended(key, names[depth - 1]);
    const auto known = crossings_.find(key);
    if (known != crossings_.end() && known->second.depth == depth) found.push_back(known->second);
  }
  return found;
}

void Trails::remember(const Capability& start, std::span<const std::string> names, const Crossing& crossing) {
  uint64_t key = key_of(start);
  for (const std::string& name : names.first(crossing.depth)) key = extended(key, name);
  if (crossings_.size() >= kMostCrossings) crossings_.clear();
  crossings_[key] = crossing;
}

}  // namespace wick
