// Finds what a server's shelves have of a blob, and brings it together on one of them. It erases nothing.
#pragma once

#include <deque>

#include "servers/storage/recent_chunks.h"
#include "servers/storage/shelves.h"

namespace wick::files {

// What one shelf has of a blob.
struct Part {
  ShelfPointer shelf;
  ChunkStore::Access access;
  std::optional<Seal> seal;
  // These two leave out the root. They are filled in only by `gather`.
  std::deque<Indexed> lines = {};
  uint64_t bytes = 0;
};
using Parts = std::list<Part>;

class Gatherer {
 public:
  Gatherer(Loop& loop, Shelves& shelves) : loop_(loop), shelves_(shelves) {}

  // On the shelves that are open.
  Result<Parts> parts_of(const BlobId& blob);

  // Returns a shelf that now has every good chunk of the parts, apart from roots, and should have room for
  // `more` bytes. Any other part has its lines listed. The caller must keep the blob from being erased
  // meanwhile.
  Result<ShelfPointer> gather(const BlobId& blob, Parts& parts, uint64_t more, Need need);

 private:
  Result<void> list_lines(const BlobId& blob, Parts& parts);
  Result<ShelfPointer> choose_home(const Parts& parts, uint64_t more, Need need);
  Result<void> copy(const Indexed& line, Shelf& from, Shelf& to, Need need);

  Loop& loop_;
  Shelves& shelves_;
  RecentChunks recent_{loop_};
};

}  // namespace wick::files
