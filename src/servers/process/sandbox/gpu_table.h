// Gives each card to one sandbox at a time. The queue only counts cards, and may give a task up that still
// runs. So here a card is free only once Linux shows that every process which could use it has gone.
//
// One processor has all the cards of a machine, by a lock on /dev/shm/wick-gpus. That file names the launcher
// whose jobs had them last, as "PID START_TIME". A launcher ends only after every process of its jobs.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "platform/linux/descriptor.h"
#include "servers/process/sandbox/gpus.h"

namespace wick::process {

class GpuTable {
 public:
  using Numbers = std::vector<uint32_t>;

  // The table is empty if another processor has the cards.
  static GpuTable claim(Gpus gpus);
  void set_launcher(pid_t launcher) { launcher_ = launcher; }

  uint32_t size() const { return uses_.size(); }
  // Both include the common files, unless there is no card.
  GpuFiles files_of(const Numbers& cards) const;
  GpuFiles all_files() const;

  // For the sandbox with that /proc. Gives none if too few are free.
  Result<Numbers> take(uint32_t count, int proc);
  // For when the job's processes are known to have gone.
  void give_back(const Numbers& cards);
  void give_back_when_empty(const Numbers& cards);

 private:
  struct Use {
    bool is_over() const;

    bool wanted = false;
    Descriptor proc;  // Of the last sandbox to have the card, until that is known to be empty.
  };

  // False while the jobs of an earlier processor may be running.
  Result<bool> take_over();

  Gpus gpus_;
  std::vector<Use> uses_;
  Descriptor lock_;
  pid_t launcher_ = 0;
  bool taken_over_ = false;
};

}  // namespace wick::process
