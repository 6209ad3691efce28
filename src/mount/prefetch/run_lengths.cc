#include "mount/prefetch/run_lengths.h"

namespace wick::mount {
namespace {

constexpr size_t kMostThreads = 1024;
constexpr size_t kMostFiles = 16384;
constexpr size_t kFewestLengths = 2;
constexpr size_t kMostLengths = 8;
constexpr uint32_t kRunsForEachMeasured = 24;
// A longer run is no tile, and need not be measured any further.
constexpr uint64_t kLongestTile = 256 << 10;

}  // namespace

RunLengths::Run& RunLengths::run_at(pid_t thread, uint64_t object, uint64_t offset) {
  if (runs_.size() >= kMostThreads) runs_.clear();
  if (files_.size() >= kMostFiles) files_.clear();
  Run& run = runs_[thread];
  if (run.object == object && run.extent.end == offset) return run;
  if (run.kind == Kind::measured || run.kind == Kind::overrun) learn(files_[run.object], run.extent.size());
  return run = {object, {offset, offset}};
}

// Neighbouring tiles make one run, so a short run says more than a long one. The same number of bytes may
// also lie on one more page.
void RunLengths::learn(History& file, uint64_t length) const {
  if (file.lengths.size() == kMostLengths) file.lengths.erase(file.lengths.begin());
  file.lengths.push_back(length);
  std::vector<uint64_t> sorted = file.lengths;
  std::ranges::sort(sorted);
  file.usual = sorted[(sorted.size() - 1) / 3];
  if (std::ranges::binary_search(sorted, file.usual + page_size_)) file.usual += page_size_;
}

void RunLengths::note_sized(pid_t thread, uint64_t object, files::Extent read) {
  Run& run = run_at(thread, object, read.begin);
  if (run.extent.size() == 0) learn(files_[object], read.size());
  run.extent.end = read.end;
}

files::Extent RunLengths::widen(pid_t thread, uint64_t object, files::Extent page, uint64_t limit) {
  Run& run = run_at(thread, object, page.begin);
  History& file = files_[object];
  const uint64_t length = run.extent.size();
  if (length == 0) {
    const bool measures = ++file.runs % kRunsForEachMeasured == 0 || file.lengths.size() < kFewestLengths;
    run.kind = measures ? Kind::measured : Kind::guessed;
  } else if (run.kind == Kind::guessed || run.kind == Kind::overrun) {
    run.kind = length == file.usual ? Kind::overrun : Kind::guessed;
  }
  uint64_t more = 0;
  if (length >= (run.kind == Kind::measured ? kLongestTile : 4 * file.usual)) {
    more = std::min(length / 2, kLongestTile) / page_size_ * page_size_;
  } else if (run.kind == Kind::sized || run.kind == Kind::guessed) {
    more = file.usual - length % file.usual;
  }
  const uint64_t end = std::max(page.end, page.begin + more);
  run.extent.end = std::min(end, limit);
  return {page.begin, end};
}

}  // namespace wick::mount
