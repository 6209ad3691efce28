// Declines the reads that Linux makes on a guess, while its guesses for a file are mostly wrong.
//
// For one tile of a mapped texture, Linux asks for up to three windows of 128 KiB. No setting stops that for
// one file. But Linux ignores an error in reading ahead, and then asks for each page that is really needed,
// by itself. A read of one page is therefore never declined. With the first
// page of a tile, Linux can be given the rest. See journal/parts-of-chunks.md and journal/filling-tiles.md.
#pragma once

#include <optional>
#include <unordered_map>

#include "mount/prefetch/chunk_set.h"
#include "mount/prefetch/run_lengths.h"

namespace wick::mount {

class LinuxGuesses {
 public:
  // How much Linux reads ahead, or around a fault, in a job's mount.
  static constexpr uint64_t kWindow = 128 << 10;

  // Both begin at the same place, and have the read.
  struct Wider {
    files::Extent pages;    // Linux probably lacks those that it adds.
    files::Extent fetched;  // It is just the read unless pages are added.
  };

  explicit LinuxGuesses(size_t page_size) : page_size_(page_size), runs_(page_size) {}

  // For every read into Linux's pages. `is_costly` says that it would be fetched only because it was asked
  // for.
  bool declines(pid_t thread, uint64_t object, files::Extent read, bool is_costly);
  // The pages of a chunk that Linux keeps empty, and so will not read ahead. Nothing if no fault is known.
  std::optional<files::Leaves> declined_in_mapping(uint64_t object, uint64_t chunk) const;
  // For a read that was not declined. Guesses at what follows it, up to `limit`.
  Wider widen(pid_t thread, uint64_t object, files::Extent read, uint64_t limit);

 private:
  struct Score {
    uint64_t declined = 0;
    uint64_t cost = 0;  // Of what was needed after all, in bytes.

    bool were_guesses_right() const { return cost > declined; }
  };
  struct Record {
    ChunkSet declined;
    ChunkSet widened;
    Score score;
    uint64_t last_middle = 0;  // Of a declined window of which nothing has been needed yet.
    bool is_mapped = false;
  };

  void forget_if_full();

  size_t page_size_;
  RunLengths runs_;
  std::unordered_map<uint64_t, Record> files_;  // By object.
  Score score_;
  size_t chunks_noted_ = 0;
  bool has_forgotten_ = false;
};

}  // namespace wick::mount
