// The changes that may yet take effect.
//
// A job that succeeds is not fenced, so it must leave none behind: not one whose process was killed while it
// waited, nor one that timed out.
#pragma once

#include <optional>
#include <string_view>

#include "wick/entry.h"
#include "wick/threads.h"

namespace wick::mount {

class OpenChanges {
 public:
  explicit OpenChanges(Loop& loop) : ended_(loop) {}

  // A change counts as open for as long as the result lives.
  auto begin() {
    ++open_;
    return Finally([this] {
      if (--open_ == 0) ended_.notify_all();
    });
  }

  // A change that a fence refused counts too. The attempt was being given up, and its own success must not
  // undo that.
  void failed(std::string_view name, const Error& error) {
    if (doubt_ || (error.code != Code::outcome_unknown && error.code != Code::fenced)) return;
    doubt_ = {error.code, "a change to " + quoted_name(name) + " may not have been made: " + error.message};
  }

  // Blocks until all have ended. An error if the outcome of any is unknown.
  Result<void> settle() {
    ended_.wait_for([this] { return open_ == 0; });
    if (doubt_) return fail(*doubt_);
    return {};
  }

 private:
  size_t open_ = 0;
  std::optional<Error> doubt_;
  Signal ended_;
};

}  // namespace wick::mount
