// Decides what to bring in ahead of one file's readers, from the chunks that they miss.
//
// A reader whose pages are there already sends no request, so nothing tells how far it has come. Each window
// therefore leaves its first chunk out of Linux's cache, and the miss there asks for the next window.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace wick::mount {

class ReadAhead {
 public:
  // The chunks from `first` up to `end`.
  struct Window {
    uint64_t first = 0;
    uint64_t end = 0;
    bool sequential = false;  // If not, they are only neighbours of the miss, and may never be read.
  };

  Window on_miss(uint64_t chunk) {
    for (Window& stream : streams_) {
      if (chunk != stream.first) continue;
      return stream = {stream.end, stream.end + std::min(2 * (stream.end - stream.first), kWidest), true};
    }
    const auto inside = [chunk](const Window& stream) {
      return chunk < stream.end && chunk + (stream.end - stream.first) > stream.first;
    };
    if (chunk == last_miss_ || std::ranges::any_of(streams_, inside)) return {};
    run_ = chunk == last_miss_ + 1 ? run_ + 1 : 1;
    last_miss_ = chunk;
    if (run_ < kLeastRun) return {chunk + 1, chunk + 1 + kNeighbours};
    if (streams_.size() == kMostStreams) streams_.pop_front();
    return streams_.emplace_back(chunk + 1, chunk + 1 + kFirstWidth, true);
  }

 private:
  // About what arrives in one round trip.
  static constexpr uint64_t kNeighbours = 3;
  static constexpr uint64_t kLeastRun = 3;
  static constexpr uint64_t kFirstWidth = 16;
  static constexpr uint64_t kWidest = 128;
  static constexpr size_t kMostStreams = 8;

  std::deque<Window> streams_;  // The latest window of each.
  uint64_t last_miss_ = UINT64_MAX - 1;
  uint64_t run_ = 0;
};

}  // namespace wick::mount
