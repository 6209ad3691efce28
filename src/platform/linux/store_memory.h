// The memory that the stores of one disk share.
//
// RocksDB leaves the blocks of deleted tables in its cache until they are pushed out, so a cache of fixed
// size fills with them however little is stored. This one's size follows that of the tables. Their
// indexes and filters are always in memory, and the cache gives up to half of its room to them.
#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/listener.h>
#include <rocksdb/write_buffer_manager.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "wick/loop.h"

namespace wick {

class StoreMemory final : public rocksdb::EventListener {
 public:
  StoreMemory();

  const std::shared_ptr<rocksdb::Cache>& cache() const { return cache_; }
  const std::shared_ptr<rocksdb::WriteBufferManager>& write_buffers() const { return write_buffers_; }

  // Off the loop, once a store has been opened. RocksDB's threads do it whenever its tables change.
  void fit_cache_to(rocksdb::DB& store);
  // On the loop: sets its gauges, unless it has just done so.
  void show(Loop& loop);

  void OnFlushCompleted(rocksdb::DB* store, const rocksdb::FlushJobInfo& /*flush*/) override {
    fit_cache_to(*store);
  }
  void OnCompactionCompleted(rocksdb::DB* store, const rocksdb::CompactionJobInfo& /*compaction*/) override {
    fit_cache_to(*store);
  }

 private:
  struct Sizes {
    uint64_t tables = 0;
    uint64_t indexes = 0;
  };

  std::shared_ptr<rocksdb::Cache> cache_;
  std::shared_ptr<rocksdb::WriteBufferManager> write_buffers_;
  std::mutex mutex_;
  std::map<std::string, Sizes> sizes_;  // By folder.
  std::atomic<uint64_t> index_bytes_ = 0;
  Instant shown_{};
};

}  // namespace wick
