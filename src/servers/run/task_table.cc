#include "servers/run/task_table.h"

#include <bit>

#include "wick/error.h"

namespace wick::run {
namespace {

constexpr uint32_t kPageSize = 64;

uint64_t bit_of(uint32_t task) { return uint64_t{1} << (task % kPageSize); }

// The bits of a page that stand for tasks of the span, which must touch that page.
uint64_t mask_of(Span span, uint32_t page) {
  const uint32_t from = std::max(span.first, page * kPageSize);
  const uint32_t to = std::min(span.end, (page + 1) * kPageSize);
  return (UINT64_MAX >> (kPageSize - (to - from))) << (from % kPageSize);
}

}  // namespace

TaskTable::TaskTable(uint32_t size) : tasks_(size), pages_((size + kPageSize - 1) / kPageSize) {
  counts_[proto::WAITING] = size;
  for (uint32_t page = 0; page < pages_.size(); ++page)
    pages_[page].in_state[proto::WAITING] = mask_of(all(), page);
}

std::optional<uint32_t> TaskTable::first_in(Span span, std::initializer_list<Progress> states) const {
  if (span.empty()) return std::nullopt;
  for (uint32_t page = span.first / kPageSize; page * kPageSize < span.end; ++page) {
    uint64_t found = 0;
    for (const Progress state : states) found |= pages_[page].in_state.at(state) & mask_of(span, page);
    if (found != 0) return page * kPageSize + std::countr_zero(found);
  }
  return std::nullopt;
}

std::optional<uint32_t> TaskTable::example_of(Progress state) const {
  const bool last = is_done(state);
  for (const bool must_have_run : {true, false}) {
    for (size_t step = 0; step < pages_.size(); ++step) {
      const size_t page = last ? pages_.size() - 1 - step : step;
      const Masks& masks = pages_[page];
      const uint64_t found = masks.in_state.at(state) & (must_have_run ? masks.attempted : UINT64_MAX);
      if (found != 0) return page * kPageSize + (last ? std::bit_width(found) - 1 : std::countr_zero(found));
    }
  }
  return std::nullopt;
}

void TaskTable::set(uint32_t task, Task value) {
  set_readiness(task, Readiness::not_ready);
  const Progress before = std::exchange(tasks_.at(task), value).state;
  const uint32_t page = task / kPageSize;
  Masks& masks = pages_[page];
  --counts_.at(before);
  ++counts_.at(value.state);
  masks.in_state.at(before) &= ~bit_of(task);
  masks.in_state.at(value.state) |= bit_of(task);
  masks.attempted = (masks.attempted & ~bit_of(task)) | (value.attempts > 0 ? bit_of(task) : 0);
  if (has_ended(before) || has_ended(value.state)) news_.cover(Span::of(task));
  if (changed_pages_.empty() || changed_pages_.back() != page) changed_pages_.push_back(page);
}

bool TaskTable::is_led(uint32_t task) const { return (pages_.at(task / kPageSize).led & bit_of(task)) != 0; }

void TaskTable::set_led(uint32_t task, bool is_led) {
  if (is_led == this->is_led(task)) return;
  const uint32_t page = task / kPageSize;
  pages_.at(page).led ^= bit_of(task);
  if (changed_pages_.empty() || changed_pages_.back() != page) changed_pages_.push_back(page);
}

void TaskTable::set_readiness(uint32_t task, Readiness readiness) {
  WICK_CHECK(readiness == Readiness::not_ready || tasks_.at(task).state == proto::WAITING);
  uint64_t& fresh = pages_.at(task / kPageSize).fresh;
  if ((fresh & bit_of(task)) != 0) --fresh_count_;
  fresh &= ~bit_of(task);
  after_failure_.erase(task);
  if (readiness == Readiness::after_failure) after_failure_.insert(task);
  if (readiness != Readiness::fresh) return;
  fresh |= bit_of(task);
  ++fresh_count_;
  first_fresh_page_ = std::min(first_fresh_page_, task / kPageSize);
}

std::optional<uint32_t> TaskTable::first_fresh() {
  if (fresh_count_ == 0) return std::nullopt;
  while (pages_.at(first_fresh_page_).fresh == 0) ++first_fresh_page_;
  return first_fresh_page_ * kPageSize + std::countr_zero(pages_[first_fresh_page_].fresh);
}

std::optional<uint32_t> TaskTable::first_after_failure() const {
  if (after_failure_.empty()) return std::nullopt;
  return *after_failure_.begin();
}

void TaskTable::load(const stored::TaskPage& page) {
  for (int i = 0; i < page.states_size(); ++i) {
    set(page.first() + static_cast<uint32_t>(i),
        {page.states(i), static_cast<uint8_t>(page.retries(i)), page.attempts(i)});
  }
  pages_.at(page.first() / kPageSize).led = page.led();
  news_ = {};
  changed_pages_.clear();
}

std::vector<stored::TaskPage> TaskTable::take_changed_pages() {
  std::vector<stored::TaskPage> pages;
  for (const uint32_t number : std::set(changed_pages_.begin(), changed_pages_.end())) {
    stored::TaskPage& page = pages.emplace_back();
    page.set_first(number * kPageSize);
    page.set_led(pages_[number].led);
    for (uint32_t task = page.first(); task < std::min(page.first() + kPageSize, size()); ++task) {
      page.add_states(tasks_[task].state);
      page.add_attempts(tasks_[task].attempts);
      page.add_retries(tasks_[task].retries);
    }
  }
  changed_pages_.clear();
  return pages;
}

}  // namespace wick::run
