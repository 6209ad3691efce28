// The latest point that a session has had from each group. Every call to a group shows it, so no server that
// has gone back in time, and no copy of one, can answer this session.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "protocol/cluster.h"
#include "wick/kernel.h"

namespace wick {

class Points {
 public:
  using All = std::array<std::optional<Point>, kMostGroups>;

  const All& all() const { return all_; }
  // The group of the one that was made last.
  std::optional<GroupId> latest() const;

  // As `Resolver::on_point`.
  void note(GroupId group, const std::optional<Point>& shown, const Point& given);
  // One that this machine has seen, for a group of which the session has none yet.
  void inherit(GroupId group, const Point& point);

  // It is called when the session leaves, to pass the points on to later sessions.
  std::function<void()> bequeath;

 private:
  All all_;
};

}  // namespace wick
