// What a name group keeps in memory for the sake of cuts. None of it can make a cut wrong.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <tuple>

#include "wick/threads.h"

namespace wick::directory {

// Holds a leader's changes back while a cut is taken. A change that gets through only makes that round fail.
class CutPause {
 public:
  explicit CutPause(Loop& loop) : loop_(loop), ended_(loop) {}

  void begin(uint64_t round, Instant until) {
    round_ = round;
    until_ = until;
  }
  void end(uint64_t round) {
    if (round != round_) return;
    until_ = Instant::min();
    ended_.notify_all();
  }
  bool is_on() const { return until_ != Instant::min() && loop_.now() < until_; }
  void wait() {
    if (!is_on()) return;
    ++loop_.counter("directory_changes_paused_total");
    ended_.wait(until_);
  }

 private:
  Loop& loop_;
  Signal ended_;
  uint64_t round_ = 0;
  Instant until_ = Instant::min();
};

// Runs of names that frozen directories lack, as they were made later. A read that finds nothing in its turn
// notes how far it came and gives `busy`, and the next goes on from there.
class Gaps {
 public:
  std::string skip(uint64_t object, uint64_t salt, std::string_view after) const {
    const auto gap = gaps_.find({object, salt, std::string(after)});
    return gap == gaps_.end() ? std::string(after) : gap->second;
  }
  void note(uint64_t object, uint64_t salt, std::string_view after, std::string through) {
    if (gaps_.size() >= kMostGaps) gaps_.clear();
    gaps_[{object, salt, std::string(after)}] = std::move(through);
  }

 private:
  static constexpr size_t kMostGaps = 4096;

  std::map<std::tuple<uint64_t, uint64_t, std::string>, std::string> gaps_;
};

// The machine counts an event, so that a duty can sleep until the next.
class Tally {
 public:
  explicit Tally(Loop& loop) : raised_(loop) {}

  void raise() {
    ++count_;
    raised_.notify_all();
  }
  uint64_t count() const { return count_; }
  void wait_past(uint64_t seen, Instant deadline = kNever) {
    raised_.wait_for([&] { return count_ != seen; }, deadline);
  }

 private:
  uint64_t count_ = 0;
  Signal raised_;
};

// For cut_links.h, by a cut's salt and a directory.
struct TwinAnswers {
  using Question = std::pair<uint64_t, uint64_t>;
  struct Answer {
    bool has_twin = false;
    Instant until;
  };

  explicit TwinAnswers(Loop& loop) : asking(loop) {}

  std::map<Question, Answer> known;
  std::set<Question> asked;
  Threads asking;
};

struct CutMemory {
  explicit CutMemory(Loop& loop)
      : pause(loop), begun(loop), dropped(loop), to_release(loop), scheduled(loop), twins(loop) {}

  CutPause pause;
  Gaps gaps;
  Tally begun;
  Tally dropped;
  Tally to_release;  // A copy has been kept, or a cut dropped.
  Tally scheduled;
  TwinAnswers twins;
};

}  // namespace wick::directory
