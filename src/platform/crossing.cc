#include "platform/crossing.h"

#include "platform/urgency.h"

namespace wick {

void Crossing::run(Task work) {
  const uint64_t call = ++last_call_;
  Signal answered(loops_.loop(from_));
  waiting_[call] = &answered;
  const Finally if_cancelled([&] {
    if (waiting_.erase(call) > 0) loops_.post(to_, [this, call] { running_.erase(call); });
  });
  loops_.post(to_, [this, call, urgency = UrgencyScope::current(), work = std::move(work)]() mutable {
    start(call, [urgency, work = std::move(work)]() mutable {
      std::optional<UrgencyScope> scope;
      if (urgency) scope.emplace(*urgency);
      work();
    });
  });
  answered.wait();
}

void Crossing::start(uint64_t call, Task work) {
  for (const uint64_t ended : std::exchange(ended_, {})) running_.erase(ended);
  Threads& thread = running_.try_emplace(call, loops_.loop(to_)).first->second;
  thread.spawn([this, call, work = std::move(work)]() mutable {
    // The work's captures are destroyed before the caller is woken, so that only the caller refers to the
    // result.
    std::exchange(work, nullptr)();
    ended_.push_back(call);
    loops_.post(from_, [this, call] {
      if (const auto caller = waiting_.extract(call)) caller.mapped()->notify_all();
    });
  });
}

}  // namespace wick
