#include "mount/files/turns.h"

#include "mount/files/writing.h"

namespace wick::mount {

Result<void> Turns::change_bytes(Inode& inode, Instant deadline, const Change& change) {
  // A file that nobody writes may also grow without Linux's turn. That must wait until Linux has this answer.
  Semaphore::Held own_turn;
  auto changing = changing_.end();
  const Finally end([&] {
    if (changing != changing_.end()) changing_.erase(changing);
    ended_.notify_all();
  });
  const auto work = [&]() -> Result<void> {
    const Finally let_writers_in([&] {
      if (inode.writing) own_turn = {};
    });
    own_turn = take_turn(loop_, inode);
    changing = changing_.insert(inode.id);
    // Readers would be given the zeros that fill the old last page, if Linux heard of the new size first.
    const uint64_t old_size = inode.size_shown();
    inode.shown_size = old_size;
    const Finally show([&] { inode.shown_size.reset(); });
    std::optional<uint64_t> from = WICK_TRY(change());
    if (inode.has_stale_pages) from = 0;
    if (!from) return {};
    const Capability version = inode.entry.capability;
    // Linux first sends the pages that are dirty.
    if (inode.writing) own_turn = {};
    Result<void> dropped = pages_.drop(inode, *from, 0, deadline);
    if (!dropped || (from == 0 && inode.entry.capability == version)) inode.has_stale_pages = !dropped;
    if (inode.writing && !inode.has_stale_pages) inode.writing->old_pages = nullptr;
    if (inode.entry.size > old_size) pages_.outwait_reads(inode, old_size);
    return dropped;
  };
  Result<void> outcome;
  const bool was_needed =
      WICK_TRY(pages_.in_turn(inode, deadline, [&] { return (outcome = work()).has_value(); }));
  if (!was_needed) inode.size_in_linux.reset();
  return outcome;
}

Result<void> Turns::wait_for_changes(const Inode& inode, Instant deadline) {
  if (!ended_.wait_for([&] { return !changing_.contains(inode.id); }, deadline)) return turn_came_too_late();
  return {};
}

}  // namespace wick::mount
