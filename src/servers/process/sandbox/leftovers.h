// The processes that a command leaves behind when it exits.
//
// One that reads a pipe or is writing a file may have the command's work to finish, so it is *awaited*, with
// its descendants, until all of those have idled for the grace period. The *others* are killed once every
// process is idle, or after that period. That also ends the input of a `tee` which a monitor has kept open.
//
// That must not pass for the end of a result. So one that may add to a result gets the whole period. It then
// fails the task if it was making one, as opposed to having inherited the command's own output. The results
// are the declared outputs, or if there are none, all files but logs. Some of that only the mount can tell:
// see `first_cut` and `killed_holders`.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "servers/process/sandbox/census.h"
#include "servers/process/sandbox/notes.h"

namespace wick::process {

class Leftovers {
 public:
  using Clock = std::chrono::steady_clock;

  // `outputs` are the reading ends of the pipes that take the job's output and errors.
  Leftovers(std::array<int, 2> outputs, JobFiles job, Clock::duration grace);

  // Looks at them, and kills those whose time is up. True once the keeper is to kill all that are left.
  bool are_over();
  // Until the keeper should ask again.
  std::chrono::milliseconds pause() const { return pause_; }
  // Whether awaited ones have been working after the grace period.
  bool are_overdue() const { return waited_ - idled_ > grace_ + put_off_; }

  // An awaited one may obey such a request by stopping early, with status 0.
  void note_request_to_end();
  void note_exit(pid_t pid, int status);

  // Whether some of the job's work may have been left undone.
  bool fail_the_task() const { return failure_.has_value(); }
  // When a stage was first killed. A result that has changed since may be short.
  std::optional<Clock::time_point> first_cut() const { return first_cut_; }
  // Those that were killed with a declared output open. One that had opened it itself was making it.
  const std::set<OutputHolder>& killed_holders() const { return killed_holders_; }
  // It names every process that was killed, and is empty if all have ended well by themselves.
  std::string report() const;

 private:
  struct Group {
    std::set<pid_t> members;
    bool is_idle = true;  // None has run since the last look.
  };

  // Returns how much time counts as having passed since the last one.
  Clock::duration look();
  void sort_into_groups(const Census& before);
  bool awaits_sleeper();
  // The result to which its pipes lead.
  std::optional<std::string> fed_result(const SeenProcess& process) const;
  // Records them as killed.
  void condemn(const Group& group);

  std::array<int, 2> outputs_;
  JobFiles job_;
  Clock::duration grace_;

  // These are as of the last look.
  Census census_;
  Group awaited_;
  Group others_;
  std::set<pid_t> working_;
  bool is_held_up_ = false;  // The job's output has bytes that the node has not taken.
  std::chrono::milliseconds pause_{0};

  Clock::time_point last_look_ = Clock::now();
  Clock::time_point last_stirred_ = last_look_;
  Clock::duration waited_ = {};
  Clock::duration idled_ = {};  // By the awaited ones.
  Clock::duration others_had_ = {};
  Clock::duration put_off_ = {};  // For the sake of others that might have added to a result.

  // By each `fed_file` whose stages have been seen asleep after the grace period: whether one has woken
  // since.
  std::map<std::string, bool> has_woken_;

  // These two have the names of processes.
  std::map<pid_t, std::string> ever_awaited_;
  std::map<pid_t, std::string> killed_;
  std::optional<std::string> failure_;
  std::optional<Clock::time_point> first_cut_;
  std::set<OutputHolder> killed_holders_;
};

}  // namespace wick::process
