// Makes room for saves on this server's disks once they are nearly full, or a save fits on none, by giving up
// copies of files that have three.
//
// Each round erases and compacts what it can, measures the disk, and only then gives up as much as is still
// in excess. So no more goes than must. Until a round finds nothing to give up, saves that do not fit wait.
#pragma once

#include "servers/catalogue/audit.h"
#include "servers/storage/compactor.h"

namespace wick::files {

class GivingWay {
 public:
  GivingWay(ServerContext& context, Holdings& holdings, Audit& audit, Compactor& compactor);

 private:
  // So many bytes should go from these shelves.
  struct Demand {
    std::vector<ShelfPointer> shelves;
    uint64_t bytes = 0;
  };

  void run();
  Result<std::vector<Demand>> demands();
  Result<bool> is_pressed();
  Result<bool> round();
  Result<bool> has_surplus(GroupId group);
  Result<bool> give_up(GroupId group, std::span<const ShelfPointer> shelves, uint64_t& bytes);

  ServerContext& context_;
  Loop& loop_ = context_.loop();
  Holdings& holdings_;
  Shelves& shelves_ = holdings_.shelves();
  Audit& audit_;
  Compactor& compactor_;
  proto::LedgerStub ledger_{context_.kernel()};
  bool has_given_up_ = false;  // The last round did, so there is something to erase.
  Threads threads_{loop_};
};

}  // namespace wick::files
