// A job's program that has a login of its own finds its attempt's fence in the environment, so that its
// changes end with the attempt too.
#pragma once

#include <string>

#include "wick/login.h"

namespace wick {

constexpr const char* kFenceVariable = "WICK_FENCE";

// The login must have a fence.
std::string fence_text(const Login& login);
// Leaves a login for another cluster as it is.
Result<void> read_fence(const std::string& text, Login& login);

}  // namespace wick
