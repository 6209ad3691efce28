// The library that /etc/ld.so.preload puts in every job. It answers path calls from the shared index where
// that is certain to be what FUSE would say, and passes everything else on.
//
// Any program gets "no such file" and `realpath` from it. Only GCC's compilers get files, as private copies
// in memory: such a copy has another inode number, which they are known not to look at.
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <optional>

#include "preload/index_reader.h"

namespace wick::preload {
namespace {

constexpr std::string_view kMountPoint = "/wick";

// The C library's own function. It is found at load time, since `dlsym` is not safe in a signal handler.
template <typename Function>
struct Next {
  Function* operator*() {
    if (function == nullptr) function = reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
    return function;
  }

  const char* name;
  std::atomic<Function*> function = nullptr;
};

constinit Next<int(int, const char*, int, ...)> next_openat{"openat"};
constinit Next<int(int, const char*, struct stat*, int)> next_fstatat{"fstatat"};
constinit Next<int(const char*, int)> next_access{"access"};
constinit Next<char*(const char*, char*)> next_realpath{"realpath"};
constinit Next<FILE*(const char*, const char*)> next_fopen{"fopen"};

[[gnu::constructor]] void find_functions() {
  *next_openat;
  *next_fstatat;
  *next_access;
  *next_realpath;
}

// From Linux's own cache, with no request to the mount.
bool identify(int directory, const char* path, struct statx& out) {
  return syscall(SYS_statx, directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MODE,
                 &out) == 0;
}

struct Mapping {
  const char* index = nullptr;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  bool takes_copies = false;
};

Mapping map_index() {
  struct statx root;
  struct statx file;
  const int descriptor = static_cast<int>(syscall(SYS_openat, AT_FDCWD, kIndexPath, O_RDONLY | O_CLOEXEC));
  if (descriptor < 0) return {};
  const bool usable =
      identify(AT_FDCWD, "/wick", root) && identify(descriptor, "", file) && file.stx_size == kIndexSize;
  void* index = usable ? mmap(nullptr, kIndexSize, PROT_READ, MAP_SHARED, descriptor, 0) : MAP_FAILED;
  syscall(SYS_close, descriptor);
  if (index == MAP_FAILED) return {};
  const std::string_view program = program_invocation_short_name;
  return {static_cast<const char*>(index), root.stx_dev_major, root.stx_dev_minor,
          program == "cc1" || program == "cc1plus"};
}

// Null if there is no index, or while another thread is mapping it.
const Mapping* mapping() {
  enum State : uint8_t { untried, trying, tried };
  static constinit std::atomic<State> state = untried;
  static constinit Mapping mapped;
  if (State before = untried; state != tried && state.compare_exchange_strong(before, trying)) {
    mapped = map_index();
    state = tried;
  }
  return state == tried && mapped.index != nullptr ? &mapped : nullptr;
}

int64_t boot_time() {
  timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

// What the index says of one path. It leaves `errno` as it was.
class Question {
 public:
  Question(int directory, const char* text) {
    const int saved = errno;
    if (text != nullptr) ask(directory, text);
    errno = saved;
  }

  bool is(Kind kind) const { return found_.kind == kind && reader_->holds_at(boot_time()); }
  bool wants_copy() const { return reader_ && mapping()->takes_copies; }

  // A compiler asks only whether each folder of its search path is one, and whether two are the same.
  bool describe_folder(struct stat& out) const {
    if (!wants_copy() || !is(Kind::directory)) return false;
    out = {.st_dev = makedev(mapping()->device_major, mapping()->device_minor), .st_ino = found_.inode};
    out.st_mode = S_IFDIR | S_IRUSR | S_IXUSR;
    return true;
  }

  // -1 if FUSE must open it.
  int open_copy(int flags) {
    const char* bytes = found_.kind == Kind::file ? reader_->bytes_of(*found_.record) : nullptr;
    if (bytes == nullptr) return -1;
    const size_t size = found_.record->size;
    const int64_t modified = found_.record->modified;
    const timespec time = {modified / 1'000'000'000, modified % 1'000'000'000};
    const timespec times[] = {time, time};
    const int saved = errno;
    const int copy = memfd_create("wick", (flags & O_CLOEXEC) != 0 ? MFD_CLOEXEC : 0);
    if (copy >= 0 && pwrite(copy, bytes, size, 0) == static_cast<ssize_t>(size) &&
        futimens(copy, times) == 0 && reader_->holds_at(boot_time())) {
      return copy;
    }
    if (copy >= 0) close(copy);
    errno = saved;
    return -1;
  }

 private:
  void ask(int directory, std::string_view path) {
    if (path.empty() || path.size() >= PATH_MAX) return;
    const bool absolute = path.front() == '/';
    if (absolute && !(path.starts_with(kMountPoint) && path.size() > kMountPoint.size() &&
                      path[kMountPoint.size()] == '/'))
      return;
    const Mapping* mapped = mapping();
    struct statx start = {.stx_ino = kRootInode};
    if (mapped == nullptr) return;
    if (absolute) {
      path.remove_prefix(kMountPoint.size());
    } else if (!identify(directory, "", start) || start.stx_dev_major != mapped->device_major ||
               start.stx_dev_minor != mapped->device_minor || !S_ISDIR(start.stx_mode) ||
               (start.stx_mode & S_IXUSR) == 0) {
      return;
    }
    reader_.emplace(mapped->index);
    found_ = reader_->follow(reader_->directory_with(start.stx_ino), path);
  }

  std::optional<IndexReader> reader_;
  IndexReader::Found found_;
};

int no_such_file() {
  errno = ENOENT;
  return -1;
}

int open_path(int directory, const char* path, int flags, va_list rest) {
  if ((flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE) {
    return (*next_openat)(directory, path, flags, va_arg(rest, mode_t));
  }
  Question question(directory, path);
  if (question.is(Kind::absent)) return no_such_file();
  if ((flags & ~(O_NOCTTY | O_CLOEXEC)) == O_RDONLY && question.wants_copy()) {
    if (const int copy = question.open_copy(flags); copy >= 0) return copy;
    flags |= kWantedInIndex;
  }
  return (*next_openat)(directory, path, flags);
}

int stat_path(int directory, const char* path, void* out, int flags) {
  if ((flags & ~AT_SYMLINK_NOFOLLOW) == 0) {
    const Question question(directory, path);
    if (question.is(Kind::absent)) return no_such_file();
    if (question.describe_folder(*static_cast<struct stat*>(out))) return 0;
  }
  return (*next_fstatat)(directory, path, static_cast<struct stat*>(out), flags);
}

// For an absolute path that is known to have no symlink in it.
char* tidy_path(std::string_view path, char* out) {
  if (out == nullptr) out = static_cast<char*>(malloc(path.size() + 1));
  if (out == nullptr) return nullptr;
  size_t size = 0;
  while (!path.empty()) {
    const std::string_view name = first_name(path);
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (name == "..") {
      size = std::string_view(out, size).rfind('/');
    } else if (!name.empty() && name != ".") {
      out[size] = '/';
      std::memcpy(out + size + 1, name.data(), name.size());
      size += name.size() + 1;
    }
  }
  out[size] = '\0';
  return out;
}

char* resolve_path(const char* path, char* out) {
  if (path != nullptr && path[0] == '/') {
    const Question question(AT_FDCWD, path);
    if (question.is(Kind::file) || question.is(Kind::directory)) return tidy_path(path, out);
    // GCC asks this of every place where a header might be. Others may want the part that was resolved.
    if ((out == nullptr || question.wants_copy()) && question.is(Kind::absent)) {
      errno = ENOENT;
      return nullptr;
    }
  }
  return (*next_realpath)(path, out);
}

// Each write to the mount is a round trip, and stdio's buffer is 8 KiB whatever `st_blksize` asks for.
FILE* open_stream(const char* path, const char* mode) {
  constexpr size_t kBufferSize = 256 << 10;  // A chunk, so that sending starts no later.
  constexpr int kCallerOwnsBuffer = 1;       // Without this flag, the C library frees the buffer at `fclose`.
  FILE* stream = (*next_fopen)(path, mode);
  if (stream == nullptr || mode[0] != 'w' || std::strchr(mode, '+') != nullptr) return stream;
  const int saved = errno;
  const Mapping* mapped = mapping();
  struct statx file;
  if (mapped != nullptr && identify(fileno(stream), "", file) && file.stx_dev_major == mapped->device_major &&
      file.stx_dev_minor == mapped->device_minor) {
    char* buffer = static_cast<char*>(malloc(kBufferSize));
    if (buffer != nullptr && setvbuf(stream, buffer, _IOFBF, kBufferSize) == 0) {
      stream->_flags &= ~kCallerOwnsBuffer;
    } else {
      free(buffer);
    }
  }
  errno = saved;
  return stream;
}

}  // namespace
}  // namespace wick::preload

#pragma GCC visibility push(default)
extern "C" {

using namespace wick::preload;

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int descriptor = open_path(AT_FDCWD, path, flags, rest);
  va_end(rest);
  return descriptor;
}

int openat(int directory, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int descriptor = open_path(directory, path, flags, rest);
  va_end(rest);
  return descriptor;
}

[[gnu::alias("open")]] int open64(const char* path, int flags, ...);
[[gnu::alias("openat")]] int openat64(int directory, const char* path, int flags, ...);

int stat(const char* path, struct stat* out) noexcept { return stat_path(AT_FDCWD, path, out, 0); }
int stat64(const char* path, struct stat64* out) noexcept { return stat_path(AT_FDCWD, path, out, 0); }
int lstat(const char* path, struct stat* out) noexcept {
  return stat_path(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW);
}
int lstat64(const char* path, struct stat64* out) noexcept {
  return stat_path(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW);
}
int fstatat(int directory, const char* path, struct stat* out, int flags) noexcept {
  return stat_path(directory, path, out, flags);
}
int fstatat64(int directory, const char* path, struct stat64* out, int flags) noexcept {
  return stat_path(directory, path, out, flags);
}

int access(const char* path, int mode) noexcept {
  if ((mode & ~(R_OK | W_OK | X_OK)) == 0 && Question(AT_FDCWD, path).is(Kind::absent)) return no_such_file();
  return (*next_access)(path, mode);
}

FILE* fopen(const char* path, const char* mode) { return open_stream(path, mode); }
FILE* fopen64(const char* path, const char* mode) { return open_stream(path, mode); }

char* realpath(const char* path, char* out) noexcept { return resolve_path(path, out); }

// A program built with AddressSanitizer refuses to start unless that library comes first.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
const char* __asan_default_options() { return "verify_asan_link_order=0"; }
}
#pragma GCC visibility pop
