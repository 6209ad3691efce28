#include "platform/linux/store_writes.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <thread>

#include "platform/linux/descriptor.h"
#include "wick/time.h"

namespace wick {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class StoreWrites::File final : public rocksdb::FSWritableFile {
 public:
  File(StoreWrites& owner, std::string path, Descriptor file)
      : owner_(owner), path_(std::move(path)), file_(std::move(file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& /*options*/,
                  IODebugContext* /*context*/) override {
    const bool of_compaction = GetIOPriority() == rocksdb::Env::IO_LOW;
    for (std::string_view rest = data.ToStringView(); !rest.empty();) {
      ssize_t written = 0;
      const auto write_some = [&] { return written = ::write(file_.get(), rest.data(), rest.size()); };
      if (IOStatus status = owner_.attempt(path_, !of_compaction, write_some); !status.ok()) return status;
      rest.remove_prefix(written);
      size_ += written;
    }
    return IOStatus::OK();
  }

  // A sync is never tried again, since Linux may have dropped the pages that it could not write.
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return owner_.attempt(path_, false, [&] { return fdatasync(file_.get()); });
  }

  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& /*options*/,
                     IODebugContext* /*context*/) override {
    sync_file_range(file_.get(), static_cast<off_t>(offset), static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE);
    return IOStatus::OK();
  }

  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    return IOStatus::OK();
  }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*context*/) override {
    file_ = {};
    return IOStatus::OK();
  }
  uint64_t GetFileSize(const IOOptions& /*options*/, IODebugContext* /*context*/) override { return size_; }

 private:
  StoreWrites& owner_;
  std::string path_;
  Descriptor file_;
  uint64_t size_ = 0;
};

IOStatus StoreWrites::attempt(const std::string& path, bool may_wait, const std::function<int64_t()>& call) {
  while (call() < 0) {
    const int error = errno;
    if (error == EINTR) continue;
    if (error != ENOSPC && error != EDQUOT) return IOStatus::IOError(path, std::strerror(error));
    disk_->note_full();
    if (!may_wait || !running_) return IOStatus::NoSpace(path, std::strerror(error));
    std::this_thread::sleep_for(50ms);
  }
  return IOStatus::OK();
}

IOStatus StoreWrites::NewWritableFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                                      std::unique_ptr<rocksdb::FSWritableFile>* result,
                                      IODebugContext* /*context*/) {
  int file = -1;
  IOStatus status = attempt(
      path, true, [&] { return file = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600); });
  if (status.ok()) *result = std::make_unique<File>(*this, path, Descriptor(file));
  return status;
}

IOStatus StoreWrites::RenameFile(const std::string& from, const std::string& to, const IOOptions& /*options*/,
                                 IODebugContext* /*context*/) {
  return attempt(to, true, [&] { return std::rename(from.c_str(), to.c_str()); });
}

void StoreWrites::OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) {
  if (!running_ || !error->IsIOError() || error->IsPathNotFound()) return;
  if (error->IsNoSpace() && reason == rocksdb::BackgroundErrorReason::kCompaction) {
    *error = rocksdb::Status::OK();
    return;
  }
  spdlog::critical("stopping, because the disk failed; check it, and start this server again: {}",
                   error->ToString());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace wick
