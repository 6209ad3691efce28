// Points make every client a witness of the groups' history. See docs/internals/replicas.md.
#pragma once

#include "platform/encoding.h"
#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "wick/kernel.h"

namespace wick {

// A call to a group's port that only shows a point and gets a later one. It needs no capability. A body
// may hold a second point to show.
// No service of a group may have its number.
inline constexpr Operation kWitnessOperation = 71 << 16 | 1;

inline std::string wire_of(const Point& point) {
  return big_endian(point.era) + big_endian(point.term) + big_endian(point.index) +
         big_endian(static_cast<uint64_t>(point.wall_time)) + big_endian(point.seal);
}

// What is missing reads as zeros.
inline Point take_point(std::string_view& wire) {
  const auto next = [&] { return take_big_endian<uint64_t>(wire).value_or(0); };
  return {next(), next(), next(), static_cast<int64_t>(next()), next()};
}

inline proto::GroupPoint to_proto(GroupId group, const Point& point) {
  proto::GroupPoint written;
  written.set_group(group);
  written.set_era(point.era);
  written.set_term(point.term);
  written.set_index(point.index);
  written.set_wall_time(point.wall_time);
  return written;
}

// It has no seal.
inline Point from_proto(const proto::GroupPoint& point) {
  return {point.era(), point.term(), point.index(), point.wall_time()};
}

}  // namespace wick
