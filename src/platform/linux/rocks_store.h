// Ordered stores in RocksDB, without its write-ahead log: the replica's log already is one.
#pragma once

#include <filesystem>
#include <memory>

#include "platform/disk.h"
#include "wick/loop.h"

namespace rocksdb {
struct Options;
}

namespace wick {

class DiskFullness;
class StoreMemory;

// The stores of one disk, which share one bound on their memory.
class RocksStores {
 public:
  explicit RocksStores(Loop& loop);
  ~RocksStores();

  // Waits for the disk, so call it off the loop. `folder` must exist.
  Result<std::unique_ptr<Store>> open(const std::filesystem::path& folder);
  Result<std::unique_ptr<StoreReader>> open_read_only(const std::filesystem::path& folder);

 private:
  Loop& loop_;
  std::shared_ptr<StoreMemory> memory_;
  std::shared_ptr<DiskFullness> fullness_;
  std::unique_ptr<const rocksdb::Options> options_;
};

}  // namespace wick
