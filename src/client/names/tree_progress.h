// The rule for every walk of a tree. A fault of one name is passed over and reported, and the walk goes on,
// but then it does not succeed. Any other error stops it. And since a walk is many atomic changes, an error
// after the first of them must not claim that nothing happened.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "wick/error.h"

namespace wick {

// Whether the error is about one name, such as a link to what has been revoked, as opposed to an outage, an
// unknown outcome or a full disk.
bool spoils_one_name(const Error& error);

class TreeProgress {
 public:
  // Is given a line for each name that is passed over. Without one, the final error tells of the first.
  using Report = std::function<void(std::string_view line)>;

  explicit TreeProgress(Report report = {}) : report_(std::move(report)) {}

  // Passes on the result of one change.
  template <typename T>
  Result<T> note(Result<T> changed) {
    begun_ |= changed.has_value();
    in_doubt_ |= !changed && changed.error().code == Code::outcome_unknown;
    return changed;
  }

  // Succeeds if the walk goes on after this error at the path.
  Result<void> pass_over(std::string_view path, Error error);
  Result<void> pass_over(std::string_view path, const Result<void>& result) {
    return result ? result : pass_over(path, result.error());
  }

  // For what the caller should know, though it is no fault.
  void remark(std::string_view line) const {
    if (report_) report_(line);
  }

  // Passes on the result of the operation. `state` says what a stop partway leaves behind.
  template <typename T>
  Result<T> conclude(Result<T> result, std::string_view state) const {
    if (result) return passed_over_ == 0 ? std::move(result) : fail(omissions());
    if (!begun_ && !in_doubt_) return result;
    const bool is_unknown = in_doubt_ || result.error().code == Code::outcome_unknown;
    return fail(is_unknown ? Code::outcome_unknown : Code::incomplete,
                result.error().message + "; " + std::string(state));
  }

  // The same for the change that would end the operation. If its outcome is unknown, so is the operation's.
  template <typename T>
  Result<T> conclude_with(Result<T> last, std::string_view state) const {
    if (!last && last.error().code == Code::outcome_unknown) return last;
    return conclude(std::move(last), state);
  }

 private:
  Error omissions() const;

  Report report_;
  bool begun_ = false;
  bool in_doubt_ = false;  // A change may yet take effect, so no error of the walk is definite.
  size_t passed_over_ = 0;
  Error first_;
};

}  // namespace wick
