// The processes that a command leaves behind. Filters, such as a `tee` that it wrote to, still have its work
// to finish, and are waited for. Others, such as a server, may go on only until all are at rest.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <set>

#include "servers/process/sandbox/filters.h"

namespace wick::process {

class Stragglers {
 public:
  // `outputs` are the reading ends of the pipes that take the job's output and errors.
  Stragglers(std::array<int, 2> outputs, const JobStreams& streams)
      : outputs_(outputs), streams_(streams), filters_(find_filters(streams)) {}

  // Whether all that are left may be killed. It kills the others itself if a filter is waiting for them.
  bool may_be_killed();
  // A filter that ends of a crash, or of a signal that was sent to the job, has not finished.
  void before_signal(int signal);
  void note_exit(pid_t pid, int status);
  // Until the keeper should ask again.
  std::chrono::milliseconds pause() const;
  // Whether they would have been killed by now, but for a filter.
  bool awaits_filter() const { return awaits_filter_; }
  // Whether one that is no filter was to be killed while it was working.
  bool cut_off() const { return cut_off_; }
  // The name of a filter that was given up, or has not finished.
  const std::optional<std::string>& stuck_filter() const { return stuck_filter_; }

  static constexpr std::chrono::seconds kPatience{10};

 private:
  using Clock = std::chrono::steady_clock;

  // The processes that are not at rest. It is `still_` if none has run since the last look.
  std::set<pid_t> look();

  std::array<int, 2> outputs_;
  JobStreams streams_;
  Filters filters_;  // As they were last found.
  bool signalled_ = false;
  std::optional<uint64_t> switches_at_rest_;
  bool still_ = false;
  Clock::time_point began_ = Clock::now();
  Clock::time_point last_stirred_ = began_;
  Clock::time_point last_look_ = began_;
  Clock::duration worked_ = {};
  Clock::duration idled_ = {};   // By the filters, since they last took input.
  Clock::duration lasted_ = {};  // Likewise, whether they were idle or not.
  uint64_t unread_ = 0;
  bool awaits_filter_ = false;
  bool cut_off_ = false;
  std::optional<std::string> stuck_filter_;
};

}  // namespace wick::process
