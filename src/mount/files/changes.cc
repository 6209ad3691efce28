#include "mount/files/changes.h"

#include <algorithm>

namespace wick::mount {
namespace {

// Past this many ranges, a mapping's pages count whole.
constexpr size_t kMostExactRanges = 1 << 16;

Result<void> copy(Draft& source, uint64_t begin, uint64_t end, Draft& target, uint64_t to) {
  constexpr uint64_t kStep = 1 << 20;
  for (uint64_t offset = begin; offset < end; offset += kStep) {
    const Bytes bytes = WICK_TRY(source.read(offset, std::min(kStep, end - offset)));
    WICK_TRY(target.write(to + offset - begin, bytes.view()));
  }
  return {};
}

}  // namespace

void Changes::add_range(uint64_t begin, uint64_t end) {
  end = std::min(end, tail_.value_or(end));
  if (replace_ || begin >= end) return;
  auto next = written_.upper_bound(begin);
  if (next != written_.begin() && std::prev(next)->second >= begin) begin = (--next)->first;
  for (; next != written_.end() && next->first <= end; next = written_.erase(next))
    end = std::max(end, next->second);
  written_.emplace_hint(next, begin, end);
}

void Changes::cut(uint64_t size) {
  tail_.reset();
  cut_to_ = std::min(size, cut_to_.value_or(size));
  extended_to_ = size;
  written_.erase(written_.lower_bound(size), written_.end());
  if (!written_.empty()) written_.rbegin()->second = std::min(written_.rbegin()->second, size);
}

uint64_t Changes::next_written(uint64_t offset) const {
  if (replace_) return offset;
  auto range = written_.upper_bound(offset);
  if (range != written_.begin() && std::prev(range)->second > offset) --range;
  return std::max(offset,
                  std::min(range == written_.end() ? UINT64_MAX : range->first, tail_.value_or(UINT64_MAX)));
}

void Changes::write(uint64_t size, uint64_t offset, uint64_t length) {
  edit_ = true;
  overwrite_ |= offset < size;
  add_range(offset, offset + length);
}

void Changes::resize(uint64_t size, uint64_t new_size) {
  edit_ = true;
  replace_ |= new_size == 0;
  overwrite_ |= new_size < size;
  if (tail_ && new_size >= *tail_) return;
  if (new_size < size) cut(new_size);
  extended_to_ = new_size;
}

void Changes::store(uint64_t size, uint64_t offset, std::string_view before, std::string_view after) {
  if (replace_ || written_.size() >= kMostExactRanges) return write(size, offset, after.size());
  write(size, offset, 0);
  for (size_t at = 0; at < after.size(); ++at) {
    const size_t start = at;
    while (at < after.size() && after[at] != before[at]) ++at;
    if (at > start) write(size, offset + start, at - start);
  }
}

void Changes::follow(const Changes& earlier) {
  if (replace_) return;
  const Changes later = std::exchange(*this, earlier);
  edit_ |= later.edit_;
  overwrite_ |= later.overwrite_;
  if (later.cut_to_ && (!tail_ || *later.cut_to_ < *tail_)) cut(*later.cut_to_);
  for (const auto& [begin, end] : later.written_) add_range(begin, end);
  if (tail_) return;
  extended_to_ = std::max(extended_to_, later.extended_to_);
  tail_ = later.tail_;
}

Result<std::unique_ptr<Draft>> Changes::replay(const Client& client, const std::optional<Entry>& base,
                                               Draft& own) const {
  WICK_CHECK(!replace_);
  const std::optional<File> file = base.transform(&Entry::file);
  std::unique_ptr<Draft> merged = Files(client).draft(file ? &*file : nullptr);
  if (cut_to_ && *cut_to_ < merged->size()) WICK_TRY(merged->truncate(*cut_to_));
  for (const auto& [begin, end] : written_) WICK_TRY(copy(own, begin, end, *merged, begin));
  if (merged->size() < extended_to_) WICK_TRY(merged->truncate(extended_to_));
  if (tail_) WICK_TRY(copy(own, *tail_, own.size(), *merged, merged->size()));
  return merged;
}

void Changes::move_onto(uint64_t base_size, uint64_t size, uint64_t new_size) {
  base_size_ = base_size;
  overwrite_ |= !written_.empty() && written_.begin()->first < base_size;
  if (tail_) tail_ = new_size - (size - *tail_);
}

}  // namespace wick::mount
