#include "mount/drafts/split_appends.h"

#include <unistd.h>

namespace wick::mount {
namespace {

// For a writer that stays busy, or cannot be looked at. With the wait for a log's next save, it is within the
// 2 s in which lines are promised.
constexpr Duration kPatience = 900ms;
constexpr Duration kFirstPause = 2ms;

}  // namespace

bool SplitAppends::may_go_on(uint64_t offset, size_t size) {
  static const uint64_t page = sysconf(_SC_PAGESIZE);
  return offset % page != 0 && offset % page + size == page;
}

void SplitAppends::keep_turn(Inode& inode, pid_t thread, Semaphore::Held turn) {
  WICK_CHECK(kept_.try_emplace(inode.id, inode.shared_from_this(), thread, ++count_, std::move(turn)).second);
  watches_.spawn([this, id = inode.id, thread, number = count_] { watch(id, thread, number); });
}

Semaphore::Held SplitAppends::take_back(const Inode& inode) {
  const auto kept = kept_.extract(inode.id);
  return kept ? std::move(kept.mapped().turn) : Semaphore::Held();
}

void SplitAppends::heard_from(pid_t thread) {
  if (thread != 0) std::erase_if(kept_, [&](const auto& each) { return each.second.thread == thread; });
}

// Between the halves a thread never sleeps, except to wait for the second, which is then in Linux's queue.
void SplitAppends::watch(uint64_t id, pid_t thread, uint64_t number) {
  Loop& loop = processes_.loop();
  const auto is_kept = [&] { return kept_.contains(id) && kept_.at(id).number == number; };
  const Instant deadline = loop.now() + kPatience;
  for (Duration pause = kFirstPause; loop.now() < deadline; pause *= 2) {
    loop.sleep_until(std::min(loop.now() + pause, deadline));
    if (!is_kept()) return;
    if (thread != 0 && processes_.at_rest(thread)) break;
  }
  releases_.collect();
  loop.yield();
  if (is_kept()) kept_.erase(id);
}

}  // namespace wick::mount
