// How a store reads its tables.
//
// The loop reads those blocks that Linux has in its page cache. A trip to another thread costs more than such
// a read, and with a large store most reads are of this kind.
//
// A read that fails is remembered, so that the store's owner can find out whether it lasts. In a flush or a
// compaction it also waits, and is tried again, since an error there would end all writing.
#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "wick/error.h"

namespace wick {

// For one store, which must have it as both its file system and a listener.
class TableReads final : public rocksdb::FileSystemWrapper, public rocksdb::EventListener {
 public:
  TableReads() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  bool has_failure() const;
  // Repeats the read that is remembered, and forgets it if it works. Waits for the disk.
  Result<void> reread();
  // Runs `work`. If that and a read both fail, gives the read's error, which RocksDB may have called damage.
  static rocksdb::Status blaming_reads(const std::function<rocksdb::Status()>& work);
  void stop_waiting() { may_wait_ = false; }

  const char* Name() const override { return "WickTables"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus GetFileSize(const std::string& path, const rocksdb::IOOptions& options, uint64_t* size,
                                rocksdb::IODebugContext* context) override;
  // The store's folder is known to exist. RocksDB's own check would leave the cause out of its error.
  rocksdb::IOStatus CreateDirIfMissing(const std::string& /*path*/, const rocksdb::IOOptions& /*options*/,
                                       rocksdb::IODebugContext* /*context*/) override {
    return rocksdb::IOStatus::OK();
  }
  void OnFlushBegin(rocksdb::DB* db, const rocksdb::FlushJobInfo& job) override;
  void OnCompactionBegin(rocksdb::DB* db, const rocksdb::CompactionJobInfo& job) override;

 private:
  class Table;
  struct Range {
    std::string path;
    uint64_t offset = 0;
    size_t size = 0;
  };

  // `call` is like a system call: negative on failure, with `errno`.
  rocksdb::IOStatus attempt(const Range& range, const std::function<int64_t()>& call);

  std::atomic<bool> may_wait_ = true;
  mutable std::mutex mutex_;
  std::optional<Range> failed_;
};

// Runs `read` so that whatever it would have to fetch from the disk fails instead. False if that happened,
// and then what it gave means nothing.
bool without_waiting_for_disk(const std::function<void()>& read);

}  // namespace wick
