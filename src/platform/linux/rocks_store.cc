// Every operation is first tried on the loop in a form that refuses to wait for the disk, and is repeated
// off the loop only if it would have had to.
#include "platform/linux/rocks_store.h"

#include <fcntl.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <mutex>
#include <span>
#include <thread>

#include "platform/bad_sectors.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/offloaded.h"
#include "platform/linux/store_memory.h"
#include "platform/linux/store_writes.h"
#include "platform/linux/table_reads.h"
#include "wick/threads.h"

// The linker makes these if RocksDB's constructors have been put off: see cmake/dependencies.cmake.
using Constructor = void (*)();
[[gnu::weak]] extern const Constructor kFirstConstructor[] asm("__start_rocksdb_constructors");
[[gnu::weak]] extern const Constructor kConstructorsEnd[] asm("__stop_rocksdb_constructors");

namespace wick {
namespace {

constexpr size_t kWriteBufferBytes = 32 << 20;
constexpr size_t kMostChangesOnTheLoop = 32;
// What a scan brings back from one trip off the loop. It starts small, as most scans stop early.
constexpr size_t kFirstScanBytes = 16 << 10;
constexpr size_t kMostScanBytes = 1 << 20;
// A scan must step over each erased key until a compaction drops it. A table is compacted at once if it has a
// run of entries of which half are erasures, and a scan that meets many in memory leaves the loop.
constexpr size_t kErasureWindow = 32'768;
constexpr size_t kMostSkipsOnTheLoop = 8192;

class NoLog final : public rocksdb::Logger {
 public:
  using rocksdb::Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

// This is the first use of RocksDB.
std::shared_ptr<StoreMemory> make_memory() {
  static std::once_flag constructed;
  std::call_once(constructed, [] {
    for (const Constructor construct : std::span(kFirstConstructor, kConstructorsEnd)) construct();
  });
  return std::make_shared<StoreMemory>();
}

rocksdb::Options make_options(const std::shared_ptr<StoreMemory>& memory) {
  rocksdb::BlockBasedTableOptions tables;
  tables.block_cache = memory->cache();
  tables.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  // Indexes and filters stay whole and outside the cache, because finding their parts there took half of a
  // read's time.
  tables.data_block_index_type = rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;
  tables.checksum = rocksdb::kXXH3;
  // Flushed blocks go into the cache, or what was written most recently would leave memory.
  tables.prepopulate_block_cache = rocksdb::BlockBasedTableOptions::PrepopulateBlockCache::kFlushOnly;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(tables));
  options.create_if_missing = true;
  options.compression = rocksdb::kLZ4Compression;
  options.write_buffer_size = kWriteBufferBytes;
  options.max_write_buffer_number = 3;
  options.write_buffer_manager = memory->write_buffers();
  options.listeners = {memory};
  // Without hints each insertion searches from the top, however near it is to the last one.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewCappedPrefixTransform(1));
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.01;
  options.level_compaction_dynamic_level_bytes = true;
  options.table_properties_collector_factories = {
      rocksdb::NewCompactOnDeletionCollectorFactory(kErasureWindow, kErasureWindow / 2)};
  options.max_background_jobs = 6;
  // Tables are synced as they are written, so that a log's sync never queues behind a whole table.
  options.bytes_per_sync = 1 << 20;
  // This must stay unlimited, because a read that may not wait mistakes an unopened table for an empty value.
  options.max_open_files = -1;
  options.max_file_opening_threads = 1;
  options.max_manifest_file_size = 4 << 20;  // It records every flush, and by default grows to 1 GiB.
  options.allow_fallocate = false;
  options.avoid_flush_during_shutdown = true;
  options.avoid_unnecessary_blocking_io = true;
  options.info_log = std::make_shared<NoLog>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

Result<void> check(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const bool damaged = (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound()) &&
                       !is_disk_failure(status.ToString());
  const Code code = damaged ? Code::corrupt : status.IsNoSpace() ? Code::no_space : Code::io;
  return fail(code, "the store failed: " + status.ToString());
}

Result<std::optional<std::string>> get_at(Loop& loop, rocksdb::DB& db, const rocksdb::Snapshot* snapshot,
                                          std::string_view key) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  std::string value;
  rocksdb::Status status;
  const auto get = [&] { status = db.Get(options, key, &value); };
  if (!without_waiting_for_disk(std::ref(get))) {
    ++loop.counter("store_read_misses_total");
    loop.offload(get);
  }
  if (status.IsNotFound()) return std::nullopt;
  WICK_TRY(check(status));
  return value;
}

rocksdb::Status write_to(rocksdb::DB& db, std::span<const StoreChange> changes, bool may_wait) {
  // In key order, each insertion starts its search where the last one ended.
  std::vector<const StoreChange*> sorted;
  sorted.reserve(changes.size());
  for (const StoreChange& change : changes) sorted.push_back(&change);
  std::ranges::sort(sorted, [](const StoreChange* a, const StoreChange* b) {
    return std::tie(a->key, a) < std::tie(b->key, b);  // Of two changes to one key, the later must win.
  });
  rocksdb::WriteBatch batch;
  for (const StoreChange* change : sorted) {
    rocksdb::Status added =
        change->value ? batch.Put(change->key, *change->value) : batch.Delete(change->key);
    if (!added.ok()) return added;
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  options.no_slowdown = !may_wait;
  return db.Write(options, &batch);
}

class RocksSnapshot final : public StoreReader {
 public:
  RocksSnapshot(Loop& loop, rocksdb::DB& db) : loop_(loop), db_(db), snapshot_(db.GetSnapshot()) {}
  ~RocksSnapshot() override { db_.ReleaseSnapshot(snapshot_); }

  Result<std::optional<std::string>> get(std::string_view key) override {
    return get_at(loop_, db_, snapshot_, key);
  }

  Result<void> scan(std::string_view begin, std::string_view end, const Visitor& visit) override {
    if (begin >= end) return {};
    std::string next(begin);
    rocksdb::Status status = walk(rocksdb::kBlockCacheTier, next, end, visit);
    if (!status.IsIncomplete()) return check(status);

    ++loop_.counter("store_read_misses_total");
    for (size_t limit = kFirstScanBytes;; limit = std::min(limit * 4, kMostScanBytes)) {
      std::vector<std::pair<std::string, std::string>> fetched;
      size_t bytes = 0;
      loop_.offload([&] {
        status = walk(rocksdb::kReadAllTier, next, end, [&](std::string_view key, std::string_view value) {
          bytes += key.size() + value.size() + 2 * sizeof(std::string);
          fetched.emplace_back(key, value);
          return bytes < limit;
        });
      });
      for (const auto& [key, value] : fetched) {
        if (!visit(key, value)) return {};
      }
      if (!status.ok() || bytes < limit) return check(status);
    }
  }

 private:
  // Leaves `next` just after the last key visited.
  rocksdb::Status walk(rocksdb::ReadTier tier, std::string& next, std::string_view end,
                       const Visitor& visit) {
    const rocksdb::Slice bound(end);
    rocksdb::ReadOptions options;
    options.snapshot = snapshot_;
    options.read_tier = tier;
    if (tier == rocksdb::kBlockCacheTier) options.max_skippable_internal_keys = kMostSkipsOnTheLoop;
    options.iterate_upper_bound = &bound;
    // Wick makes no range deletions. While it looks for them, RocksDB 7.8 skips the rest of a level, with no
    // error, if a table's first block is not in the cache or cannot be read.
    options.ignore_range_deletions = true;
    const std::unique_ptr<rocksdb::Iterator> at(db_.NewIterator(options));
    for (at->Seek(next); at->Valid(); at->Next()) {
      next.assign(at->key().ToStringView()).push_back('\0');
      if (!visit(at->key().ToStringView(), at->value().ToStringView())) break;
    }
    return at->status();
  }

  Loop& loop_;
  rocksdb::DB& db_;
  const rocksdb::Snapshot* snapshot_;
};

class ReadOnlyStore final : public StoreReader {
 public:
  ReadOnlyStore(Loop& loop, rocksdb::DB* db) : db_(db), view_(loop, *db) {}

  Result<std::optional<std::string>> get(std::string_view key) override { return view_.get(key); }
  Result<void> scan(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return view_.scan(begin, end, visit);
  }

 private:
  std::unique_ptr<rocksdb::DB> db_;
  RocksSnapshot view_;
};

class RocksStore final : public Store {
 public:
  RocksStore(Loop& loop, rocksdb::DB* db, std::shared_ptr<StoreMemory> memory,
             std::shared_ptr<TableReads> reads, std::shared_ptr<StoreWrites> writes,
             std::unique_ptr<rocksdb::Env> env)
      : loop_(loop),
        reads_(std::move(reads)),
        writes_(std::move(writes)),
        env_(std::move(env)),
        db_(db),
        memory_(std::move(memory)),
        write_order_(loop, 1) {
    writes_->set_running(true);
  }
  ~RocksStore() override { abandon(); }

  Result<std::optional<std::string>> get(std::string_view key) override {
    return get_at(loop_, *db_, nullptr, key);
  }

  Result<void> scan(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return RocksSnapshot(loop_, *db_).scan(begin, end, visit);
  }

  Result<std::vector<std::optional<std::string>>> get_all(std::span<const std::string> keys) override {
    return offloaded(loop_, [&]() -> Result<std::vector<std::optional<std::string>>> {
      std::vector<std::optional<std::string>> values(keys.size());
      for (size_t i = 0; i < keys.size(); ++i) {
        const rocksdb::Status status = db_->Get({}, keys[i], &values[i].emplace());
        if (status.IsNotFound()) {
          values[i].reset();
        } else {
          WICK_TRY(check(status));
        }
      }
      return values;
    });
  }

  Result<void> write(std::span<const StoreChange> changes) override {
    memory_->show(loop_);
    const Semaphore::Held turn = write_order_.acquire();
    if (changes.size() <= kMostChangesOnTheLoop) {
      const rocksdb::Status status = write_to(*db_, changes, /*may_wait=*/false);
      if (!status.IsIncomplete()) return check(status);
      ++loop_.counter("store_write_stalls_total");
    }
    return offloaded(loop_, [&]() -> Result<void> {
      if (const rocksdb::Status status = write_to(*db_, changes, /*may_wait=*/false); !status.IsIncomplete())
        return check(status);
      WICK_TRY(await_none(rocksdb::DB::Properties::kIsWriteStopped));
      return check(write_to(*db_, changes, /*may_wait=*/true));
    });
  }

  Result<void> flush() override {
    return offloaded(loop_, [this]() -> Result<void> {
      rocksdb::FlushOptions at_once;
      at_once.wait = false;
      at_once.allow_write_stall = true;
      WICK_TRY(await_none(rocksdb::DB::Properties::kNumImmutableMemTable));
      WICK_TRY(check(db_->Flush(at_once)));
      return await_none(rocksdb::DB::Properties::kNumImmutableMemTable);
    });
  }

  Result<void> verify() override {
    rocksdb::ReadOptions options;
    options.fill_cache = false;
    WICK_TRY(reread());
    return offloaded(loop_, [&] {
      std::vector<rocksdb::LiveFileMetaData> tables;
      db_->GetLiveFilesMetaData(&tables);
      for (const rocksdb::LiveFileMetaData& table : tables) {
        const Descriptor file(open((table.db_path + table.name).c_str(), O_RDONLY | O_CLOEXEC));
        posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
      }
      return check(TableReads::blaming_reads([&] { return db_->VerifyChecksum(options); }));
    });
  }

  Result<void> reread() override {
    if (!reads_->has_failure()) return {};
    return offloaded(loop_, [this] { return reads_->reread(); });
  }

  void abandon() override {
    writes_->set_running(false);
    reads_->stop_waiting();
  }

  std::unique_ptr<StoreReader> snapshot() override { return std::make_unique<RocksSnapshot>(loop_, *db_); }

 private:
  // Waits until the property is 0. RocksDB's own waits would hide a full disk from the caller, who may be
  // able to make room.
  Result<void> await_none(const std::string& property) {
    for (uint64_t count = 0; db_->GetIntProperty(property, &count) && count > 0;
         std::this_thread::sleep_for(1ms)) {
      if (writes_->disk_is_full()) return fail(Code::no_space, "the store waits for room on its disk");
      // Fails if a compaction has met damage, which ends all flushing.
      if (const rocksdb::Status status = write_to(*db_, {}, /*may_wait=*/false); !status.IsIncomplete())
        WICK_TRY(check(status));
    }
    return {};
  }

  Loop& loop_;
  std::shared_ptr<TableReads> reads_;
  std::shared_ptr<StoreWrites> writes_;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::DB> db_;
  std::shared_ptr<StoreMemory> memory_;
  Semaphore write_order_;
};

// RocksDB would take such a folder for a new store, and delete the tables.
Result<bool> has_tables_but_no_root(const std::filesystem::path& folder) {
  std::error_code error;
  bool has_tables = false;
  for (std::filesystem::directory_iterator at(folder, error), end; at != end; at.increment(error)) {
    if (at->path().filename() == "CURRENT") return false;
    has_tables |= at->path().extension() == ".sst";
  }
  if (error) return system_error("cannot list " + folder.string(), error.value());
  return has_tables;
}

}  // namespace

RocksStores::RocksStores(Loop& loop)
    : loop_(loop),
      memory_(make_memory()),
      fullness_(std::make_shared<DiskFullness>()),
      options_(std::make_unique<rocksdb::Options>(make_options(memory_))) {}

RocksStores::~RocksStores() = default;

Result<std::unique_ptr<StoreReader>> RocksStores::open_read_only(const std::filesystem::path& folder) {
  rocksdb::Options options = *options_;
  options.create_if_missing = false;
  // Its few reads are not worth opening every table.
  options.max_open_files = 64;
  rocksdb::DB* db = nullptr;
  WICK_TRY(check(rocksdb::DB::OpenForReadOnly(options, folder, &db)));
  return std::make_unique<ReadOnlyStore>(loop_, db);
}

Result<std::unique_ptr<Store>> RocksStores::open(const std::filesystem::path& folder) {
  if (WICK_TRY(has_tables_but_no_root(folder)))
    return fail(Code::corrupt, folder.string() + " has lost its CURRENT file");
  rocksdb::DB* db = nullptr;
  const auto reads = std::make_shared<TableReads>();
  const auto writes = std::make_shared<StoreWrites>(reads, fullness_);
  std::unique_ptr<rocksdb::Env> env = rocksdb::NewCompositeEnv(writes);
  rocksdb::Options options = *options_;
  options.env = env.get();
  options.listeners.push_back(reads);
  options.listeners.push_back(writes);
  const rocksdb::Status status =
      TableReads::blaming_reads([&] { return rocksdb::DB::Open(options, folder, &db); });
  // The options are fixed, so it is the stored files that it cannot make sense of.
  if (status.IsInvalidArgument() || status.IsNotSupported())
    return fail(Code::corrupt, "the store failed: " + status.ToString());
  WICK_TRY(check(status));
  memory_->fit_cache_to(*db);
  return std::make_unique<RocksStore>(loop_, db, memory_, reads, writes, std::move(env));
}

}  // namespace wick
