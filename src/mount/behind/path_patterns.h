// Describes a path that a job wrote by how it follows from the command, so that it fits the next command too.
#pragma once

#include "mount/prefetch/command_line.h"
#include "protocol/habits.pb.h"

namespace wick::mount {

// Whether the paths differ, but only in a few neighbouring characters of their last names.
bool differ_as_random_names(std::string_view one, std::string_view other);

class PathPatterns {
 public:
  using Pattern = proto::Habits::Pattern;

  explicit PathPatterns(const CommandLine& command);

  // Paths are from the root, with no slash at either end.
  Pattern pattern_of(std::string_view path) const;
  // Nothing if the pattern does not fit this command.
  std::optional<std::string> path_of(const Pattern& pattern) const;

 private:
  void find_frame(Pattern& pattern) const;

  std::vector<std::string> paths_;
  std::string frame_;  // Empty if it has none.
};

}  // namespace wick::mount
