#include "mount/prefetch/linux_guesses.h"

#include <utility>

namespace wick::mount {
namespace {

// How much Linux reads ahead, or around a fault, in a job's mount.
constexpr uint64_t kWindow = 128 << 10;
// Each takes about 100 bytes here.
constexpr size_t kMostReadsDeclined = 1 << 18;
// One file that is read straight on says little about the job's others.
constexpr uint64_t kEnoughToJudgeAJob = 8 * kWindow;

}  // namespace

// A page that is asked for by itself costs about as much again as its bytes do.
bool LinuxGuesses::Score::were_guesses_right() const { return 2 * needed > declined; }

bool LinuxGuesses::declines(uint64_t object, files::Extent read, bool is_costly) {
  const auto found = files_.find(object);
  if (found != files_.end() && found->second.declined.overlaps(read)) {
    Record& file = found->second;
    for (Score* score : {&score_, &file.score}) score->needed += read.size();
    // Only a window around a fault is needed first in its middle.
    file.is_mapped |= read.begin == std::exchange(file.last_middle, 0);
    return false;
  }
  if (!is_costly || read.size() <= page_size_ || reads_declined_ == kMostReadsDeclined) return false;
  // A shorter read is just what a program has asked for, unless it is what was left of a mapping's window.
  if (read.size() != kWindow && (found == files_.end() || !found->second.is_mapped)) return false;
  if (found != files_.end() ? found->second.score.were_guesses_right()
                            : score_.needed > kEnoughToJudgeAJob && score_.were_guesses_right())
    return false;

  Record& file = files_[object];
  file.declined.add(read);
  if (read.size() == kWindow) file.last_middle = read.begin + kWindow / 2;
  for (Score* score : {&score_, &file.score}) score->declined += read.size();
  ++reads_declined_;
  return true;
}

}  // namespace wick::mount
