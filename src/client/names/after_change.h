// The rule for whatever makes more than one change. It checks all that it can first. Once it has made a
// change, no error may say that nothing happened: the outcome is unknown, or else `incomplete`.
#pragma once

#include <string>
#include <string_view>

#include "wick/error.h"

namespace wick {

// `state` says what has been done, and how to finish.
inline Error after_change(Error error, std::string_view state) {
  if (error.code == Code::outcome_unknown || error.code == Code::incomplete) return error;
  return {Code::incomplete, error.message + "; " + std::string(state)};
}

template <typename T>
Result<T> after_change(Result<T> rest, std::string_view state) {
  if (rest) return rest;
  return fail(after_change(std::move(rest).error(), state));
}

}  // namespace wick
