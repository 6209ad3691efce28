// How the commands say that a tree has been taken back to an earlier state.
#pragma once

#include <fmt/format.h>

#include "cli/output.h"
#include "wick/snapshots.h"

namespace wick::cli {

inline Json rolled_back_json(const RolledBack& done) {
  return {{"restored", done.names}, {"undo", done.undo.empty() ? Json() : Json(done.undo)}};
}

inline std::string rolled_back_line(const RolledBack& done) {
  if (done.undo.empty()) return fmt::format("names changed: {}", done.names);
  return fmt::format("names changed: {}; the snapshot {} has the tree as it was before", done.names,
                     done.undo);
}

}  // namespace wick::cli
