// Declines the reads that Linux makes on a guess, while its guesses for a file are mostly wrong.
//
// For one tile of a mapped texture, Linux asks for up to three windows of 128 KiB. No setting stops that for
// one file. But Linux ignores an error in reading ahead, and then asks for each page that is really needed,
// by itself. A read of one page is therefore never declined, and no byte is declined twice.
// See journal/parts-of-chunks.md.
#pragma once

#include <unordered_map>

#include "mount/prefetch/chunk_set.h"

namespace wick::mount {

class LinuxGuesses {
 public:
  explicit LinuxGuesses(size_t page_size) : page_size_(page_size) {}

  // For every read into Linux's pages. `is_costly` says that it would be fetched only because it was asked
  // for.
  bool declines(uint64_t object, files::Extent read, bool is_costly);

 private:
  struct Score {
    uint64_t declined = 0;
    uint64_t needed = 0;  // After all.

    bool were_guesses_right() const;
  };
  struct Record {
    ChunkSet declined;
    Score score;
    uint64_t last_middle = 0;  // Of a declined window of which nothing has been needed yet.
    bool is_mapped = false;
  };

  size_t page_size_;
  std::unordered_map<uint64_t, Record> files_;  // By object.
  Score score_;
  size_t reads_declined_ = 0;
};

}  // namespace wick::mount
