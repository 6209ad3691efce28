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

// A page that is here must not wait for a guess.
inline uint64_t limit_for_widening(const FileCache& cache, const files::OpenFile& file, files::Extent read) {
  const uint64_t gap = cache.fetcher.first_gap(file, {read.begin, read.begin + files::kChunkSize});
  return gap < read.end ? file.size : gap;
}

}  // namespace wick::mount
