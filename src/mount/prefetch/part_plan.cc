#include "mount/prefetch/part_plan.h"

#include <bit>

namespace wick::mount {
namespace {

// A plan keeps up with its job as long as one guess in this many is right.
constexpr uint64_t kGuessesForAHit = 2;
// A hit may be a stray one, so it moves the position on by at most this many times its size.
constexpr uint64_t kLongestStride = 4;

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

void PartPlan::note_fetch(const Part& part, files::Leaves leaves) {
  if (!part.is_picked_out) return;
  parts_[&part - parts_.data()].fetched = leaves;
  credit_ -= static_cast<int64_t>(size_of(leaves));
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
    if (hits == 0) continue;
    const uint64_t reached = part.bytes_before + size_of(hits);
    furthest_read_ = std::max(furthest_read_, reached);
    position_ = std::clamp(reached, position_, position_ + kLongestStride * size_of(hits));
    credit_ += static_cast<int64_t>(kGuessesForAHit * size_of(hits & part.fetched));
  }
  return bytes_read_ > before;
}

}  // namespace wick::mount
