// The library that /etc/ld.so.preload puts in every job. It answers path calls from the shared index where
// that is certain to be what FUSE would say, and passes everything else on. It also shows the job the memory
// that it has reserved. Built with WICK_ON_DESK, it is for a workstation's programs, and has only the path
// calls.
//
// A program may bring a C library of its own, as old as glibc 2.17. So this one asks for no symbol version,
// and calls nothing newer than that.
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <cstdarg>
#include <cstdio>

#include "preload/answers.h"
#include "preload/next_symbol.h"
#include "preload/object_order.h"
#include "protocol/saving.h"

namespace wick::preload {
namespace {

// The function that the program would have called. Each spelling has its own, as another library may wrap it.
template <typename Function>
struct Next {
  Function* operator*() {
    if (function == nullptr) function = reinterpret_cast<Function*>(next_symbol(name));
    return function;
  }

  const char* name;
  std::atomic<Function*> function = nullptr;
};

[[gnu::constructor]] void start() {
  const int saved = errno;
  job_view.read_mount_list();
  errno = saved;
}

// Before 2.33 glibc has only the `__xstat` family, and since then that family has no default version. A
// program can call either, so a missing one is replaced by the system call.
int stat_path(int directory, const char* path, void* out, int flags, auto& next, auto... arguments) {
  if (const auto answer = answer_stat(directory, path, out, flags)) return *answer;
  if (*next == nullptr) return static_cast<int>(syscall(SYS_newfstatat, directory, path, out, flags));
  return (*next)(arguments...);
}

// A library that comes before this one may have a `telldir` for a `DIR` of its own.
bool has_ended(DIR* listing) {
  static constinit Next<long(DIR*)> tell{"telldir"};
  return !kOnDesk && (*tell)(listing) == kEndOfListing;
}

// The buffer is one chunk, so it does not delay the sending of the first chunk.
constexpr ptrdiff_t kLargeBuffer = 256 << 10;
constexpr int kCallerOwnsBuffer = 1;  // Without this flag, the C library frees the buffer when it is done.

void give_buffer(FILE* stream, size_t size) {
  char* buffer = static_cast<char*>(malloc(size));
  if (buffer != nullptr && setvbuf(stream, buffer, _IOFBF, size) == 0) {
    stream->_flags &= ~kCallerOwnsBuffer;
  } else {
    free(buffer);
  }
}

// Each write to the mount is a round trip, and stdio's buffer is 8 KiB whatever `st_blksize` asks for.
FILE* with_large_buffer(FILE* stream, const char* mode) {
  if (kOnDesk || stream == nullptr || mode[0] != 'w') return stream;
  const int saved = errno;
  if (struct statx file; identify(fileno(stream), "", file) && job_view.is_on_mount(file))
    give_buffer(stream, kLargeBuffer);
  errno = saved;
  return stream;
}

#ifndef WICK_ON_DESK
// Nothing if the descriptor is bad.
std::optional<bool> is_in_name_space(int descriptor, struct statx& file) {
  struct statx root;
  if (!identify(descriptor, "", file) || !identify(AT_FDCWD, JobView::kRoot, root)) return {};
  return file.stx_dev_major == root.stx_dev_major && file.stx_dev_minor == root.stx_dev_minor;
}

// A stream that can be read fills its buffer at each seek, and a linker makes hundreds.
int after_seek(FILE* stream, int result) {
  constexpr int kCannotBeRead = 4;
  constexpr int kBufferedByLines = 0x200;
  constexpr int kIsFile = 0x2000;  // A memory stream's buffer is its data, and may have any size.
  if (result != 0) return result;
  const int saved = errno;
  flockfile(stream);
  if ((stream->_flags & (kCallerOwnsBuffer | kCannotBeRead | kBufferedByLines | kIsFile)) == kIsFile &&
      stream->_mode <= 0 && stream->_IO_buf_end - stream->_IO_buf_base == kLargeBuffer)
    give_buffer(stream, BUFSIZ);
  funlockfile(stream);
  errno = saved;
  return 0;
}

// 0 if there is no such limit.
uint64_t reserved_memory() {
  const int saved = errno;
  std::array<char, 24> digits{};
  syscall(SYS_readlinkat, AT_FDCWD, kReservedMemoryPath, digits.data(), digits.size() - 1);
  errno = saved;
  uint64_t bytes = 0;
  for (const char digit : std::string_view(digits.data())) bytes = bytes * 10 + (digit - '0');
  return bytes;
}

long pages_or(long machines) {
  const uint64_t bytes = reserved_memory();
  return bytes == 0 ? machines : static_cast<long>(bytes / getpagesize());
}

// A job has no other user to give a file to, and Linux says so. But root's `tar` and `cp -a` count that as a
// failure, since it does not happen to root elsewhere.
int after_changing_owner(int result) {
  return result != 0 && errno == EINVAL && syscall(SYS_getuid) == 0 ? 0 : result;
}

int save_everything(int descriptor) {
  return static_cast<int>(syscall(SYS_ioctl, descriptor, kSaveEverything, 0));
}
#endif

}  // namespace
}  // namespace wick::preload

