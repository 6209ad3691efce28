#include "platform/linux/disk_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <climits>

#include "platform/linux/offloaded.h"
#include "platform/spare_time.h"

namespace wick {
namespace {

// Copying this much costs the loop about as much as a trip off it does.
constexpr size_t kLargestReadOnLoop = 64 << 10;
constexpr size_t kLargestReadInSpareTime = 256 << 10;
// Linux may ignore the rest of any longer advice.
constexpr size_t kLongestAdvice = 256 << 10;
// Linux caches a file in pieces of up to this size, and drops only whole ones.
constexpr uint64_t kLargestFolio = 2 << 20;
// A direct read is of whole blocks, into memory that is aligned alike.
constexpr size_t kBlock = 4096;

using FileId = std::tuple<uint32_t, uint32_t, uint64_t>;

// It asks for no times, since Linux would then record finer ones at each write.
Result<FileId> identify(int at, const std::string& name) {
  struct statx found{};
  if (statx(at, name.c_str(), AT_EMPTY_PATH, STATX_INO, &found) != 0)
    return system_error("cannot find " + name);
  return FileId(found.stx_dev_major, found.stx_dev_minor, found.stx_ino);
}

// Tells what Linux has cached of a file. Trying a read with `RWF_NOWAIT` would not do, since that starts the
// disk.
class CachedPages final : public FilePages {
 public:
  CachedPages(std::shared_ptr<const Descriptor> file, uint64_t size)
      : file_(std::move(file)),
        mapped_(std::bit_ceil(size)),
        map_(mmap(nullptr, mapped_, PROT_NONE, MAP_SHARED, file_->get(), 0)) {}
  CachedPages(const CachedPages&) = delete;
  CachedPages& operator=(const CachedPages&) = delete;
  ~CachedPages() override {
    if (map_ != MAP_FAILED) munmap(map_, mapped_);
  }

  uint64_t reach() const { return mapped_; }

  bool has(uint64_t offset, size_t size) const {
    static const auto kPage = static_cast<size_t>(sysconf(_SC_PAGESIZE));
    const uint64_t first = offset / kPage * kPage;
    boost::container::small_vector<uint8_t, 80> pages((offset + size - first + kPage - 1) / kPage);
    return map_ != MAP_FAILED && offset + size <= mapped_ &&
           mincore(static_cast<char*>(map_) + first, offset + size - first, pages.data()) == 0 &&
           std::ranges::all_of(pages, [](uint8_t page) { return (page & 1) != 0; });
  }

  std::optional<Bytes> read(uint64_t offset, size_t size) const override {
    if (size == 0) return Bytes();
    if (!has(offset, size)) return std::nullopt;
    const std::shared_ptr<char[]> buffer = std::make_shared_for_overwrite<char[]>(size);
    const iovec whole{buffer.get(), size};
    if (preadv2(file_->get(), &whole, 1, offset, RWF_NOWAIT) != ssize_t(size)) return std::nullopt;
    return Bytes(buffer, {buffer.get(), size});
  }

 private:
  std::shared_ptr<const Descriptor> file_;
  size_t mapped_;
  void* map_;
};

class LinuxFile final : public DiskFile {
 public:
  LinuxFile(Loop& loop, Descriptor file, std::string name, uint64_t size, std::shared_ptr<DiskQueue> queue)
      : loop_(loop),
        file_(std::make_shared<Descriptor>(std::move(file))),
        name_(std::move(name)),
        size_(size),
        queue_(std::move(queue)) {}

  uint64_t size() const override { return size_; }

  Result<Bytes> read(uint64_t offset, size_t size, DiskPriority priority) override {
    size = std::min(size, size_ - std::min(offset, size_));
    if (size == 0) return Bytes();
    DiskQueue::Turn turn;
    if (priority != DiskPriority::log && !cached_pages()->has(offset, size)) {
      if (priority == DiskPriority::scrub) return read_device(offset, size, priority);
      turn = WICK_TRY(queue_->enter(priority, size));
    }
    const std::shared_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(size);
    const iovec whole{buffer.get(), size};
    bool cached = false;
    const auto read_cached = [&] {
      cached = preadv2(file_->get(), &whole, 1, offset, RWF_NOWAIT) == ssize_t(size);
    };
    thread_local SpareTime spare_time;
    if (size <= kLargestReadOnLoop) {
      read_cached();
    } else if (size <= kLargestReadInSpareTime) {
      spare_time.try_to(loop_, read_cached);
    }
    if (!cached) size = WICK_TRY(offloaded(loop_, [&] { return read_fully(offset, {buffer.get(), size}); }));
    return Bytes(buffer, {buffer.get(), size});
  }

  Result<Bytes> read_device(uint64_t offset, size_t size, DiskPriority priority) override {
    size = std::min(size, size_ - std::min(offset, size_));
    if (size == 0) return Bytes();
    const DiskQueue::Turn turn = WICK_TRY(queue_->enter(priority, size));
    const size_t before = offset % kBlock;
    const size_t blocks = (before + size + kBlock - 1) / kBlock * kBlock;
    const std::shared_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(blocks + kBlock);
    char* const start = buffer.get() + kBlock - reinterpret_cast<uintptr_t>(buffer.get()) % kBlock;
    const size_t count =
        WICK_TRY(offloaded(loop_, [&] { return read_directly(offset - before, {start, blocks}); }));
    return Bytes(buffer, {start + before, std::min(size, count - std::min(count, before))});
  }

  std::weak_ptr<const FilePages> pages() override { return cached_pages(); }

