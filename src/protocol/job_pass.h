// A queued job runs under passes of its own, so that its user's login can be replaced without ending it. Only
// servers can make one, only processors are given one, and only the locate group can verify one.
#pragma once

#include "protocol/cluster.h"

namespace wick {

// Has the pass's object, and the rights `r` and `w`. A pass that lacks a right stands for itself.
Capability job_pass(const ClusterKeys& keys, const Capability& pass);

}  // namespace wick
