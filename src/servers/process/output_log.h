// What a process has written to one stream: exact up to `kLogLimit`, then visibly cut, and at last its end.
// For a reader who wants the whole, what lies beyond is kept until they have taken it. New bytes are held
// back, and become part of the log when they are released.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "protocol/process.pb.h"
#include "protocol/process_objects.h"
#include "wick/error.h"

namespace wick::process {

class OutputLog {
 public:
  explicit OutputLog(bool whole) : whole_(whole) {}

  void hold(std::string_view bytes) { held_ += bytes; }
  size_t held() const { return held_.size(); }
  uint64_t end_of_held() const { return written_ + held_.size(); }
  void release_until(uint64_t offset) {
    if (offset <= written_) return;
    const size_t size = offset - written_;
    append(std::string_view(held_).substr(0, size));
    held_.erase(0, size);
    add_end_if_complete();
  }
  void drop_held() {
    std::string().swap(held_);
    add_end_if_complete();
  }
  // Nothing more will be held.
  void close() {
    closed_ = true;
    add_end_if_complete();
  }

  const std::string& text() const { return text_; }
  uint64_t size(bool whole) const { return whole ? written_ : text_.size(); }
  size_t untaken() const { return untaken_.size(); }

  Result<std::string_view> from(uint64_t offset, size_t most, bool whole) const {
    if (!whole || offset < kLogLimit) {
      const size_t end = whole ? std::min(kLogLimit, text_.size()) : text_.size();
      return std::string_view(text_).substr(0, end).substr(std::min(offset, end), most);
    }
    if (offset < taken()) return fail(Code::not_found, "the output was not read in time, and is gone");
    return std::string_view(untaken_).substr(std::min(offset, written_) - taken(), most);
  }

  void take_until(uint64_t offset) {
    if (offset > taken()) untaken_.erase(0, offset - taken());
  }
  void give_up_reader() {
    whole_ = false;
    untaken_ = {};
  }

  // Its size, and as much of its end as goes in a message.
  proto::Log summary() const {
    proto::Log log;
    log.set_size(text_.size());
    log.set_written(written_);
    log.set_text(text_.substr(text_.size() - std::min(text_.size(), kInlineLog)));
    return log;
  }

 private:
  static constexpr size_t kKeptEnd = 1 << 20;

  void append(std::string_view bytes) {
    const size_t room = kLogLimit - std::min<uint64_t>(written_, kLogLimit);
    written_ += bytes.size();
    text_ += bytes.substr(0, room);
    if (bytes.size() <= room) return;
    if (text_.size() == kLogLimit)
      text_ += fmt::format("\nwick: the log is cut here, at its limit of {} MiB\n", kLogLimit >> 20);
    if (whole_) untaken_ += bytes.substr(room);
    end_ += bytes.substr(room);
    if (end_.size() > 2 * kKeptEnd) end_.erase(0, end_.size() - kKeptEnd);
  }

  void add_end_if_complete() {
    if (!closed_ || !held_.empty() || end_.empty()) return;
    const size_t size = std::min(end_.size(), kKeptEnd);
    text_ += fmt::format("wick: {} bytes are left out, and its end follows\n", written_ - kLogLimit - size);
    text_ += std::string_view(end_).substr(end_.size() - size);
    std::string().swap(end_);
  }

  uint64_t taken() const { return written_ - untaken_.size(); }

  bool whole_;
  bool closed_ = false;
  uint64_t written_ = 0;
  std::string text_;
  std::string end_;  // The latest bytes past the limit.
  std::string untaken_;
  std::string held_;
};

}  // namespace wick::process
