// Errors that say only that no server answered, and so nothing about the object or the request.
#pragma once

#include "wick/error.h"

namespace wick {

// Whether no server answered, and the call did not take effect.
inline bool is_silence(const Error& error) {
  return error.code == Code::timeout || error.code == Code::unavailable;
}

// Whether no server answered, in which case the call may have taken effect.
inline bool is_outage(const Error& error) { return is_silence(error) || error.code == Code::outcome_unknown; }

}  // namespace wick
