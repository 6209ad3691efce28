// What the node's cache says about one of Linux's reads, for `LinuxGuesses` to judge it by.
#pragma once

#include "client/files/file_cache.h"
#include "mount/prefetch/linux_guesses.h"

namespace wick::mount {

// Whether its bytes would be fetched only because they were asked for.
inline bool is_fetched_alone(const FileCache& cache, const files::OpenFile& file, files::Extent read) {
  const uint64_t object = file.capability.object;
  return read.begin > 0 && cache.fetcher.lacks(file, read) && !cache.patterns.is_program(object) &&
         !cache.patterns.continues_stream(object, read.begin);
}

// Whether earlier readers have taken only parts of several chunks. It looks at a bounded sample.
inline bool was_picked_over(const FileCache& cache, const files::OpenFile& file) {
  constexpr uint64_t kMostSampled = 64;
  constexpr int kEnough = 4;
  const uint64_t chunks = file.size / files::kChunkSize;
  int count = 0;
  for (uint64_t chunk = 0; chunk < chunks; chunk += chunks / kMostSampled + 1) {
    const files::Leaves held = cache.chunks.held(file.key({0, chunk}));
    count += held != 0 && held != files::kAllLeaves ? 1 : 0;
  }
  return count >= kEnough;
}

// What may be read around a fault, in place of Linux's window. Nothing before the fault is fetched for it.
inline files::Extent window_around(const FileCache& cache, const files::OpenFile& file, files::Extent read) {
  constexpr uint64_t kHalf = LinuxGuesses::kWindow / 2;
  constexpr uint64_t kLongestStep = 1 << 20;
  const uint64_t before = read.begin - std::min(read.begin, kHalf);
  const bool is_stream = cache.patterns.continues_stream(file.capability.object, read.begin);
  const uint64_t ahead = is_stream ? std::clamp(read.begin, 2 * kHalf, kLongestStep) : kHalf;
  return {cache.fetcher.lacks(file, {before, read.begin}) ? read.begin : before,
          std::max(read.end, std::min(read.begin + ahead, file.size - file.size % read.size()))};
}

// A page that is here must not wait for a guess.
inline uint64_t limit_for_widening(const FileCache& cache, const files::OpenFile& file, files::Extent read) {
  const uint64_t gap = cache.fetcher.first_gap(file, {read.begin, read.begin + files::kChunkSize});
  return gap < read.end ? file.size : gap;
}

}  // namespace wick::mount