// Declares `next` for the function that this is in.
#define WICK_NEXT(function) \
  static constinit Next<decltype(function)> next { #function }

// The body of a function that gives the index's answer, or else passes its arguments on.
#define WICK_ANSWER(answer, function, ...)                   \
  static constinit Next<decltype(function)> next{#function}; \
  const auto given = answer;                                 \
  return given ? *given : (*next)(__VA_ARGS__)

// Declares `mode`, which follows the flags of an open only if they make a file.
#define WICK_MODE(flags)                                            \
  va_list rest;                                                     \
  va_start(rest, flags);                                            \
  const mode_t mode = takes_mode(flags) ? va_arg(rest, mode_t) : 0; \
  va_end(rest)

// The C library's headers give these functions attributes, which mean nothing in a template's argument.
#pragma GCC diagnostic ignored "-Wignored-attributes"
#pragma GCC visibility push(default)
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming, bugprone-macro-parentheses)
extern "C" {

using namespace wick::preload;

// Each of these has a twin with 64 in its name. A 64-bit machine has one layout of `stat`, whatever the
// version.
#define WICK_INTERPOSE(suffix)                                                                          \
  int open##suffix(const char* path, int flags, ...) {                                                  \
    WICK_MODE(flags);                                                                                   \
    WICK_ANSWER(answer_open(AT_FDCWD, path, flags), open##suffix, path, flags, mode);                   \
  }                                                                                                     \
  int openat##suffix(int directory, const char* path, int flags, ...) {                                 \
    WICK_MODE(flags);                                                                                   \
    WICK_ANSWER(answer_open(directory, path, flags), openat##suffix, directory, path, flags, mode);     \
  }                                                                                                     \
  int __open##suffix##_2(const char* path, int flags) {                                                 \
    WICK_ANSWER(answer_open(AT_FDCWD, path, flags), __open##suffix##_2, path, flags);                   \
  }                                                                                                     \
  int __openat##suffix##_2(int directory, const char* path, int flags) {                                \
    WICK_ANSWER(answer_open(directory, path, flags), __openat##suffix##_2, directory, path, flags);     \
  }                                                                                                     \
  FILE* fopen##suffix(const char* path, const char* mode) {                                             \
    WICK_NEXT(fopen##suffix);                                                                           \
    if (mode[0] == 'r' && answer_open(AT_FDCWD, path, O_RDONLY)) return nullptr;                        \
    return with_large_buffer((*next)(path, mode), mode);                                                \
  }                                                                                                     \
  dirent##suffix* readdir##suffix(DIR* listing) {                                                       \
    WICK_NEXT(readdir##suffix);                                                                         \
    return has_ended(listing) ? nullptr : (*next)(listing);                                             \
  }                                                                                                     \
  int stat##suffix(const char* path, struct stat##suffix* out) noexcept {                               \
    WICK_NEXT(stat##suffix);                                                                            \
    return stat_path(AT_FDCWD, path, out, 0, next, path, out);                                          \
  }                                                                                                     \
  int lstat##suffix(const char* path, struct stat##suffix* out) noexcept {                              \
    WICK_NEXT(lstat##suffix);                                                                           \
    return stat_path(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW, next, path, out);                        \
  }                                                                                                     \
  int fstatat##suffix(int directory, const char* path, struct stat##suffix* out, int flags) noexcept {  \
    WICK_NEXT(fstatat##suffix);                                                                         \
    return stat_path(directory, path, out, flags, next, directory, path, out, flags);                   \
  }                                                                                                     \
  int __xstat##suffix(int version, const char* path, void* out) noexcept {                              \
    WICK_NEXT(__xstat##suffix);                                                                         \
    return stat_path(AT_FDCWD, path, out, 0, next, version, path, out);                                 \
  }                                                                                                     \
  int __lxstat##suffix(int version, const char* path, void* out) noexcept {                             \
    WICK_NEXT(__lxstat##suffix);                                                                        \
    return stat_path(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW, next, version, path, out);               \
  }                                                                                                     \
  int __fxstatat##suffix(int version, int directory, const char* path, void* out, int flags) noexcept { \
    WICK_NEXT(__fxstatat##suffix);                                                                      \
    return stat_path(directory, path, out, flags, next, version, directory, path, out, flags);          \
  }

WICK_INTERPOSE()
WICK_INTERPOSE(64)

// Before 2.28 glibc lacks this, but a program that looks for it at run time finds it here.
int statx(int directory, const char* path, int flags, unsigned mask, struct statx* out) noexcept {
  WICK_NEXT(statx);
  if (const auto answer = answer_statx(directory, path, flags, mask, out)) return *answer;
  if (*next == nullptr) return static_cast<int>(syscall(SYS_statx, directory, path, flags, mask, out));
  return (*next)(directory, path, flags, mask, out);
}

DIR* opendir(const char* path) {
  WICK_NEXT(opendir);
  return answer_open(AT_FDCWD, path, O_RDONLY) ? nullptr : (*next)(path);
}

int access(const char* path, int mode) noexcept {
  WICK_ANSWER(answer_access(AT_FDCWD, path, mode, 0), access, path, mode);
}
int eaccess(const char* path, int mode) noexcept {
  WICK_ANSWER(answer_access(AT_FDCWD, path, mode, 0), eaccess, path, mode);
}
int euidaccess(const char* path, int mode) noexcept {
  WICK_ANSWER(answer_access(AT_FDCWD, path, mode, 0), euidaccess, path, mode);
}
int faccessat(int directory, const char* path, int mode, int flags) noexcept {
  WICK_ANSWER(answer_access(directory, path, mode, flags), faccessat, directory, path, mode, flags);
}

ssize_t readlink(const char* path, char* out, size_t size) noexcept {
  WICK_ANSWER(answer_readlink(AT_FDCWD, path, out, size), readlink, path, out, size);
}
ssize_t readlinkat(int directory, const char* path, char* out, size_t size) noexcept {
  WICK_ANSWER(answer_readlink(directory, path, out, size), readlinkat, directory, path, out, size);
}

char* realpath(const char* path, char* out) noexcept {
  WICK_ANSWER(answer_realpath(path, out), realpath, path, out);
}
char* canonicalize_file_name(const char* path) noexcept {
  WICK_ANSWER(answer_realpath(path, nullptr), canonicalize_file_name, path);
}

// Fortified programs call these. If the buffer has too little room, the C library ends the program.
ssize_t __readlink_chk(const char* path, char* out, size_t size, size_t room) noexcept {
  WICK_ANSWER(size <= room ? answer_readlink(AT_FDCWD, path, out, size) : std::nullopt, __readlink_chk, path,
              out, size, room);
}
ssize_t __readlinkat_chk(int directory, const char* path, char* out, size_t size, size_t room) noexcept {
  WICK_ANSWER(size <= room ? answer_readlink(directory, path, out, size) : std::nullopt, __readlinkat_chk,
              directory, path, out, size, room);
}
char* __realpath_chk(const char* path, char* out, size_t room) noexcept {
  WICK_ANSWER(room >= PATH_MAX ? answer_realpath(path, out) : std::nullopt, __realpath_chk, path, out, room);
}

// Python asks this of every file that it opens, and Linux would pass each question on to the mount.
int isatty(int descriptor) noexcept {
  WICK_NEXT(isatty);
  if (struct statx file; !identify(descriptor, "", file) || !S_ISREG(file.stx_mode))
    return (*next)(descriptor);
  errno = ENOTTY;
  return 0;
}

#ifndef WICK_ON_DESK
// Reads and mappings are left alone, since a program could tell the library's system calls from its own. See
// journal/store-of-pages.md.
int fseek(FILE* stream, long offset, int whence) {
  WICK_NEXT(fseek);
  return after_seek(stream, (*next)(stream, offset, whence));
}
int fseeko(FILE* stream, off_t offset, int whence) {
  WICK_NEXT(fseeko);
  return after_seek(stream, (*next)(stream, offset, whence));
}
int fseeko64(FILE* stream, off64_t offset, int whence) {
  WICK_NEXT(fseeko64);
  return after_seek(stream, (*next)(stream, offset, whence));
}

// A job's other file systems are read-only or end with it, so they have nothing to save.
int syncfs(int descriptor) noexcept {
  struct statx file;
  const std::optional<bool> is_on_mount = is_in_name_space(descriptor, file);
  if (!is_on_mount) return -1;
  return *is_on_mount ? save_everything(descriptor) : 0;
}
void sync() noexcept {
  const auto root = static_cast<int>(syscall(SYS_openat, AT_FDCWD, JobView::kRoot, O_RDONLY | O_CLOEXEC));
  save_everything(root);
  syscall(SYS_close, root);
}

// Linux's own lock is taken too, since it is the only one for a file.
int flock(int descriptor, int how) noexcept {
  if (syscall(SYS_flock, descriptor, how, wick::kLibrarysLock) != 0) return -1;
  struct statx file;
  if (!is_in_name_space(descriptor, file).value_or(false) || !S_ISDIR(file.stx_mode) ||
      syscall(SYS_ioctl, descriptor, wick::kLockFolder + (how & wick::kFlockBits), 0) == 0)
    return 0;
  const int error = errno;
  syscall(SYS_flock, descriptor, LOCK_UN, wick::kLibrarysLock);
  return refuse(error);
}

// The C library asks Linux for these with a system call, which no file can cover.
long sysconf(int name) noexcept {
  WICK_NEXT(sysconf);
  const long value = (*next)(name);
  return name == _SC_PHYS_PAGES || name == _SC_AVPHYS_PAGES ? pages_or(value) : value;
}
long get_phys_pages() noexcept { return sysconf(_SC_PHYS_PAGES); }
long get_avphys_pages() noexcept { return sysconf(_SC_AVPHYS_PAGES); }
int sysinfo(struct sysinfo* out) noexcept {
  WICK_NEXT(sysinfo);
  if ((*next)(out) != 0) return -1;
  if (const uint64_t bytes = reserved_memory(); bytes != 0) {
    out->totalram = out->freeram = bytes / out->mem_unit;
    out->sharedram = out->bufferram = out->totalswap = out->freeswap = 0;
  }
  return 0;
}

int chown(const char* path, uid_t user, gid_t group) noexcept {
  WICK_NEXT(chown);
  return after_changing_owner((*next)(path, user, group));
}
int lchown(const char* path, uid_t user, gid_t group) noexcept {
  WICK_NEXT(lchown);
  return after_changing_owner((*next)(path, user, group));
}
int fchown(int descriptor, uid_t user, gid_t group) noexcept {
  WICK_NEXT(fchown);
  return after_changing_owner((*next)(descriptor, user, group));
}
int fchownat(int directory, const char* path, uid_t user, gid_t group, int flags) noexcept {
  WICK_NEXT(fchownat);
  return after_changing_owner((*next)(directory, path, user, group, flags));
}
#endif

// A program built with AddressSanitizer refuses to start unless that library comes first in this list. So in
// such a program, this one comes last.
[[gnu::weak]] void __asan_init();
int dl_iterate_phdr(ObjectVisitor visit, void* data) {
  WICK_NEXT(dl_iterate_phdr);
  return __asan_init == nullptr ? (*next)(visit, data) : visit_own_object_last(*next, visit, data);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming, bugprone-macro-parentheses)
#pragma GCC visibility pop
