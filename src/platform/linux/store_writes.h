// Keeps RocksDB from ever entering its error state. Version 7.8 leaves that state wrongly or never: after one
// full disk a store can refuse writes for good, hang, or say that it has flushed before it has.
//
// So on a full disk a flush waits inside its write, and a compaction gives its space back and starts again.
// Any other failure ends the process, and the next start opens what was flushed and replays the log. Calling
// that damage would set aside every copy that shares the failing device.
#pragma once

#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <atomic>
#include <chrono>
#include <memory>

namespace wick {

// Shared by the stores of one disk, since they share RocksDB's threads.
class DiskFullness {
 public:
  void note_full() { last_full_ = Clock::now(); }
  // The disk counts as full for longer than the second that RocksDB waits after a failed compaction.
  bool full() const { return Clock::now() < last_full_.load() + std::chrono::milliseconds(1500); }

 private:
  using Clock = std::chrono::steady_clock;
  std::atomic<Clock::time_point> last_full_ = Clock::time_point::min();
};

// For one store, which must have it as both its file system and a listener.
class StoreWrites final : public rocksdb::FileSystemWrapper, public rocksdb::EventListener {
 public:
  StoreWrites(const std::shared_ptr<rocksdb::FileSystem>& below, std::shared_ptr<DiskFullness> disk)
      : FileSystemWrapper(below), disk_(std::move(disk)) {}

  // While the store opens and closes, failures are simply passed on.
  void set_running(bool running) { running_ = running; }
  bool disk_is_full() const { return disk_->full(); }

  const char* Name() const override { return "WickWrites"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* context) override;
  rocksdb::IOStatus RenameFile(const std::string& from, const std::string& to,
                               const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override;
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override;
  // Closing a store that is recovering can hang.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* recover) override {
    *recover = false;
  }

 private:
  class File;

  // `call` is like a system call: negative on failure, with `errno`.
  rocksdb::IOStatus attempt(const std::string& path, bool may_wait, const std::function<int64_t()>& call);

  std::shared_ptr<DiskFullness> disk_;
  std::atomic<bool> running_ = false;
};

}  // namespace wick
