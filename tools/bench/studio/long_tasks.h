// The long tasks that hold most of the pool, and that move so that no placement can keep the short jobs warm.
//
// At first they are a job in the queue, with a task in every slot of the held processors. Once a free
// processor has run a few short jobs, a long task takes it, and another ends elsewhere. The queue cannot be
// told where to put a task, so that one is spawned, and its processor is drained for as long as it runs.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "wick/jobs.h"

namespace wick::bench {

class LongTasks {
 public:
  // A processor's first job is cold, and one more may land before it is drained: so a fifth are cold.
  static constexpr uint32_t kJobsPerTurn = 4;

  // The tasks end by themselves after `longest`.
  LongTasks(const Client& client, Duration longest) : client_(client), longest_(longest) {}

  // Holds that share of the processors, but leaves at least `free_slots`.
  Result<void> start(double percent, size_t free_slots);
  // Any system thread may call this.
  void count_job(const std::string& node);
  // Ends the turn of each processor that has run at least that many jobs in it. Calls may overlap.
  Result<void> turn_over(uint32_t jobs);
  // Ends every task, and gives every processor back.
  Result<void> stop();

  size_t processors() const { return pool_.size(); }
  size_t held() const { return held_.size(); }

 private:
  struct Processor {
    std::vector<int32_t> frames;  // Of the queued job's tasks that run there.
    bool drained = false;
    std::optional<Capability> spawned;
  };

  Command command() const;
  Result<void> fill_every_slot(size_t slots);
  Result<void> hold(const std::string& node);
  Result<void> release(const std::string& node);

  Client client_;
  Duration longest_;
  std::optional<Capability> job_;
  std::map<std::string, Processor> pool_;
  std::deque<std::string> held_;  // The next to be released is first.

  std::mutex lock_;
  std::map<std::string, uint32_t> jobs_in_turn_;  // Of each free processor.
};

}  // namespace wick::bench
