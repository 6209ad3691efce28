// The volumes are the truth about what a server holds, and may have chunks that the index does not list: it
// may have been used with an older copy of the disk. So they are searched before a file is given up as lost.
#pragma once

#include "servers/storage/shelves.h"

namespace wick::files {

// Lists those of the blobs' missing or damaged chunks of which the shelf's volumes have good records.
Result<void> unearth(Shelf& shelf, const Blobs& blobs);

// Does that in the background, for the blobs that no other server can make whole.
class Unearther {
 public:
  Unearther(Loop& loop, Shelves& shelves);

  // A search may read a whole disk, so each blob gets only one until the shelves change. Never blocks.
  void seek(const BlobSummary& blob);

 private:
  [[noreturn]] void run();
  Result<void> search(const Blobs& blobs);

  Loop& loop_;
  Shelves& shelves_;
  Blobs waiting_;
  std::set<BlobId> sought_;
  uint64_t sought_at_ = 0;  // By `Shelves::changes`.
  Signal work_{loop_};
  Threads threads_{loop_};
};

}  // namespace wick::files
