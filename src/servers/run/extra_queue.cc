#include "servers/run/extra_queue.h"

#include <ranges>

namespace wick::run {
namespace {

// Nor may a user have more than there are processors, so it takes four users to fill even the smallest pool.
constexpr size_t kMostForOneUser = 4;
constexpr int kUsersAtOnce = 16;
constexpr int kJobsOfEachUser = 8;

bool qualifies(const stored::Job& job) {
  return job.foreground() && job.frames().empty() && job.cores() == 0 && job.memory() == 0 &&
         job.gpus() == 0 && job.uses().empty();
}

}  // namespace

void ExtraQueue::change(uint64_t account, const std::function<void(User&)>& how) {
  User& user = users_[account];
  turns_.erase({user.in_use, user.turn});
  if (user.jobs.empty()) user.turn = ++last_turn_;
  how(user);
  if (!user.jobs.empty()) turns_.emplace(std::pair(user.in_use, user.turn), account);
}

void ExtraQueue::update(Job& job, bool may_start) {
  if (!job.record.foreground()) return;
  change(job.record.account(), [&](User& user) {
    user.jobs.erase(job.id());
    if (may_start && qualifies(job.record)) user.jobs.emplace(job.id(), &job);
  });
}

void ExtraQueue::add_use(uint64_t account, int64_t slots) {
  change(account, [&](User& user) { user.in_use += slots; });
}

void ExtraQueue::offer(size_t processors, const std::function<bool(Job&)>& take) {
  std::vector<uint64_t> accounts;
  for (int64_t in_use = 0; std::cmp_less(in_use, std::min(processors, kMostForOneUser)); ++in_use) {
    const std::ranges::subrange equals(turns_.lower_bound({in_use, 0}), turns_.lower_bound({in_use + 1, 0}));
    std::ranges::copy(equals | std::views::take(kUsersAtOnce) | std::views::values,
                      std::back_inserter(accounts));
  }
  for (const uint64_t account : accounts) {
    change(account, [&](User& user) { user.turn = ++last_turn_; });
    for (const auto& [id, job] : users_.at(account).jobs | std::views::take(kJobsOfEachUser)) {
      if (take(*job)) return;
    }
  }
}

}  // namespace wick::run
