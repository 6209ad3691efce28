#include "mount/prefetch/part_plan.h"

#include <bit>

namespace wick::mount {
namespace {

// A plan keeps up with its job as long as one guess in this many is right.
constexpr uint64_t kGuessesForAHit = 2;

uint64_t size_of(files::Leaves leaves) { return std::popcount(leaves) * files::kLeafSize; }

}  // namespace

PartPlan::PartPlan(std::vector<Part> parts) : parts_(std::move(parts)) {
  std::ranges::sort(parts_, {},
                    [](const Part& part) { return std::tie(part.turn, part.object, part.chunk); });
  uint64_t bytes = 0;
  for (size_t place = 0; Part & part : parts_) {
    part.bytes_before = std::exchange(bytes, bytes + size_of(part.unread));
    places_.try_emplace({part.object, part.chunk}, place++);
  }
}

bool PartPlan::is_due(const Part& part, uint64_t lead) const {
  return part.bytes_before < std::min(furthest_read_, kGuessesForAHit * bytes_read_) + lead;
}

bool PartPlan::note_read(uint64_t object, files::Extent read) {
  const uint64_t before = bytes_read_;
  for (const uint64_t chunk : read.chunks()) {
    const auto place = places_.find({object, chunk});
    if (place == places_.end()) continue;
    Part& part = parts_[place->second];
    const files::Leaves hits = part.unread & read.leaves_in(chunk);
    part.unread &= ~hits;
    bytes_read_ += size_of(hits);
    if (hits != 0) furthest_read_ = std::max(furthest_read_, part.bytes_before + size_of(hits));
  }
  return bytes_read_ > before;
}

}  // namespace wick::mount
