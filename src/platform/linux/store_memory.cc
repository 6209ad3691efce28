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
  store.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes_[store.GetName()]);
  uint64_t all = 0;
  for (const auto& [folder, bytes] : table_bytes_) all += bytes;
  cache_->SetCapacity(std::clamp(all * kCachePerTableByte, kLeastCacheBytes, kMostCacheBytes));
}

void StoreMemory::show(Loop& loop) {
  if (loop.now() < shown_ + 1s) return;
  shown_ = loop.now();
  loop.counter("store_cache_bytes") = static_cast<int64_t>(cache_->GetUsage());
  loop.counter("store_cache_limit_bytes") = static_cast<int64_t>(cache_->GetCapacity());
  loop.counter("store_write_buffer_bytes") = static_cast<int64_t>(write_buffers_->memory_usage());
}

}  // namespace wick
