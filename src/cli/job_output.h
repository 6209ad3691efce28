// The standard output of a job that stands in for a command: each task's once, however often it ran. What has
// been passed on cannot be taken back, so an attempt that may be retried is held until it has succeeded or
// has turned out to be the last.
#pragma once

#include <functional>
#include <map>

#include "platform/linux/descriptor.h"
#include "wick/jobs.h"

namespace wick::cli {

class JobOutput {
 public:
  using Writer = std::function<Result<void>(std::string_view)>;

  // The attempts of each task up to the number `held` are held.
  JobOutput(Loop& loop, uint32_t held, Writer write) : loop_(loop), held_(held), write_(std::move(write)) {}

  // Calls must not overlap.
  Result<void> add(const proto::Attempt& attempt, std::string_view bytes);
  Result<void> end(const proto::Attempt& attempt);
  // For when the job has ended: passes on the last attempts of the tasks that failed.
  Result<void> finish();

  // Whether a task ran again after some of its output had been passed on, as after a retry by hand.
  bool spliced() const { return spliced_; }

 private:
  struct Task {
    uint32_t attempt = 0;
    bool passed_on = false;
    Descriptor file;  // What is held is in this, if it has grown long, and then in `bytes`.
    std::string bytes;
  };

  Task& task_of(const proto::Attempt& attempt);
  Result<void> move_to_file(Task& task);
  Result<void> pass_on(Task& task);

  Loop& loop_;
  uint32_t held_;
  Writer write_;
  std::map<uint32_t, Task> tasks_;
  bool spliced_ = false;
};

}  // namespace wick::cli
