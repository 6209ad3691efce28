// Takes a crowd's reads of the store off the loop, a few dozen at a time.
//
// A key that no cache of ours has costs more to find in a large store than all the rest of its call. One trip
// off the loop costs more still, so only readers that arrive together share one; a few read on the loop.
#pragma once

#include <memory>

#include "platform/disk.h"
#include "wick/threads.h"

namespace wick::replica {

class GatheredGets {
 public:
  explicit GatheredGets(Loop& loop) : loop_(loop), trips_(loop.counter("store_gathered_reads_total")) {}

  // Like `store.get`, but always lets the other threads that are ready run first.
  Result<std::optional<std::string>> get(Store& store, std::string_view key);

 private:
  struct Party;

  void lead(Store& store, Party& party);

  Loop& loop_;
  int64_t& trips_;
  std::shared_ptr<Party> forming_;
};

}  // namespace wick::replica
