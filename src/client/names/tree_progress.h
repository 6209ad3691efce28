// An operation on a whole tree is many atomic changes, so an error after the first of them must not claim
// that nothing happened.
#pragma once

#include <string>
#include <string_view>

#include "wick/error.h"

namespace wick {

class TreeProgress {
 public:
  // Passes on the result of one change.
  template <typename T>
  Result<T> note(Result<T> changed) {
    begun_ |= changed || changed.error().code == Code::outcome_unknown;
    return changed;
  }

  // Passes on the result of the operation. `state` says what a stop partway leaves behind.
  template <typename T>
  Result<T> conclude(Result<T> result, std::string_view state) const {
    if (result || !begun_) return result;
    return fail(Code::incomplete, result.error().message + "; " + std::string(state));
  }

  // The same for the change that would end the operation. If its outcome is unknown, so is the operation's.
  template <typename T>
  Result<T> conclude_with(Result<T> last, std::string_view state) const {
    if (!last && last.error().code == Code::outcome_unknown) return last;
    return conclude(std::move(last), state);
  }

 private:
  bool begun_ = false;
};

}  // namespace wick
