// Path calls, answered from the shared index. Each returns what the call would and sets `errno` as it would,
// or gives nothing if the call must go to the mount.
#pragma once

#include <sys/sysmacros.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <optional>

#include "preload/caller_memory.h"
#include "preload/job_view.h"
#include "preload/next_symbol.h"

namespace wick::preload {

template <typename Value>
using Answer = std::optional<Value>;

// A program may bring a `clock_gettime` that fakes the time, and leases must not be judged by that.
inline bool read_clock(clockid_t clock, int64_t& nanoseconds) {
  using Function = int(clockid_t, timespec*);
  static constinit std::atomic<Function*> own = nullptr;
  if (own == nullptr) own = reinterpret_cast<Function*>(c_library_symbol("clock_gettime"));
  timespec now;
  if (own == nullptr || (*own)(clock, &now) != 0) return false;
  nanoseconds = now.tv_sec * 1'000'000'000 + now.tv_nsec;
  return true;
}

// What the index says of one path. It leaves `errno` as it was.
class Question {
 public:
  Question(int directory, const char* path, LastLink last, Trail trail = {}) : directory_(directory) {
    const int saved = errno;
    ask(readable_path(path), last, trail);
    errno = saved;
  }

  bool is_absent() const { return kind_ == Kind::absent && holds(); }
  // If so, what is read about the name counts only if `holds` is true afterwards.
  bool seems_present() const { return kind_ != Kind::unknown && kind_ != Kind::absent; }
  IndexReader* operator->() { return &*reader_; }

  // A process can come into another time namespace at any fork. That shifts its boot clock and not its real
  // one, so each answer compares the two.
  bool holds() const {
    constexpr int64_t kMostLag = 20'000'000;
    int64_t now = 0;
    int64_t date = 0;
    if (!read_clock(CLOCK_BOOTTIME, now) || !read_clock(CLOCK_REALTIME, date)) return false;
    const int64_t lag = date - now - reader_->boot_date();
    return std::abs(lag) < kMostLag && reader_->holds_at(now + std::max<int64_t>(lag, 0));
  }

  // Fills in the fields that differ between files, as `Inodes::attributes` does.
  bool describe(struct statx& out) {
    constexpr uint32_t kBlockSize = 128 << 10;
    const int64_t modified = seems_present() ? reader_->modified() : kUnknownTime;
    if (modified == kUnknownTime || !holds()) return false;
    const NameRecord& found = reader_->found();
    out.stx_mode = found.mode | (kind_ == Kind::file ? S_IFREG : kind_ == Kind::symlink ? S_IFLNK : S_IFDIR);
    out.stx_ino = found.inode;
    out.stx_size = found.size;
    out.stx_blocks = (found.size + 511) / 512;
    out.stx_blksize = kBlockSize;
    out.stx_nlink = 1;
    out.stx_uid = job_view.common().stx_uid;
    out.stx_gid = job_view.common().stx_gid;
    out.stx_atime = out.stx_mtime = split(modified);
    out.stx_ctime = split(kind_ == Kind::directory ? std::max(found.changed, modified) : found.changed);
    return true;
  }

  // Has Linux fill in the fields that depend on its version and on the mount in which the path ended.
  bool describe_mount(unsigned mask, struct statx& out) const {
    const int saved = errno;
    const std::string_view mount = reader_->mount();
    const bool done = identify(directory_, mount.empty() ? climb_ : mount.data(), out, mask);
    out.stx_attributes &= ~static_cast<uint64_t>(STATX_ATTR_MOUNT_ROOT);
    errno = saved;
    return done;
  }

 private:
  static constexpr int64_t kSecond = 1'000'000'000;

  static statx_timestamp split(int64_t time) {
    const bool borrows = time % kSecond < 0;
    return {time / kSecond - (borrows ? 1 : 0),
            static_cast<uint32_t>(time % kSecond + (borrows ? kSecond : 0))};
  }

  // Linux follows the leading dots, since only it knows the parents of the job's directory.
  Origin climb(std::string_view& path) {
    constexpr std::string_view kClimbs = "../../../../../../../../";
    for (climb_ = kClimbs.end(); path.starts_with("../") && climb_ != kClimbs.begin(); climb_ -= 3)
      path.remove_prefix(3);
    return {job_view.directory_inode(directory_, climb_)};
  }

  void ask(std::string_view path, LastLink last, Trail trail) {
    if (path.empty()) return;
    const Origin origin = path.front() == '/' ? job_view.mount_of(path) : climb(path);
    if (origin.inode == 0 || !job_view.prepare()) return;
    path.remove_prefix(origin.mount.size());
    reader_.emplace(job_view.reader([](std::string_view link) { return job_view.mount_of(link); }, trail));
    // Another machine may have moved that directory. A job often works in one that the index does not have.
    if (const size_t steps = std::strlen(climb_) / 3;
        kOnDesk && steps > 0 &&
        !reader_->climbs_to(job_view.directory_inode(directory_, ""), steps, origin.inode))
      return;
    kind_ = reader_->follow(origin, path, last);
  }

