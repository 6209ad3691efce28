// What a user or a processor shows to a port that anyone may be serving. It proves that the account still
// exists, and is good only at that port, so its server cannot pose as the caller anywhere else. Only the
// locate group can verify one.
#pragma once

#include <optional>

#include "wick/capability.h"

namespace wick {

// Has the port, the pass's object and the right `r`. Nothing unless `pass` is a file or pool pass with `r`.
std::optional<Capability> visitor_pass(const Capability& pass, const Port& port);

}  // namespace wick
