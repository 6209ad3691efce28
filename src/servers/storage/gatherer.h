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

inline std::unexpected<Error> fits_no_disk() {
  return fail(Code::no_space, "no single disk of a server has room for the file");
}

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
  // A shelf, and how much would have to be written to it.
  using Costs = std::vector<std::pair<ShelfPointer, uint64_t>>;

  Result<void> list_lines(const BlobId& blob, Parts& parts);
  Costs costs_of(const Parts& parts, uint64_t more);
  bool ask_for_room(const BlobId& blob, const Costs& costs, uint64_t size);
  Result<ShelfPointer> choose_home(const BlobId& blob, const Parts& parts, uint64_t more, Need need);
  void visit_moving(const Parts& parts, const Shelf& home, const std::function<void(const Indexed&)>& visit);
  Result<void> copy(const Indexed& line, Shelf& from, Shelf& to, Need need);

  Loop& loop_;
  Shelves& shelves_;
  RecentChunks recent_{loop_};  // By `key_on`.
  Semaphore choosing_{loop_, 1};
};

}  // namespace wick::files
