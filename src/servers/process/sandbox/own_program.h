// A job's process is a copy of the node until its `exec`, so /proc/self/exe would lead it to the node's own
// program, on a mount that it could change.
#pragma once

#include "wick/error.h"

namespace wick::process {

// Makes /proc/self/exe, here and in every child, an empty file that cannot be executed. The process must have
// one thread, and the right to mount in its user namespace.
Result<void> disown_program();

}  // namespace wick::process
