#include "platform/linux/store_memory.h"

#include <rocksdb/db.h>

#include <algorithm>

namespace wick {
namespace {

constexpr uint64_t kLeastCacheBytes = 16 << 20;
constexpr uint64_t kMostCacheBytes = 384 << 20;
// Tables are compressed, and cached blocks are not.
constexpr uint64_t kCachePerTableByte = 3;
constexpr size_t kAllWriteBufferBytes = 256 << 20;

}  // namespace

StoreMemory::StoreMemory()
    : cache_(rocksdb::NewLRUCache(kLeastCacheBytes, /*num_shard_bits=*/4)),
      write_buffers_(std::make_shared<rocksdb::WriteBufferManager>(kAllWriteBufferBytes)) {}

void StoreMemory::fit_cache_to(rocksdb::DB& store) {
  const std::lock_guard alone(mutex_);
  Sizes& own = sizes_[store.GetName()];
  store.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &own.tables);
  store.GetIntProperty(rocksdb::DB::Properties::kEstimateTableReadersMem, &own.indexes);
  Sizes all;
  for (const auto& [folder, sizes] : sizes_) all = {all.tables + sizes.tables, all.indexes + sizes.indexes};
  index_bytes_ = all.indexes;
  const uint64_t room = kMostCacheBytes - std::min(all.indexes, kMostCacheBytes / 2);
  cache_->SetCapacity(std::clamp(all.tables * kCachePerTableByte, kLeastCacheBytes, room));
}

void StoreMemory::show(Loop& loop) {
  if (loop.now() < shown_ + 1s) return;
  shown_ = loop.now();
  loop.counter("store_cache_bytes") = static_cast<int64_t>(cache_->GetUsage());
  loop.counter("store_cache_limit_bytes") = static_cast<int64_t>(cache_->GetCapacity());
  loop.counter("store_index_bytes") = static_cast<int64_t>(index_bytes_);
  loop.counter("store_write_buffer_bytes") = static_cast<int64_t>(write_buffers_->memory_usage());
}

}  // namespace wick