  int directory_;
  const char* climb_ = "";
  std::optional<IndexReader> reader_;
  Kind kind_ = Kind::unknown;
};

inline int refuse(int error) {
  errno = error;
  return -1;
}

inline LastLink last_link_for(int flags) {
  return (flags & AT_SYMLINK_NOFOLLOW) != 0 ? LastLink::keep : LastLink::follow;
}

inline bool takes_mode(int flags) { return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; }

inline Answer<int> answer_open(int directory, const char* path, int flags) {
  const LastLink last = (flags & O_NOFOLLOW) != 0 ? LastLink::keep : LastLink::follow;
  if (takes_mode(flags) || !Question(directory, path, last).is_absent()) return {};
  return refuse(ENOENT);
}

inline constexpr int kStatFlags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH;

inline Answer<int> answer_stat(int directory, const char* path, void* out, int flags) {
  static_assert(sizeof(struct stat) == sizeof(struct stat64));
  if ((flags & ~kStatFlags) != 0) return {};
  Question question(directory, path, last_link_for(flags));
  if (question.is_absent()) return refuse(ENOENT);
  struct statx file;
  if (!question.describe(file)) return {};
  struct stat whole = {};
  whole.st_dev = makedev(job_view.common().stx_dev_major, job_view.common().stx_dev_minor);
  whole.st_ino = file.stx_ino;
  whole.st_mode = file.stx_mode;
  whole.st_nlink = file.stx_nlink;
  whole.st_uid = file.stx_uid;
  whole.st_gid = file.stx_gid;
  whole.st_size = static_cast<off_t>(file.stx_size);
  whole.st_blksize = static_cast<blksize_t>(file.stx_blksize);
  whole.st_blocks = static_cast<blkcnt_t>(file.stx_blocks);
  whole.st_atim = whole.st_mtim = {file.stx_mtime.tv_sec, file.stx_mtime.tv_nsec};
  whole.st_ctim = {file.stx_ctime.tv_sec, file.stx_ctime.tv_nsec};
  if (!copy_to_caller(out, &whole, sizeof whole)) return {};
  return 0;
}

inline Answer<int> answer_statx(int directory, const char* path, int flags, unsigned mask,
                                struct statx* out) {
  if ((flags & ~(kStatFlags | AT_STATX_DONT_SYNC)) != 0 || (mask & STATX__RESERVED) != 0) return {};
  Question question(directory, path, last_link_for(flags));
  if (question.is_absent()) return refuse(ENOENT);
  struct statx file;
  if (!question.seems_present() || question->found().inode == kRootInode ||
      !question.describe_mount(mask, file) || !question.describe(file) ||
      !copy_to_caller(out, &file, sizeof file)) {
    return {};
  }
  return 0;
}

// Whether a name may be written depends on the capability by which the job came, which only the mount knows.
inline Answer<int> answer_access(int directory, const char* path, int mode, int flags) {
  if ((mode & ~(R_OK | W_OK | X_OK)) != 0 || (flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) != 0) return {};
  Question question(directory, path, last_link_for(flags));
  if (question.is_absent()) return refuse(ENOENT);
  if ((mode & W_OK) != 0 || !question.seems_present() || !question.holds()) return {};
  if ((mode & ~(question->found().mode >> 6)) == 0) return 0;
  // A workstation's root is not bound by modes.
  return kOnDesk ? Answer<int>() : refuse(EACCES);
}

inline Answer<ssize_t> answer_readlink(int directory, const char* path, char* out, size_t size) {
  if (size == 0 || size > INT_MAX) return {};
  Question question(directory, path, LastLink::keep);
  if (question.is_absent()) return refuse(ENOENT);
  if (!question.seems_present()) return {};
  // The caller's buffer must stay as it was if the text turns out to be garbage.
  std::array<char, kLongestLink> text;
  const bool is_link = question->found().kind == Kind::symlink;
  const size_t length = is_link ? std::ranges::copy(question->link_text(), text.data()).out - text.data() : 0;
  if (!question.holds()) return {};
  if (!is_link) return refuse(EINVAL);
  if (!copy_to_caller(out, text.data(), std::min(length, size))) return {};
  return std::min(length, size);
}

// As in glibc, a relative path is taken to follow the working directory's, and after an absence the caller's
// buffer has the path up to the missing name.
inline Answer<char*> answer_realpath(const char* path, char* out) {
  if (readable_path(path).empty()) return {};
  std::array<char, PATH_MAX> absolute;
  if (path[0] != '/') {
    const int saved = errno;
    const long used = syscall(SYS_getcwd, absolute.data(), absolute.size());
    errno = saved;
    const size_t size = std::strlen(path) + 1;
    if (used <= 0 || absolute[0] != '/' || used + size > absolute.size()) return {};
    absolute[used - 1] = '/';
    std::memcpy(&absolute[used], path, size);
    path = absolute.data();
  }
  std::array<char, PATH_MAX> room;
  Question question(AT_FDCWD, path, LastLink::follow, Trail(room));
  const bool absent = question.is_absent();
  if (!absent && !(question.seems_present() && question.holds())) return {};
  const std::string_view trail = question->trail();
  if (trail.empty() || !job_view.has_real_paths()) return {};
  if (out == nullptr && !absent) out = static_cast<char*>(malloc(trail.size() + 1));
  if (out != nullptr) *std::ranges::copy(trail, out).out = '\0';
  if (absent) errno = ENOENT;
  return absent ? nullptr : out;
}

}  // namespace wick::preload
