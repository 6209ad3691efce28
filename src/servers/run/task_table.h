// The state of each task of one job. Every 64 tasks also have a bit mask for each state, so that a question
// about all of them costs a few microseconds even at the limit on frames.
#pragma once

#include <algorithm>
#include <array>
#include <initializer_list>
#include <optional>
#include <set>
#include <vector>

#include "servers/run/records.pb.h"

namespace wick::run {

using proto::Progress;

inline bool has_ended(Progress state) { return state != proto::WAITING && state != proto::RUNNING; }
inline bool is_done(Progress state) { return state == proto::SUCCEEDED || state == proto::SKIPPED; }

// The tasks from `first` up to but not including `end`.
struct Span {
  uint32_t first = 0;
  uint32_t end = 0;

  static Span of(uint32_t task) { return {task, task + 1}; }
  bool empty() const { return first >= end; }
  // Grows to cover the other too, and so all that lies between them.
  void cover(Span other) {
    if (other.empty()) return;
    *this = empty() ? other : Span{std::min(first, other.first), std::max(end, other.end)};
  }
  // Removes and returns up to `count` tasks from the front.
  Span take(uint32_t count) {
    const uint32_t from = std::exchange(first, first + std::min(count, end - first));
    return {from, first};
  }
};

class TaskTable {
 public:
  struct Task {
    Progress state = proto::WAITING;
    uint8_t retries = 0;  // Used since it was submitted or last retried by hand.
    uint32_t attempts = 0;
  };
  // A ready task is waiting for nothing but a processor.
  enum class Readiness : uint8_t { not_ready, fresh, after_failure };

  explicit TaskTable(uint32_t size);

  uint32_t size() const { return static_cast<uint32_t>(tasks_.size()); }
  Span all() const { return {0, size()}; }
  const Task& operator[](uint32_t task) const { return tasks_.at(task); }
  uint32_t count(Progress state) const { return counts_.at(state); }
  std::optional<uint32_t> first_in(Span span, std::initializer_list<Progress> states) const;
  bool any(Span span, std::initializer_list<Progress> states) const {
    return first_in(span, states).has_value();
  }
  // The first task in that state, or the last if the state counts as done. One that has run is preferred.
  std::optional<uint32_t> example_of(Progress state) const;

  // The task stops being ready.
  void set(uint32_t task, Task value);
  // The span of the tasks that have ended, or whose ending has changed, since this was last called.
  Span take_news() { return std::exchange(news_, {}); }

  // Whether a show's lead was the last to queue it, or would be if its cancellation were undone.
  bool is_led(uint32_t task) const;
  void set_led(uint32_t task, bool is_led);

  void set_readiness(uint32_t task, Readiness readiness);
  bool has_ready() const { return fresh_count_ > 0 || !after_failure_.empty(); }
  size_t ready_count() const { return fresh_count_ + after_failure_.size(); }
  std::optional<uint32_t> first_fresh();
  std::optional<uint32_t> first_after_failure() const;

  void load(const stored::TaskPage& page);
  std::vector<stored::TaskPage> take_changed_pages();

 private:
  struct Masks {
    std::array<uint64_t, proto::Progress_ARRAYSIZE> in_state{};
    uint64_t attempted = 0;
    uint64_t fresh = 0;
    uint64_t led = 0;
  };

  std::vector<Task> tasks_;
  std::vector<Masks> pages_;
  std::array<uint32_t, proto::Progress_ARRAYSIZE> counts_{};
  uint32_t fresh_count_ = 0;
  uint32_t first_fresh_page_ = 0;  // No earlier page has a fresh task.
  std::set<uint32_t> after_failure_;
  Span news_;
  std::vector<uint32_t> changed_pages_;
};

}  // namespace wick::run
