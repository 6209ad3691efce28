#include "platform/linux/table_reads.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cstring>
#include <thread>

#include "platform/linux/descriptor.h"
#include "wick/time.h"

namespace wick {
namespace {

using rocksdb::IOStatus;

// RocksDB passes nothing of a read's options down to its files.
enum class Waiting : uint8_t { allowed, forbidden, was_needed };
thread_local Waiting waiting = Waiting::allowed;
thread_local bool in_background = false;
thread_local IOStatus last_failure;

// Short only at the end of the file. A read that ends early otherwise has an error after it.
ssize_t read_fully(int file, char* buffer, size_t size, uint64_t offset) {
  size_t done = 0;
  while (done < size) {
    const ssize_t got = pread(file, buffer + done, size - done, static_cast<off_t>(offset + done));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) return got;
    if (got > 0) done += got;
  }
  return static_cast<ssize_t>(done);
}

}  // namespace

class TableReads::Table final : public rocksdb::FSRandomAccessFile {
 public:
  Table(TableReads& owner, std::string path, Descriptor file)
      : owner_(owner), path_(std::move(path)), file_(std::move(file)) {}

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
    ssize_t got = 0;
    IOStatus status = owner_.attempt({path_, offset, size},
                                     [&] { return got = read_fully(file_.get(), buffer, size, offset); });
    if (status.ok()) *result = {buffer, static_cast<size_t>(got)};
    return status;
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(file_.get(), 0, 0, pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

 private:
  TableReads& owner_;
  std::string path_;
  Descriptor file_;
};

IOStatus TableReads::attempt(const Range& range, const std::function<int64_t()>& call) {
  while (call() < 0) {
    const int error = errno;
    if (error == ENOENT) return IOStatus::PathNotFound(range.path, std::strerror(error));
    if (const std::lock_guard lock(mutex_); !failed_) failed_ = range;
    if (!in_background || !may_wait_)
      return last_failure = IOStatus::IOError(range.path, std::strerror(error));
    std::this_thread::sleep_for(200ms);
  }
  return IOStatus::OK();
}

rocksdb::Status TableReads::blaming_reads(const std::function<rocksdb::Status()>& work) {
  last_failure = IOStatus::OK();
  rocksdb::Status status = work();
  if (status.ok() || last_failure.ok()) return status;
  return last_failure;
}

bool TableReads::has_failure() const {
  const std::lock_guard lock(mutex_);
  return failed_.has_value();
}

Result<void> TableReads::reread() {
  std::unique_lock lock(mutex_);
  if (!failed_) return {};
  const Range range = *failed_;
  lock.unlock();
  std::string buffer(range.size, '\0');
  const Descriptor file(open(range.path.c_str(), O_RDONLY | O_CLOEXEC));
  // The table may have been compacted away since.
  if (file ? read_fully(file.get(), buffer.data(), range.size, range.offset) < 0 : errno != ENOENT) {
    const int error = errno;
    return system_error("cannot read " + range.path, error);
  }
  lock.lock();
  failed_.reset();
  return {};
}

IOStatus TableReads::NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                         std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                         rocksdb::IODebugContext* /*context*/) {
  int file = -1;
  IOStatus status = attempt({path}, [&] { return file = open(path.c_str(), O_RDONLY | O_CLOEXEC); });
  if (status.ok()) *result = std::make_unique<Table>(*this, path, Descriptor(file));
  return status;
}

IOStatus TableReads::GetFileSize(const std::string& path, const rocksdb::IOOptions& /*options*/,
                                 uint64_t* size, rocksdb::IODebugContext* /*context*/) {
  struct stat file = {};
  IOStatus status = attempt({path}, [&] { return stat(path.c_str(), &file); });
  *size = file.st_size;
  return status;
}

// These are called on the thread that does the job, which is one of RocksDB's own.
void TableReads::OnFlushBegin(rocksdb::DB* /*db*/, const rocksdb::FlushJobInfo& /*job*/) {
  in_background = true;
}

void TableReads::OnCompactionBegin(rocksdb::DB* /*db*/, const rocksdb::CompactionJobInfo& /*job*/) {
  in_background = true;
}

bool without_waiting_for_disk(const std::function<void()>& read) {
  waiting = Waiting::forbidden;
  read();
  return std::exchange(waiting, Waiting::allowed) == Waiting::forbidden;
}

}  // namespace wick
