#include "mount/waits.h"

#include <algorithm>
#include <vector>

namespace wick::mount {
namespace {

constexpr size_t kMostPathsKept = 1024;
// A report is kept short, because every attempt's is stored.
constexpr size_t kMostPathsReported = 5;
constexpr size_t kLongestPathReported = 200;
constexpr Duration kLeastReported = 1ms;

}  // namespace

void Waits::add_request(Kind kind, std::string path, Instant began, Instant now) {
  Total& total = totals_.at(kind);
  total.time += now - std::max(began, std::exchange(total.counted_until, now));
  ++total.count;
  note_path(kind, std::move(path), now - began);
}

void Waits::note_path(Kind kind, std::string path, Duration time) {
  if (path.size() > kLongestPathReported) path = "..." + path.substr(path.size() - kLongestPathReported);
  paths_[{kind, std::move(path)}] += time;
  if (paths_.size() > kMostPathsKept)
    paths_.erase(std::ranges::min_element(paths_, {}, [](const auto& each) { return each.second; }));
}

proto::Waits Waits::report() const {
  proto::Waits report;
  for (const Total& total : totals_) {
    report.add_total_us(total.time / 1us);
    report.add_counts(total.count);
  }
  std::vector<std::pair<std::pair<Kind, std::string>, Duration>> longest(kMostPathsReported);
  const auto time_of = [](const auto& each) { return each.second; };
  longest.erase(std::ranges::partial_sort_copy(paths_, longest, std::greater(), time_of, time_of).out,
                longest.end());
  for (const auto& [key, time] : longest) {
    if (time < kLeastReported) break;
    const auto& [kind, path] = key;
    proto::Waits::Path& each = *report.add_longest();
    each.set_kind(kind);
    each.set_path(path);
    each.set_us(time / 1us);
  }
  return report;
}

}  // namespace wick::mount
