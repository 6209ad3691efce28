// Where earlier walks crossed from one group to another, so that a later walk can ask all its groups at once.
//
// These are only guesses. A walk uses an answer from below a crossing once every name above it has shown the
// same entry at the same version, which therefore stood all the while. So nothing here needs a lease.
#pragma once

#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "wick/entry.h"

namespace wick {

class Trails {
 public:
  struct Crossing {
    size_t depth = 0;  // How many names lead to the directory.
    Capability directory;
    uint64_t version = 0;

    bool operator==(const Crossing&) const = default;
  };

  // The known crossings into other groups before the path's last name, nearest first.
  std::vector<Crossing> recall(const Capability& start, std::span<const std::string> names) const;
  void remember(const Capability& start, std::span<const std::string> names, const Crossing& crossing);

 private:
  // By a hash of the start and the names. A collision is just a wrong guess.
  std::unordered_map<uint64_t, Crossing> crossings_;
};

}  // namespace wick
