// What the run service and the process servers both require of a descriptor.
#pragma once

#include "protocol/process.pb.h"
#include "wick/error.h"

namespace wick {

inline constexpr int kMaxOutputs = 1000;

Result<void> check_descriptor(const proto::Descriptor& process);

}  // namespace wick
