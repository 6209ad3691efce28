// Only a mount follows symlinks. So that a path never means one thing there and another here, whatever its
// text takes for a directory must be one.
#pragma once

#include <string_view>

#include "wick/names.h"

namespace wick {

// As in POSIX, a path that ends like this can only be a directory's.
inline bool must_be_directory(std::string_view text) {
  return text.ends_with('/') || text.ends_with("/.") || text.ends_with("/..");
}

// Fails unless each name that a `..` strikes out is a directory's.
Result<void> check_dots(const Client& client, const Capability& root, std::string_view text);

// As `Target::parse`, but it checks the dots, and that a name before a final slash is free or a directory's.
// It also knows the hidden names of links.
Result<Target> checked_target(const Client& client, const Capability& root, std::string_view typed);

}  // namespace wick
