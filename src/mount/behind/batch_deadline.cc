#include "mount/behind/batch_deadline.h"

#include "client/claims/claimant.h"
#include "mount/files/patience.h"

namespace wick::mount {
namespace {

// Timeouts are added to the present time, so they must be finite.
constexpr Duration kForEver = 365 * 24h;

}  // namespace

Instant BatchDeadline::get() const {
  Instant deadline = began_ + kForEver;
  for (const auto& [since, patience] : waiters_)
    deadline = std::min(deadline, std::max(since, began_) + patience);
  return deadline;
}

void BatchDeadline::count_during(const std::function<void()>& wait) {
  const Duration patience = client_.claimant->is_in_operation() ? client_.timeout : kPatienceWithOutputs;
  const auto waiter = waiters_.insert(waiters_.end(), {loop_.now(), patience});
  const Finally leave([&] { waiters_.erase(waiter); });
  changed_.notify_all();
  wait();
}

Result<void> BatchDeadline::limit(const std::function<Result<void>(const Client&)>& send) {
  const Instant first = get();
  Client patient = client_;
  patient.timeout = first - loop_.now();
  std::optional<Result<void>> outcome;
  Threads sending(loop_);
  sending.spawn([&] {
    outcome = send(patient);
    changed_.notify_all();
  });
  while (!outcome) {
    // A call that ends by itself can say that it did not take effect.
    const Instant cancel_at = get() < first ? get() : kNever;
    if (loop_.now() >= cancel_at) return fail(Code::outcome_unknown, "no server answered in time");
    changed_.wait(cancel_at);
  }
  return *outcome;
}

}  // namespace wick::mount
