// Brings in files that are likely to be read, in the order given, with a bounded number of bytes on their
// way. Small files share calls. A reader never waits for its turn in this queue: it fetches what has not been
// asked for yet by itself.
#pragma once

#include <deque>

#include "client/files/fetcher.h"

namespace wick::files {

class Prefetcher {
 public:
  Prefetcher(Loop& loop, ChunkCache& chunks, Holders& holders, Hasher& hasher, Fetcher& fetcher);

  // Never blocks. It leaves out only what would push earlier guesses out of the cache before they are read.
  void add(const OpenFile& file, uint64_t chunk, Duration timeout);

 private:
  struct Guess {
    OpenFile file;
    Position position;
    Duration timeout;
    ChunkCache::Claim claim = nullptr;  // It is set once the guess has joined a batch.

    ChunkKey key() const { return file.key(position); }
    size_t size() const { return file.shape().size_at(position); }
    size_t charge() const { return ChunkCache::charge_for(size()); }
  };
  struct Batch {
    Candidate holder;
    std::vector<Guess> files;
    size_t bytes = 0;
    size_t charge = 0;
  };

  void run();
  void start_some();
  void start(size_t charge, Task work);
  void fetch(Batch& batch);
  Result<void> from_holder(Batch& batch);
  Result<void> one_by_one(Batch& batch);

  Loop& loop_;
  ChunkCache& chunks_;
  Holders& holders_;
  Hasher& hasher_;
  Fetcher& fetcher_;
  std::deque<Guess> queue_;
  size_t queued_ = 0;  // This and the next are sums of charges.
  size_t on_the_way_ = 0;
  Signal changed_;
  Threads calls_;
  Threads runner_;
};

}  // namespace wick::files
