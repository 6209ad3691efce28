#include "mount/drafts/split_appends.h"

#include <unistd.h>

namespace wick::mount {
namespace {

// For a writer whose calls cannot be counted. With the wait for a log's next save, it is within the 2 s in
// which lines are promised.
constexpr Duration kPatience = 900ms;
// Linux does not count asynchronous writes, so those could pass for one endless call.
constexpr Duration kLongestCall = 1min;
constexpr Duration kFirstPause = 2ms;
constexpr Duration kLongestPause = 100ms;
// A `writev` is cut after so many pages, of which each may give only one byte.
constexpr size_t kMostPieces = 256;

// Whether the write ends where Linux cuts a call with one buffer.
bool ends_at_cut(const Write& write) {
  static const uint64_t page = sysconf(_SC_PAGESIZE);
  const uint64_t start = write.offset % page;
  return write.data.size() > kMaxWrite - page ||
         (write.through_pages && start != 0 && start + write.data.size() == page);
}

}  // namespace

SplitAppends::Call SplitAppends::begin_write(const Inode& inode, pid_t thread, const Write& write) {
  auto kept = kept_.extract(inode.id);
  heard_from(thread);
  Call call = {.thread = thread, .began = processes_.loop().now()};
  if (write.kind == WriteKind::appended) {
    const bool may_be_cut = ends_at_cut(write) || write.data.size() >= kMostPieces;
    if (thread != 0 && (kept || may_be_cut)) call.calls_before = processes_.write_calls(thread);
    call.may_go_on = call.calls_before ? may_be_cut : ends_at_cut(write);
  }
  if (!kept) return call;
  Call& before = kept.mapped().call;
  if (before.thread == thread && before.calls_before == call.calls_before &&
      call.began < before.began + kLongestCall) {
    call.began = before.began;
    call.turn = std::move(before.turn);
  }
  return call;
}

void SplitAppends::keep_turn(Inode& inode, Call call) {
  WICK_CHECK(kept_.try_emplace(inode.id, inode.shared_from_this(), ++count_, std::move(call)).second);
}

void SplitAppends::answered(const Inode& inode) {
  if (const auto kept = kept_.find(inode.id); kept != kept_.end())
    watches_.spawn([this, id = inode.id, number = kept->second.number] { watch(id, number); });
}

void SplitAppends::heard_from(pid_t thread) {
  if (thread != 0) std::erase_if(kept_, [&](const auto& each) { return each.second.call.thread == thread; });
}

// Between the parts a thread sleeps only for the next, which is then in Linux's queue, or for its buffer's
// pages.
void SplitAppends::watch(uint64_t id, uint64_t number) {
  Loop& loop = processes_.loop();
  const auto is_kept = [&] { return kept_.contains(id) && kept_.at(id).number == number; };
  if (!is_kept()) return;
  const pid_t thread = kept_.at(id).call.thread;
  const std::optional<uint64_t> calls_before = kept_.at(id).call.calls_before;
  const Instant deadline = loop.now() + (calls_before ? kLongestCall : kPatience);
  for (Duration pause = kFirstPause; loop.now() < deadline; pause = std::min(2 * pause, kLongestPause)) {
    loop.sleep_until(std::min(loop.now() + pause, deadline));
    if (!is_kept()) return;
    if (thread != 0 && processes_.at_rest(thread) && !(calls_before && processes_.waits_for_fuse(thread)))
      break;
    if (calls_before && processes_.has_written_since(thread, *calls_before)) break;
  }
  releases_.collect();
  loop.yield();
  if (is_kept()) kept_.erase(id);
}

}  // namespace wick::mount
