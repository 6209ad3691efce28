#include "platform/linux/table_reads.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <cstring>

#include "platform/linux/descriptor.h"

namespace wick {
namespace {

using rocksdb::IOStatus;

// RocksDB passes nothing of a read's options down to its files.
enum class Waiting : uint8_t { allowed, forbidden, was_needed };
thread_local Waiting waiting = Waiting::allowed;

IOStatus failure(const std::string& path) {
  const char* reason = std::strerror(errno);
  return errno == ENOENT ? IOStatus::PathNotFound(path, reason) : IOStatus::IOError(path, reason);
}

class Table final : public rocksdb::FSRandomAccessFile {
 public:
  Table(std::string path, Descriptor file) : path_(std::move(path)), file_(std::move(file)) {}

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/, rocksdb::Slice* result,
                char* buffer, rocksdb::IODebugContext* /*context*/) const override {
    *result = {buffer, 0};
    if (waiting != Waiting::allowed) {
      const iovec whole{buffer, size};
      if (!std::cmp_equal(preadv2(file_.get(), &whole, 1, static_cast<off_t>(offset), RWF_NOWAIT), size)) {
        waiting = Waiting::was_needed;
        return IOStatus::IOError("not in memory");
      }
      *result = {buffer, size};
      return IOStatus::OK();
    }
    for (size_t done = 0; done < size; *result = {buffer, done}) {
      const ssize_t got = pread(file_.get(), buffer + done, size - done, static_cast<off_t>(offset + done));
      if (got == 0) break;
      if (got < 0 && errno != EINTR) return failure(path_);
      if (got > 0) done += got;
    }
    return IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(file_.get(), 0, 0, pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  std::string path_;
  Descriptor file_;
};

class Tables final : public rocksdb::FileSystemWrapper {
 public:
  Tables() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "WickTables"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* /*context*/) override {
    Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return failure(path);
    *result = std::make_unique<Table>(path, std::move(file));
    return IOStatus::OK();
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> file_system_with_table_reads() { return std::make_shared<Tables>(); }

bool without_waiting_for_disk(const std::function<void()>& read) {
  waiting = Waiting::forbidden;
  read();
  return std::exchange(waiting, Waiting::allowed) == Waiting::forbidden;
}

}  // namespace wick
