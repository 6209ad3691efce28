#include "mount/prefetch/linux_guesses.h"

#include <bit>
#include <utility>

namespace wick::mount {
namespace {

// Each takes about 100 bytes here.
constexpr size_t kMostChunksNoted = 1 << 18;
// One file that is read straight on says little about the job's others.
constexpr uint64_t kEnoughToJudgeAJob = 16 * LinuxGuesses::kWindow;
// What a trip through FUSE costs, in bytes fetched. A fill costs two.
constexpr uint64_t kPriceOfATrip = 4 << 10;

// A later Linux may keep several pages as one folio, and would then really need all of it.
bool may_be_one_folio(files::Extent read) {
  return std::has_single_bit(read.size()) && read.begin % read.size() == 0;
}

}  // namespace

void LinuxGuesses::forget_if_full() {
  if (chunks_noted_ < kMostChunksNoted) return;
  *this = LinuxGuesses(page_size_);
  has_forgotten_ = true;
}

bool LinuxGuesses::declines(pid_t thread, uint64_t object, files::Extent read, bool is_costly) {
  forget_if_full();
  const auto found = files_.find(object);
  if (found != files_.end() && may_be_one_folio(read) && found->second.declined.overlaps(read)) {
    Record& file = found->second;
    for (Score* score : {&score_, &file.score}) score->cost += read.size() + kPriceOfATrip;
    // Only a window around a fault is needed first in its middle.
    file.is_mapped |= read.begin == std::exchange(file.last_middle, 0);
    return false;
  }
  if (read.size() <= page_size_) return false;
  // A shorter read is just what a program has asked for, unless it is what was left of a mapping's window.
  if (read.size() != kWindow && (found == files_.end() || !found->second.is_mapped)) {
    if (read.begin > 0) runs_.note_sized(thread, object, read);
    return false;
  }
  if (!is_costly || (has_forgotten_ && may_be_one_folio(read))) return false;
  Score& verdict = found != files_.end() ? found->second.score : score_;
  if (verdict.were_guesses_right() && (found != files_.end() || score_.cost > kEnoughToJudgeAJob)) {
    // Nothing shows whether a guess that is served was right, so the verdict fades.
    verdict.cost -= kPriceOfATrip / 2;
    return false;
  }

  Record& file = files_[object];
  chunks_noted_ -= file.declined.visits.size();
  file.declined.add(read);
  chunks_noted_ += file.declined.visits.size();
  // Linux has given up any of these pages that it had.
  for (const uint64_t chunk : read.chunks()) {
    if (const auto had = file.widened.visits.find(chunk); had != file.widened.visits.end())
      had->second.leaves &= ~read.leaves_in(chunk);
  }
  if (read.size() == kWindow) file.last_middle = read.begin + kWindow / 2;
  for (Score* score : {&score_, &file.score}) score->declined += read.size();
  return true;
}

std::optional<files::Leaves> LinuxGuesses::declined_in_mapping(uint64_t object, uint64_t chunk) const {
  const auto file = files_.find(object);
  if (file == files_.end() || !file->second.is_mapped) return std::nullopt;
  const auto visit = file->second.declined.visits.find(chunk);
  return visit == file->second.declined.visits.end() ? 0 : visit->second.leaves;
}

LinuxGuesses::Wider LinuxGuesses::widen(pid_t thread, uint64_t object, files::Extent read, uint64_t limit) {
  const auto found = files_.find(object);
  if (found == files_.end() || read.size() != page_size_) return {read, read};
  Record& file = found->second;
  const auto is_lacking = [&](uint64_t offset) {
    const files::Extent page{offset, offset + page_size_};
    return file.declined.overlaps(page) && !file.widened.overlaps(page);
  };
  if (!is_lacking(read.begin)) return {read, read};
  uint64_t end = read.end;
  while (end + page_size_ <= std::min(limit, read.begin + kWindow) && is_lacking(end)) end += page_size_;
  const files::Extent likely = runs_.widen(thread, object, read, end);
  const files::Extent pages = likely.within({0, end});
  file.widened.add(pages);
  if (pages.end == read.end) return {read, read};
  for (Score* score : {&score_, &file.score}) score->cost += pages.end - read.end + 2 * kPriceOfATrip;
  return {pages, likely.within({0, limit})};
}

}  // namespace wick::mount
