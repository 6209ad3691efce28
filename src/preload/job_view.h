// What a process knows of its job: where the name space is mounted, and where the shared index is mapped.
// Like the rest of the library, this uses system calls where another library might wrap the function.
//
// On a workstation there is no /wick, and the list has only the folder that the environment names.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <cstdlib>
#include <optional>

#include "preload/desk_index.h"
#include "preload/index_reader.h"

namespace wick::preload {

// From Linux's own cache, with no request to the mount.
inline bool identify(int directory, const char* path, struct statx& out,
                     unsigned mask = STATX_INO | STATX_MODE) {
  return syscall(SYS_statx, directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, mask, &out) == 0;
}

class JobView {
 public:
  static constexpr const char* kRoot = "/wick";

  // Until this has been called, no path is in the name space.
  void read_mount_list() {
    if (kOnDesk) return read_desk_folder();
    syscall(SYS_readlinkat, AT_FDCWD, kMountListPath, list_.data(), list_.size() - 2);
    std::ranges::replace(list_, '\n', '\0');
    size_t page = 0;
    for (const char digit : std::string_view(list_.data())) page = page * 10 + (digit - '0');
    job_page_ = page < kPagesBeforeHeap ? page : 0;
  }

  // For an absolute path.
  Origin mount_of(std::string_view path) {
    const auto is_under = [&](std::string_view mount) {
      // A workstation's folder may be named by a symlink.
      return path.starts_with(mount) && (path.size() == mount.size() ? !kOnDesk : path[mount.size()] == '/');
    };
    if (job_page_ == 0) return {};
    if (!kOnDesk && is_under(kRoot)) return {kRootInode, kRoot};
    for (const char* line = after(list_.data()); *line != '\0'; line = after(line)) {
      if (is_under(line)) return {directory_inode(AT_FDCWD, line), line};
    }
    return {};
  }

  // 0 unless that is a directory of the name space that may be searched.
  uint64_t directory_inode(int directory, const char* path) {
    struct statx file;
    const bool usable = job_page_ != 0 && identify(directory, path, file) && S_ISDIR(file.stx_mode) &&
                        (file.stx_mode & S_IXUSR) != 0 && is_on_mount(file);
    return usable ? file.stx_ino : 0;
  }

  bool is_on_mount(const struct statx& file) {
    // A program that never uses the mount must not wait for it.
    if (struct statx root; kOnDesk && state_ == State::untried &&
                           !(identify(AT_FDCWD, desk_folder(), root) && is_on_device_of(root, file)))
      return false;
    return prepare() && is_on_device_of(common_, file);
  }

  // False if there is no index, or while another thread is mapping it.
  bool prepare() {
    if (State before = State::untried;
        state_ == before && job_page_ != 0 && state_.compare_exchange_strong(before, State::trying)) {
      state_ = map_index() ? State::mapped : State::failed;
    }
    return state_ == State::mapped;
  }

  // These three need `prepare`. A workstation's folder may be named by a symlink.
  bool has_real_paths() const { return !kOnDesk || is_folder_real_; }
  // The device and the owner are the same for every file.
  const struct statx& common() const { return common_; }
  IndexReader reader(IndexReader::FindMount* find_mount, Trail trail) {
    char* mapping = mapping_;
    const size_t needed = reinterpret_cast<const Header*>(address_in(mapping))->size;
    if (needed > size_in(mapping)) {
      // This maps the file again and leaves the old mapping, which other threads may be reading.
      const size_t size = std::bit_ceil(needed);
      const long larger = syscall(SYS_mremap, address_in(mapping), size_t{0}, size, MREMAP_MAYMOVE);
      if (larger != -1) mapping_ = mapping = tagged(larger, size);
    }
    return {address_in(mapping), size_in(mapping), job_page_, find_mount, trail};
  }

 private:
  enum class State : uint8_t { untried, trying, mapped, failed };

  static constexpr size_t kFirstMapping = 2 * kHeapStart;

  static const char* after(const char* line) { return line + std::strlen(line) + 1; }

  static bool is_on_device_of(const struct statx& one, const struct statx& other) {
    return one.stx_dev_major == other.stx_dev_major && one.stx_dev_minor == other.stx_dev_minor;
  }

  const char* desk_folder() const { return after(list_.data()); }

  void read_desk_folder() {
    const char* variable = std::getenv(kFolderVariable);
    std::string_view folder = variable == nullptr ? "" : variable;
    while (folder.ends_with('/')) folder.remove_suffix(1);
    if (!folder.starts_with('/') || folder.size() >= kMountListSize) return;
    std::ranges::copy(folder, &list_[1]);
    job_page_ = 1;  // Until the mount has said which.
  }

  int open_index() {
    if (!identify(AT_FDCWD, kOnDesk ? desk_folder() : kRoot, common_)) return -1;
    if (size_t page = 0; kOnDesk) {
      const int descriptor = open_desk_index(desk_folder(), common_, page);
      job_page_ = page;
      is_folder_real_ = descriptor >= 0 && is_real_path(desk_folder());
      return descriptor;
    }
    // Linux may not have asked the mount for the root's owner yet.
    common_.stx_uid = syscall(SYS_getuid);
    common_.stx_gid = syscall(SYS_getgid);
    return static_cast<int>(syscall(SYS_openat, AT_FDCWD, kIndexPath, O_RDONLY | O_CLOEXEC));
  }

  // A mapping's address and size must change together, so the size's logarithm is in the address's low bits.
  static char* tagged(long address, size_t size) {
    return reinterpret_cast<char*>(address) + std::countr_zero(size);  // NOLINT(performance-no-int-to-ptr)
  }
  static size_t tag_of(const char* mapping) { return reinterpret_cast<uintptr_t>(mapping) % kPageSize; }
  static char* address_in(char* mapping) { return mapping - tag_of(mapping); }
  static size_t size_in(const char* mapping) { return size_t{1} << tag_of(mapping); }

  bool map_index() {
    const int descriptor = open_index();
    if (descriptor < 0) return false;
    const long address = syscall(SYS_mmap, nullptr, kFirstMapping, PROT_READ, MAP_SHARED, descriptor, 0L);
    syscall(SYS_close, descriptor);
    if (address == -1) return false;
    mapping_ = tagged(address, kFirstMapping);
    return true;
  }

  std::array<char, kMountListSize + 2> list_ = {};
  std::atomic<size_t> job_page_ = 0;
  std::atomic<State> state_ = State::untried;
  std::atomic<char*> mapping_ = nullptr;
  struct statx common_ = {};
  bool is_folder_real_ = false;
};

inline constinit JobView job_view;

}  // namespace wick::preload
