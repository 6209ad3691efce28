// A program's call, as the core sees it. If its process is told to end, it is answered at once, and the work
// that it began carries on unheard. The release of its file may then overtake that work.
#pragma once

#include <sys/types.h>

#include "wick/error.h"

namespace wick::mount {

class Call {
 public:
  virtual ~Call() = default;

  virtual pid_t thread() const = 0;
  virtual bool is_answered() const = 0;
  // From now on no signal ends the call. False if one has done so already.
  virtual bool see_through() = 0;
  // For a handler to return: the call has been dealt with.
  virtual Result<void> refuse(int error_number) = 0;
};

}  // namespace wick::mount
