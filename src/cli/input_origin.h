// Whose pipe or socket this process's standard input is, as far as /proc shows.
//
// The *caller* is the nearest ancestor that is no wrapper. A *wrapper*, such as `timeout` or `flock`, has
// this very command at the end of its own, and runs no script.
#pragma once

#include <cstdint>

namespace wick::cli {

enum class InputOrigin : uint8_t {
  pipeline,   // It was made for this command, and no ancestor has kept it.
  wrapped,    // It seems so too, but a wrapper or a new session may hide another reader.
  inherited,  // It is the caller's standard input too.
  shared,     // The caller, or an ancestor of that, can read it too.
  caller,     // One of those holds it open, and may never write.
  hidden,     // The caller has gone, or is another user's, as under `ssh`. Nor does a socket show its writer.
};

// It may wait for a caller that has not been run since it started this process.
InputOrigin origin_of_input();

}  // namespace wick::cli
