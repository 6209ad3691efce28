// Tells whether the machine is about to be suspended.
//
// Linux's timeouts stand still during a suspend, and leases do not. So packaging/wick-sleep makes this file,
// and then holds the suspend back until every timeout that was given before has ended.
#pragma once

#include <unistd.h>

#include "protocol/safety_times.h"
#include "wick/time.h"

namespace wick::mount {

class SuspendNotice {
 public:
  bool given(Instant now) {
    if (now >= checked_ + kSuspendCheckPeriod) {
      checked_ = now;
      given_ = access("/run/wick-suspending", F_OK) == 0;
    }
    return given_;
  }

 private:
  Instant checked_ = {};
  bool given_ = false;
};

}  // namespace wick::mount
