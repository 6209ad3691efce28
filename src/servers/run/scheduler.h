// Decides which task starts next, and where. It changes no task and no slot itself.
#pragma once

#include <optional>

#include "servers/run/backlog.h"
#include "servers/run/holds.h"
#include "servers/run/limits.h"
#include "servers/run/placement.h"
#include "servers/run/warmth.h"

namespace wick::run {

// Whether it could start on the pool as it is, if nothing but the lasting services ran.
bool could_ever_start(const Job& job, const Pool& pool, const Limits& limits);
// The first of its limits that lets it start on no processor, busy or not; or null.
const proto::LimitUse* lacking_limit(const Job& job, Pool& pool, const Limits& limits);

class Scheduler {
 public:
  struct Choice {
    Job* job = nullptr;
    uint32_t task = 0;
    Processor* processor = nullptr;
    bool extra = false;
  };

  Scheduler(Loop& loop, Backlog& backlog, Pool& pool, const Limits& limits)
      : loop_(loop), backlog_(backlog), pool_(pool), limits_(limits) {}

  // The caller must place what it is given.
  std::optional<Choice> next();
  // For a job that has just started. Of the processors that would get the next two of its kind, this gives
  // those that lack its program. The caller must have them fetch it.
  std::vector<const Processor*> choose_understudies(const Job& job);
  void note_ending(const Job& job, uint64_t processor, const proto::Ending& ending) {
    warmth_.note_ending(job.record.similarity(), processor, ending);
  }
  bool is_emptying(uint64_t processor) const { return processor == last_held_; }

 private:
  std::optional<Choice> choose(Job& job, Holds held);
  std::optional<Choice> choose_extra(Job& job);
  bool may_run(const Job& job, const Processor& processor) const;
  Processor* idlest_sharing(const Job& job, const Pool::Filter& fits);
  Processor* place(const Job& job, const Pool::Filter& suits);
  Processor* place_service(const Job& job);
  Processor* place_again(Job& job, uint32_t task, Holds held);
  bool lacks_units(const Job& job, std::set<std::string_view>& awaited) const;
  bool needs_new_processor(const Job& job, uint32_t task) const;
  bool is_promised(const proto::LimitUse& wanted) const;
  uint64_t hold_for(Job& job);

  Loop& loop_;
  Backlog& backlog_;
  Pool& pool_;
  const Limits& limits_;
  uint64_t last_held_ = 0;  // The processor that was last left to empty, until its job starts.
  Warmth warmth_;
};

}  // namespace wick::run
