// `read` and `pread`, answered from the stores that the job has been offered: see offer_layout.h. Each gives
// the count, or nothing if the call must go to Linux, and leaves `errno` as it was.
//
// Nothing that is remembered about a descriptor decides an answer, since a program can replace one unseen.
#pragma once

#include <utility>

#include "preload/answers.h"
#include "preload/offer_layout.h"

namespace wick::preload {

class OfferedReads {
 public:
  // Linux gives a run of reads below this size sooner, since it then reads ahead.
  static constexpr size_t kShortestInARun = 16 << 10;

  // Only such descriptors are looked at, so a read of anything else makes no further system call.
  int note_open(int descriptor, bool only_reads) {
    if (descriptor >= 0 && descriptor < kMostDescriptors)
      hopes_[descriptor] = only_reads ? Hope::some : Hope::none;
    return descriptor;
  }
  bool is_hopeful(int descriptor) const { return hope_for(descriptor) != Hope::none; }
  // For a hopeful one. A stream that reads a little at a time is left to Linux until it has been moved.
  void note_seek(int descriptor) { hopes_[descriptor] = Hope::has_sought; }
  bool has_sought(int descriptor) const { return hope_for(descriptor) == Hope::has_sought; }

  Answer<ssize_t> pread(int descriptor, void* out, size_t size, off_t offset) {
    if (!is_worth_trying(descriptor, size) || offset < 0) return {};
    const int saved = errno;
    const bool has_copied = copy(descriptor, out, size, [&] { return offset; });
    errno = saved;
    return has_copied ? Answer<ssize_t>(size) : std::nullopt;
  }

  Answer<ssize_t> read(int descriptor, void* out, size_t size) {
    if (!is_worth_trying(descriptor, size)) return {};
    const int saved = errno;
    long offset = -1;
    const bool has_copied = copy(descriptor, out, size, [&] { return offset = move_by(descriptor, 0); });
    const long end = has_copied ? move_by(descriptor, static_cast<long>(size)) : -1;
    errno = saved;
    if (end < 0) return {};
    if (std::cmp_equal(end - offset, size)) return size;
    // Another reader has moved the offset meanwhile, so this one's bytes are those that it has stepped over.
    const long count = syscall(SYS_pread64, descriptor, out, size, end - size);
    const int error = errno;
    if (std::cmp_not_equal(count, size)) move_by(descriptor, std::max(count, 0L) - static_cast<long>(size));
    errno = error;
    return count;
  }

  // Linux would take 32 pages for each scattered tile, only for the mount to decline them.
  void* note_mapping(void* address, size_t size, int protection, int flags, int descriptor) const {
    if (address == MAP_FAILED || size < kSmallestAdvisedMapping || protection != PROT_READ ||
        (flags != MAP_SHARED && flags != MAP_PRIVATE) || !is_hopeful(descriptor))
      return address;
    const int saved = errno;
    if (struct statx file; identify(descriptor, "", file) && job_view.is_on_mount(file) &&
                           syscall(SYS_ioctl, descriptor, kTellOfMapping, 0) == 0)
      syscall(SYS_madvise, address, size, MADV_RANDOM);
    errno = saved;
    return address;
  }

 private:
  enum class Hope : uint8_t { none, some, has_sought };

  static constexpr int kMostDescriptors = 1 << 14;
  // Linux gives a shorter read from its own pages in less time than the checks here take.
  static constexpr size_t kShortestRead = 2048;
  static constexpr uint64_t kShortReadsInARun = 16;
  // A smaller file is soon fetched whole.
  static constexpr size_t kSmallestAdvisedMapping = 2 << 20;
  // A stream is fetched ahead only as the mount hears of its progress.
  static constexpr uint64_t kMostBytesUntold = 1 << 20;

  struct Calls {
    static int open(uint64_t inode) {
      std::array<char, 24> digits{};
      char* name = &digits.back();
      for (; inode != 0; inode /= 10) *--name = static_cast<char>('0' + inode % 10);
      return open_named(name);
    }
    static bool read(int store, void* out, size_t size, uint64_t offset) {
      return std::cmp_equal(syscall(SYS_pread64, store, out, size, offset), size);
    }
    static void close(int store) { syscall(SYS_close, store); }
    static int64_t now() {
      timespec time;
      return read_boot_time(time) ? time.tv_sec * 1'000'000'000 + time.tv_nsec : INT64_MAX;
    }
  };

