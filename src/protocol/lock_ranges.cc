#include "protocol/lock_ranges.h"

#include <algorithm>
#include <set>

namespace wick {

proto::LockRange LockRange::wire() const {
  proto::LockRange range;
  range.set_start(start);
  range.set_end(end);
  range.set_exclusive(mode == LockMode::exclusive);
  return range;
}

bool LockRange::conflicts_with(const LockRange& other) const {
  return start < other.end && other.start < end && std::min(mode, other.mode) != LockMode::none &&
         std::max(mode, other.mode) == LockMode::exclusive;
}

LockRanges LockRanges::from_wire(const Wire& wire) {
  LockRanges ranges;
  for (const proto::LockRange& range : wire) ranges.set(LockRange::from_wire(range));
  return ranges;
}

LockRanges::Wire LockRanges::wire() const {
  Wire wire;
  for (auto each = modes_.begin(); each != modes_.end(); ++each) {
    if (each->second != LockMode::none)
      *wire.Add() = LockRange{each->first, std::next(each)->first, each->second}.wire();
  }
  return wire;
}

LockMode LockRanges::mode_at(uint64_t offset) const {
  const auto after = modes_.upper_bound(offset);
  return after == modes_.begin() ? LockMode::none : std::prev(after)->second;
}

void LockRanges::set(const LockRange& range) {
  if (range.start >= range.end) return;
  const LockMode before = range.start == 0 ? LockMode::none : mode_at(range.start - 1);
  const LockMode after = mode_at(range.end);
  modes_.erase(modes_.lower_bound(range.start), modes_.upper_bound(range.end));
  if (range.mode != before) modes_[range.start] = range.mode;
  if (range.mode != after) modes_[range.end] = after;
}

template <typename Choose>
void LockRanges::combine(const LockRanges& other, Choose choose) {
  std::set<uint64_t> offsets;
  for (const auto& [offset, mode] : modes_) offsets.insert(offset);
  for (const auto& [offset, mode] : other.modes_) offsets.insert(offset);
  std::map<uint64_t, LockMode> combined;
  LockMode last = LockMode::none;
  for (const uint64_t offset : offsets) {
    const LockMode mode = choose(mode_at(offset), other.mode_at(offset));
    if (mode != last) combined[offset] = last = mode;
  }
  modes_ = std::move(combined);
}

void LockRanges::add(const LockRanges& other) { combine(other, std::ranges::max); }

void LockRanges::limit_to(const LockRanges& other) { combine(other, std::ranges::min); }

bool LockRanges::covers(const LockRange& range) const {
  return mode_at(range.start) >= range.mode &&
         std::all_of(modes_.lower_bound(range.start), modes_.lower_bound(range.end),
                     [&](const auto& each) { return each.second >= range.mode; });
}

std::optional<LockRange> LockRanges::obstacle_to(const LockRange& wanted) const {
  auto each = modes_.upper_bound(wanted.start);
  if (each != modes_.begin()) --each;
  for (; each != modes_.end() && each->first < wanted.end; ++each) {
    if (each->second == LockMode::none) continue;
    const LockRange held{each->first, std::next(each)->first, each->second};
    if (held.conflicts_with(wanted)) return held;
  }
  return std::nullopt;
}

}  // namespace wick