  Result<void> write(uint64_t offset, std::span<const Bytes> pieces, bool sync,
                     DiskPriority priority) override {
    const size_t longest = priority == DiskPriority::log ? SIZE_MAX : DiskQueue::kLongestRequest;
    do {
      std::vector<iovec> vectors;
      size_t bytes = 0;
      // A short tail is not worth a sync of its own.
      for (; !pieces.empty() && (bytes < longest || pieces.size() == 1); pieces = pieces.subspan(1)) {
        if (!pieces[0].empty()) vectors.push_back({const_cast<char*>(pieces[0].data()), pieces[0].size()});
        bytes += pieces[0].size();
      }
      const DiskQueue::Turn turn = WICK_TRY(queue_->enter(priority, bytes));
      if (bytes > 0) size_ = std::max(size_, offset + bytes);
      WICK_TRY(change([&]() -> Result<void> {
        WICK_TRY(write_fully(offset, vectors));
        return sync ? sync_now() : Result<void>();
      }));
      offset += bytes;
    } while (!pieces.empty());
    return {};
  }

  Result<void> sync() override {
    const DiskQueue::Turn turn = WICK_TRY(queue_->enter(DiskPriority::log, 0));
    return offloaded(loop_, [this] { return sync_now(); });
  }

  Result<void> truncate(uint64_t size) override {
    size_ = size;
    return change([&]() -> Result<void> {
      if (ftruncate(file_->get(), size) != 0) return failure("truncate");
      return {};
    });
  }

  void uncache(uint64_t offset, uint64_t size) override {
    loop_.offload([&] { uncache_now(offset, size); });
  }

  Result<bool> has_its_name() override {
    return offloaded(loop_, [this] { return has_its_name_now(); });
  }

 private:
  const std::shared_ptr<CachedPages>& cached_pages() {
    if (!pages_ || pages_->reach() < size_) pages_ = std::make_shared<CachedPages>(file_, size_);
    return pages_;
  }

  std::unexpected<Error> failure(const char* verb, int number = errno) const {
    return system_error(std::string("cannot ") + verb + " " + name_, number);
  }

  template <typename Work>
  Result<void> change(Work work) {
    Result<void> result = offloaded(loop_, std::move(work));
    if (const off_t size = result ? -1 : lseek(file_->get(), 0, SEEK_END); size >= 0) size_ = size;
    return result;
  }

  Result<size_t> read_fully(uint64_t offset, std::span<char> out) const {
    // Linux would give the disk a long read piece by piece, with other readers' seeks in between.
    for (size_t at = 0; out.size() > kLongestAdvice && at < out.size(); at += kLongestAdvice)
      posix_fadvise(file_->get(), offset + at, std::min(kLongestAdvice, out.size() - at),
                    POSIX_FADV_WILLNEED);
    size_t done = 0;
    while (done < out.size()) {
      const ssize_t count = pread(file_->get(), out.data() + done, out.size() - done, offset + done);
      if (count < 0) return failure("read");
      if (count == 0) break;
      done += count;
    }
    return done;
  }

  void uncache_now(uint64_t offset, uint64_t size) const {
    const uint64_t first = offset / kLargestFolio * kLargestFolio;
    const uint64_t end = (offset + size) / kLargestFolio * kLargestFolio + kLargestFolio;
    posix_fadvise(file_->get(), first, end - first, POSIX_FADV_DONTNEED);
  }

  // A direct read may fail for reasons that say nothing of the device, such as a file system that has no such
  // reads. So an ordinary read of dropped pages has the last word.
  Result<size_t> read_directly(uint64_t offset, std::span<char> out) const {
    const std::string same_file = "/proc/self/fd/" + std::to_string(file_->get());
    const Descriptor direct(open(same_file.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
    const ssize_t count = direct ? pread(direct.get(), out.data(), out.size(), offset) : -1;
    if (count >= 0 && (count == std::ssize(out) || lseek(direct.get(), 0, SEEK_END) == off_t(offset + count)))
      return count;
    uncache_now(offset, out.size());
    return read_fully(offset, out);
  }

  Result<void> write_fully(uint64_t offset, std::span<iovec> left) const {
    while (!left.empty()) {
      const ssize_t count =
          pwritev(file_->get(), left.data(), std::min<size_t>(left.size(), IOV_MAX), offset);
      if (count < 0) return failure("write");
      offset += count;
      size_t done = count;
      for (; !left.empty() && done >= left[0].iov_len; left = left.subspan(1)) done -= left[0].iov_len;
      if (done > 0) left[0] = {static_cast<char*>(left[0].iov_base) + done, left[0].iov_len - done};
    }
    return {};
  }

  Result<bool> has_its_name_now() const {
    const Result<FileId> named = identify(AT_FDCWD, name_);
    if (!named) return named.error().code == Code::not_found ? Result<bool>(false) : fail(named.error());
    return *named == WICK_TRY(identify(file_->get(), ""));
  }

  Result<void> sync_now() const {
    if (fdatasync(file_->get()) != 0) {
      const int error = errno;
      // The file system takes these pages for written, so neither a read nor the next write may find them.
      posix_fadvise(file_->get(), 0, 0, POSIX_FADV_DONTNEED);
      return failure("sync", error);
    }
    if (!WICK_TRY(has_its_name_now())) return fail(Code::io, name_ + " was removed or replaced while in use");
    return {};
  }

  Loop& loop_;
  std::shared_ptr<const Descriptor> file_;
  std::string name_;
  uint64_t size_;
  std::shared_ptr<DiskQueue> queue_;
  std::shared_ptr<CachedPages> pages_;
};

}  // namespace

Result<std::unique_ptr<DiskFile>> make_disk_file(Loop& loop, Descriptor file, std::string name,
                                                 std::shared_ptr<DiskQueue> queue) {
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0) return system_error("cannot measure " + name);
  return std::make_unique<LinuxFile>(loop, std::move(file), std::move(name), size, std::move(queue));
}

}  // namespace wick
