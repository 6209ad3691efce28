// Copying a group's whole state from one server to another, a part at a time.
//
// The receiver pulls, and builds the copy under a new generation of keys, so the state that it has stays
// whole until the copy has been read back and found to match the source's count and digest.
#pragma once

#include <map>
#include <memory>

#include "replica/host/log_spool.h"
#include "replica/host/peers.h"
#include "replica/storage/shared_store.h"

namespace wick::replica {

class SnapshotSource {
 public:
  SnapshotSource(Loop& loop, SharedStore& store) : loop_(loop), store_(store) {}

  Result<SnapshotPart> read(const SnapshotCursor& cursor);
  // An open snapshot pins old data, so one whose reader has gone is closed.
  void close_idle();
  void close_all() { open_.clear(); }

 private:
  struct Open {
    std::shared_ptr<StoreReader> reader;
    Instant used;
  };

  Loop& loop_;
  SharedStore& store_;
  std::map<uint64_t, Open> open_;
};

// Copies the group's state into `generation`, and returns the last part, with `applied` naming that
// generation. It fails unless the source has the entry at `committed`, and gives up once `is_needless`.
Result<SnapshotPart> copy_snapshot(Loop& loop, SharedStore& store, Peers& peers, ServerId source,
                                   GroupId group, uint32_t generation, Position committed,
                                   const std::function<bool()>& is_needless, LogSpool& spool);

// Erases the group's keys in every generation but this one.
void sweep(Loop& loop, SharedStore& store, GroupId group, uint32_t generation);

}  // namespace wick::replica
