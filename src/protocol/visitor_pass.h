// What a user shows to a port that anyone may be serving. It proves that the account still exists, and is
// good only at that port, so its server cannot pose as the user anywhere else. Only the locate group can
// verify one.
#pragma once

#include <optional>

#include "wick/capability.h"

namespace wick {

// Has the port, the pass's object and the right `r`. Nothing unless `pass` is a file pass that has `r`.
std::optional<Capability> visitor_pass(const Capability& pass, const Port& port);

}  // namespace wick
