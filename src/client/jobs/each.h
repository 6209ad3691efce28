// One change, made to each of several jobs or processes.
#pragma once

#include <functional>

#include "wick/threads.h"

namespace wick {

// Tries every one, whatever becomes of the others. A definite error means that none has changed: if some
// have, it is `incomplete`.
Result<void> change_each(Loop& loop, size_t count, const std::function<Result<void>(size_t)>& change);

}  // namespace wick
