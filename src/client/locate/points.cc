#include "client/locate/points.h"

#include <algorithm>

namespace wick {

std::optional<GroupId> Points::latest() const {
  const auto found = std::ranges::max_element(all_, {}, [](const std::optional<Point>& point) {
    return point.transform([](const Point& one) { return one.wall_time; });
  });
  return *found ? std::optional<GroupId>(found - all_.begin()) : std::nullopt;
}

// Replies overtake each other. One from another term may replace only the point that its server has judged.
void Points::note(GroupId group, const std::optional<Point>& shown, const Point& given) {
  std::optional<Point>& kept = all_[group];
  if (kept && kept->term == given.term ? kept->index < given.index : kept == shown) kept = given;
}

void Points::inherit(GroupId group, const Point& point) {
  if (!all_[group]) all_[group] = point;
}

}  // namespace wick
