// Which directories this member has lately seen change. It only tells a follower of changes where to look,
// and says so whenever it cannot know.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

namespace wick::directory {

class RecentChanges {
 public:
  // For the machine, with its command's log index.
  void note(uint64_t index, uint64_t directory) {
    last_index_ = index;
    if (!whole_after_) return;
    if (!notes_.empty() && notes_.back().index == index && notes_.back().directory == directory) return;
    notes_.push_back({index, directory});
    if (notes_.size() <= kMostNotes) return;
    whole_after_ = notes_.front().index;
    notes_.pop_front();
  }

  // For when the state has been replaced.
  void clear() { *this = {}; }

  // Those of the commands after `after`, up to `applied`. Nothing if it does not go back so far.
  std::optional<std::vector<uint64_t>> between(uint64_t after, uint64_t applied) {
    // A later command may be half applied.
    if (!whole_after_) whole_after_ = std::max(applied, last_index_);
    if (after < *whole_after_ || after > applied) return std::nullopt;
    std::vector<uint64_t> directories;
    for (auto note = std::ranges::upper_bound(notes_, after, {}, &Note::index);
         note != notes_.end() && note->index <= applied; ++note) {
      if (directories.empty() || directories.back() != note->directory)
        directories.push_back(note->directory);
    }
    return directories;
  }

 private:
  struct Note {
    uint64_t index = 0;
    uint64_t directory = 0;
  };

  static constexpr size_t kMostNotes = 8192;

  std::deque<Note> notes_;
  std::optional<uint64_t> whole_after_;  // It keeps nothing until it has first been asked.
  uint64_t last_index_ = 0;
};

}  // namespace wick::directory