  static int open_named(const char* name) {
    std::array<char, 64> path{};
    const size_t length = std::strlen(kOffersPath);
    std::memcpy(path.data(), kOffersPath, length);
    path[length] = '/';
    std::memcpy(&path[length + 1], name, std::strlen(name));
    return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.data(), O_RDONLY | O_CLOEXEC));
  }

  static long move_by(int descriptor, long step) { return syscall(SYS_lseek, descriptor, step, SEEK_CUR); }

  // Two versions of a file may have one `st_ino`, but a handle of FUSE begins with the inode's own id.
  static uint64_t inode_of(int descriptor) {
    struct {
      uint32_t size = sizeof words;
      int type = 0;
      std::array<uint32_t, 3> words{};
    } handle;
    int mount = 0;
    if (syscall(SYS_name_to_handle_at, descriptor, "", &handle, &mount, AT_EMPTY_PATH) != 0) return 0;
    return uint64_t{handle.words[0]} << 32 | handle.words[1];
  }

  bool is_worth_trying(int descriptor, size_t size) const {
    return size >= kShortestRead && size <= kLongestOfferedRead && is_hopeful(descriptor);
  }

  Hope hope_for(int descriptor) const {
    return descriptor >= 0 && descriptor < kMostDescriptors ? hopes_[descriptor].load() : Hope::none;
  }

  bool give_up(int descriptor) {
    hopes_[descriptor] = Hope::none;
    return false;
  }

  bool is_in_run_of_short_reads(int descriptor, uint64_t offset, size_t size) {
    auto& [end, count] = runs_[descriptor % runs_.size()];
    const bool goes_on = end.exchange(offset + size) == offset;
    count = goes_on && size < kShortestInARun ? count + 1 : 0;
    return count >= kShortReadsInARun;
  }

  bool copy(int descriptor, void* out, size_t size, auto find_offset) {
    const long offset = find_offset();
    if (offset >= 0 && is_in_run_of_short_reads(descriptor, offset, size)) return false;
    struct statx file;
    if (offset < 0 || !identify(descriptor, "", file, STATX_TYPE | STATX_SIZE) || !S_ISREG(file.stx_mode) ||
        file.stx_size <= kLargestUnoffered || !job_view.is_on_mount(file) ||
        (syscall(SYS_fcntl, descriptor, F_GETFL) & (O_ACCMODE | O_PATH | O_DIRECT)) != O_RDONLY)
      return give_up(descriptor);
    const FileRead read{inode_of(descriptor), static_cast<uint64_t>(offset), size};
    if (read.inode == 0) return give_up(descriptor);
    // Only the mount knows whether the file has grown.
    if (read.offset > file.stx_size || size > file.stx_size - read.offset) return false;
    Calls calls;
    if (const OfferTable* table = table_; table && copy_offered(*table, read, file.stx_size, out, calls)) {
      note_hit(descriptor, read);
      return true;
    }
    if (!tell(descriptor, read)) return errno == ENOTTY && give_up(descriptor);
    const OfferTable* table = map_table();
    return table ? copy_offered(*table, read, file.stx_size, out, calls) : give_up(descriptor);
  }

  const OfferTable* map_table() {
    if (table_ != nullptr) return table_;
    const int file = open_named(kOfferTableName);
    if (file < 0) return nullptr;
    const long address = syscall(SYS_mmap, nullptr, sizeof(OfferTable), PROT_READ, MAP_SHARED, file, 0L);
    syscall(SYS_close, file);
    if (address == -1) return nullptr;
    const auto* mapped = reinterpret_cast<const OfferTable*>(address);  // NOLINT(performance-no-int-to-ptr)
    if (const OfferTable* none = nullptr; !table_.compare_exchange_strong(none, mapped))
      syscall(SYS_munmap, address, sizeof(OfferTable));
    return table_;
  }

  // Threads that race here may lose or garble a hit, which costs only a guess.
  void note_hit(int descriptor, const FileRead& read) {
    const uint64_t count = ++hit_count_;
    auto& hit = hits_[(count - 1) % hits_.size()];
    hit[0] = read.inode;
    hit[1] = read.offset;
    hit[2] = read.size;
    const uint64_t bytes = bytes_untold_ += read.size;
    if (count >= hits_.size() || bytes >= kMostBytesUntold) tell(descriptor, {});
  }

  bool tell(int descriptor, const FileRead& wanted) {
    ReadNews news{wanted, std::min<uint64_t>(hit_count_.exchange(0), hits_.size())};
    bytes_untold_ = 0;
    for (size_t index = 0; index < news.hit_count; ++index)
      news.hits[index] = {hits_[index][0], hits_[index][1], hits_[index][2]};
    return syscall(SYS_ioctl, descriptor, kTellOfReads, &news) == 0;
  }

  std::array<std::atomic<Hope>, kMostDescriptors> hopes_ = {};
  std::atomic<const OfferTable*> table_ = nullptr;
  std::array<std::array<std::atomic<uint64_t>, 3>, ReadNews::kMostHits> hits_ = {};
  std::array<std::array<std::atomic<uint64_t>, 2>, 16> runs_ = {};  // The end of each, and its reads.
  std::atomic<uint64_t> hit_count_ = 0;
  std::atomic<uint64_t> bytes_untold_ = 0;
};

inline constinit OfferedReads offered_reads;

}  // namespace wick::preload
