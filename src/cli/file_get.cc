// Fetching files. Each is written under a temporary name, synced and then renamed, so neither a failed `get`
// nor a loss of power leaves part of a file, and nothing in a tree is written through a symlink that was
// there before.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "cli/durable.h"
#include "cli/file_transfer.h"
#include "cli/output.h"
#include "cli/own_copy.h"
#include "cli/temporary_files.h"
#include "client/names/after_change.h"
#include "client/names/branch.h"
#include "client/names/tree_progress.h"
#include "client/names/tree_stamps.h"
#include "platform/linux/offloaded.h"

namespace wick::cli {
namespace {

// Set-user-id and set-group-id bits are dropped, or a tree's author could plant programs that run as whoever
// fetches it.
constexpr mode_t kKeptModeBits = ACCESSPERMS | S_ISVTX;
constexpr uint64_t kSmallFile = 256 << 10;
constexpr size_t kLeastHole = 4096;
constexpr size_t kDirectoryWidth = 8;
constexpr size_t kGroupSize = 128;
constexpr size_t kFileWidth = 8;
constexpr size_t kLargeFilesAtOnce = 2;

std::unexpected<Error> cannot_write(const Path& path) {
  return system_error("cannot write " + path.string());
}

Result<void> set_attributes(const Path& path, const Entry& entry) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(Duration(entry.modified));
  const std::array<timespec, 2> times{
      {{0, UTIME_OMIT}, {seconds.count(), (Duration(entry.modified) - seconds).count()}}};
  const bool is_link = entry.kind == EntryKind::symlink;
  if (!is_link && chmod(path.c_str(), entry.mode & kKeptModeBits) != 0) return cannot_write(path);
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), is_link ? AT_SYMLINK_NOFOLLOW : 0) != 0)
    return cannot_write(path);
  return {};
}

// A file or symlink that takes its real name only when it is whole. Its methods are for use off the loop.
class Replacement {
 public:
  Replacement(Loop& loop, const Entry& entry, const Path& path)
      : entry_(entry),
        path_(path),
        temporary_(path.parent_path() / fmt::format(".wick-{:016x}", loop.random_below(UINT64_MAX))) {}
  Replacement(const Replacement&) = delete;
  Replacement& operator=(const Replacement&) = delete;
  ~Replacement() {
    if (exists_) unlink(temporary_.c_str());
    forget_temporary(temporary_);
  }

  Result<void> write(std::string_view bytes) {
    if (!exists_) WICK_TRY(create());
    size_ += std::ssize(bytes);
    if (bytes.size() < kLeastHole || bytes.find_first_not_of('\0') != std::string_view::npos)
      return write_all(output_.get(), bytes);
    if (ftruncate(output_.get(), size_) != 0 || lseek(output_.get(), size_, SEEK_SET) < 0)
      return cannot_write(path_);
    return {};
  }

  Result<void> finish() {
    if (!exists_) WICK_TRY(create());
    if (output_ && old_) keep_access(*old_);
    if (output_) WICK_TRY(sync_and_close(std::move(output_), path_.string()));
    if (has_attributes()) WICK_TRY(set_attributes(temporary_, entry_));
    if (rename(temporary_.c_str(), path_.c_str()) != 0) return cannot_write(path_);
    exists_ = false;
    return {};
  }

 private:
  // A file that was reached by its capability, and not by a name, has no mode or time.
  bool has_attributes() const { return entry_.version != 0; }

  // Returns false if the old file has an ACL that the new one could not be given.
  bool copy_acl() {
    constexpr const char* kAcl = "system.posix_acl_access";
    std::string acl(XATTR_SIZE_MAX, '\0');
    const ssize_t size = lgetxattr(path_.c_str(), kAcl, acl.data(), acl.size());
    if (size <= 0) fremovexattr(output_.get(), kAcl);  // The new file may have inherited its folder's.
    return size <= 0 || fsetxattr(output_.get(), kAcl, acl.data(), size, 0) == 0;
  }

  // Whatever the user or the file system cannot keep leaves the file more private. So the old group's rights
  // do not pass to another group. Nor does the mask of an ACL, which stands in their place, count without it.
  void keep_access(const struct stat& old) {
    std::ignore = fchown(output_.get(), -1, old.st_gid);
    struct stat made = {};
    const bool same_group = fstat(output_.get(), &made) == 0 && made.st_gid == old.st_gid;
    fchmod(output_.get(), old.st_mode & (same_group && copy_acl() ? ACCESSPERMS : S_IRWXU | S_IRWXO));
    std::ignore = fchown(output_.get(), old.st_uid, -1);
  }

  Result<void> create() {
    if (struct stat old{}; !has_attributes() && lstat(path_.c_str(), &old) == 0 && S_ISREG(old.st_mode))
      old_ = old;
    exists_ = make_temporary(temporary_, [&] {
      if (entry_.kind == EntryKind::symlink) return symlink(entry_.content.c_str(), temporary_.c_str()) == 0;
      const mode_t mode = has_attributes() || old_ ? S_IRUSR | S_IWUSR : DEFFILEMODE;
      output_ = Descriptor(open(temporary_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
      return static_cast<bool>(output_);
    });
    return exists_ ? Result<void>() : cannot_write(path_);
  }

  const Entry& entry_;
  const Path& path_;
  Path temporary_;
  std::optional<struct stat> old_;  // The file that is replaced, if the entry brings no mode.
  Descriptor output_;
  off_t size_ = 0;
  bool exists_ = false;
};

Result<void> copy_counted(const Client& client, const Entry& entry, Progress& progress,
                          const std::function<Result<void>(std::string_view)>& write) {
  return copy_out(client, entry.file(), 0, entry.size, progress.bytes, write);
}

Result<void> replace(const Client& client, const Entry& entry, const Path& path, Progress& progress) {
  Replacement output(client.session.loop(), entry, path);
  if (entry.kind == EntryKind::file) {
    WICK_TRY(
        copy_counted(client, entry, progress, [&](std::string_view bytes) { return output.write(bytes); }));
    ++progress.files;
  }
  return offloaded(client.session.loop(), [&] { return output.finish(); });
}

Result<void> replace_alone(const Client& client, const Entry& entry, const Path& path, Progress& progress) {
  WICK_TRY(replace(client, entry, path, progress));
  return after_change(offloaded(client.session.loop(), [&] { return sync_names_in(path.parent_path()); }),
                      "the file is in place, but may not survive a loss of power");
}

// Returns its inode number.
Result<ino_t> make_writable_folder(const Path& path, bool is_top) {
  const bool is_new = mkdir(path.c_str(), ACCESSPERMS) == 0;
  struct stat status = {};
  if ((!is_new && errno != EEXIST) || (is_top ? stat : lstat)(path.c_str(), &status) != 0)
    return cannot_write(path);
  if (is_new && is_top) WICK_TRY(sync_names_in(path / ".."));
  if (!S_ISDIR(status.st_mode))
    return fail(Code::not_directory, (is_top ? path.string() : "it") + " is in the way of a folder");
  // An earlier copy may have left it read-only. If this fails, writing in it will say why.
  if (!is_new) chmod(path.c_str(), status.st_mode | S_IRWXU);
  return status.st_ino;
}

// Whether a new file would lose nothing of the old one: its other names, its owner, a mount on it, or its
// mode where the entry has none.
bool can_stand_in(const Entry& entry, const struct statx& old) {
  return S_ISREG(old.stx_mode) && old.stx_nlink == 1 && old.stx_uid == geteuid() &&
         old.stx_gid == getegid() && (old.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 && entry.version != 0;
}

// The name at the end of a symlink, if a new file can take it. It cannot take the place of the descriptor
// that /dev/stdout and its like stand for.
std::optional<Path> replaceable_behind(const Entry& entry, Path path) {
  constexpr int kMostLinks = 40;
  struct statx old = {};
  // Linux also says here whether this user may follow the link.
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS, &old) == 0 ? !can_stand_in(entry, old)
                                                                     : errno != ENOENT)
    return std::nullopt;
  for (int links = 0; links <= kMostLinks; ++links) {
    const Path folder = path.parent_path() / ".";
    struct statfs system = {};
    if (statfs(folder.c_str(), &system) != 0 || system.f_type == PROC_SUPER_MAGIC) break;
    std::error_code not_a_link;
    const Path next = std::filesystem::read_symlink(path, not_a_link);
    if (not_a_link) return access(folder.c_str(), W_OK) == 0 ? std::optional(path) : std::nullopt;
    path = path.parent_path() / next;
  }
  return std::nullopt;
}

// For what the user named and cannot be replaced, such as a device or a pipe, which is written to as cp
// would. Opening a file empties it, so that waits for the first bytes.
Result<void> write_through(const Client& client, const Entry& entry, const Path& path, Progress& progress) {
  Descriptor output;
  const auto open_once = [&]() -> Result<void> {
    if (!output)
      output = Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, DEFFILEMODE));
    return output ? Result<void>() : cannot_write(path);
  };
  const Result<void> copied =
      copy_counted(client, entry, progress, [&](std::string_view bytes) -> Result<void> {
        WICK_TRY(open_once());
        return write_all(output.get(), bytes);
      });
  if (!copied && output)
    return fail(Code::incomplete, path.string() + " has only a part of the file: " + copied.error().message);
  WICK_TRY(copied);
  ++progress.files;
  return offloaded(client.session.loop(), [&]() -> Result<void> {
    WICK_TRY(open_once());
    return sync_and_close(std::move(output), path.string());
  });
}

// For a file that must keep its inode. It is touched only once all the new bytes are on this machine and
// there is room for them, and Ctrl-C waits for the rest.
Result<void> overwrite(const Client& client, const Entry& entry, const Path& path, Progress& progress) {
  Descriptor output(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!output) return cannot_write(path);
  const Descriptor fetched = WICK_TRY(make_nameless_file("the new " + path.string()));
  WICK_TRY(copy_counted(client, entry, progress,
                        [&](std::string_view bytes) { return write_all(fetched.get(), bytes); }));
  ++progress.files;
  return offloaded(client.session.loop(), [&]() -> Result<void> {
    const auto uninterrupted = put_off_signals();
    const auto size = static_cast<off_t>(entry.size);
    if (fallocate(output.get(), FALLOC_FL_KEEP_SIZE, 0, size) != 0 && (errno == ENOSPC || errno == EDQUOT))
      return cannot_write(path);
    off_t copied = 0;
    while (copied < size && sendfile(output.get(), fetched.get(), &copied, size - copied) > 0) continue;
    const bool is_whole = copied == size && ftruncate(output.get(), size) == 0;
    return after_change(is_whole ? sync_and_close(std::move(output), path.string()) : cannot_write(path),
                        "it may have only a part of the file");
  });
}

class TreeFetcher {
 public:
  TreeFetcher(const Client& client, Progress& progress) : client_(client), progress_(progress) {}

  Result<void> fetch(const Entry& top, const Path& path) {
    return walk_.conclude(fetch_levels(top, path), "a part of the tree has been fetched");
  }

 private:
  struct Folder {
    Entry entry;
    Path path;
    Branch branch;
    bool whole = false;
  };
  using Level = std::vector<std::shared_ptr<Folder>>;

  Result<void> fetch_levels(const Entry& top, const Path& path) {
    std::vector<Level> levels{{std::make_shared<Folder>(top, path, Branch(top.capability))}};
    while (!levels.back().empty()) {
      Level below;
      WICK_TRY(parallel_for(loop_, levels.back().size(), kDirectoryWidth, [&](size_t index) {
        Folder& folder = *levels.back()[index];
        const Result<void> fetched = fetch_folder(folder, below);
        folder.whole = fetched.has_value();
        return folder.branch.depth() == 0 ? fetched : walk_.pass_over(folder.path.string(), fetched);
      }));
      levels.push_back(std::move(below));
    }
    WICK_TRY(stamps_.check(walk_));
    // Modes are set from the bottom up, since a folder's mode may make it unreadable.
    for (; !levels.empty(); levels.pop_back()) {
      for (const auto& folder : levels.back()) {
        if (!folder->whole) continue;
        const auto set = offloaded(loop_, [&]() -> Result<void> {
          WICK_TRY(sync_names_in(folder->path));
          return folder->entry.version == 0 ? Result<void>() : set_attributes(folder->path, folder->entry);
        });
        WICK_TRY(walk_.pass_over(folder->path.string(), set));
      }
    }
    return {};
  }

  Result<void> fetch_folder(Folder& folder, Level& below) {
    const Capability& directory = folder.entry.capability;
    WICK_TRY(require_rights(directory, kRead));
    WICK_TRY(copy_.require_outside(directory));
    folder.entry.modified = WICK_TRY(stamps_.stamp(directory, folder.path.string()));
    const ino_t inode = WICK_TRY(walk_.note(
        offloaded(loop_, [&] { return make_writable_folder(folder.path, folder.branch.depth() == 0); })));
    copy_.add(folder.path, inode);
    std::vector<Entry> group;
    const Result<void> listed = names_.list({directory}, [&](const Entry& entry) -> Result<void> {
      const Path path = folder.path / entry.name;
      if (entry.kind == EntryKind::other)
        return walk_.pass_over(path.string(),
                               Error{Code::invalid, "it is not a file, a directory or a symlink"});
      if (entry.kind == EntryKind::directory) {
        Result<Branch> branch = folder.branch.below(entry);
        if (!branch) return walk_.pass_over(path.string(), branch.error());
        below.push_back(std::make_shared<Folder>(entry, path, *std::move(branch)));
        return {};
      }
      group.push_back(entry);
      return group.size() < kGroupSize ? Result<void>() : fetch_group(folder.path, std::exchange(group, {}));
    });
    if (listed || spoils_one_name(listed.error())) WICK_TRY(fetch_group(folder.path, group));
    return listed;
  }

  Result<void> fetch_group(const Path& folder, const std::vector<Entry>& entries) {
    std::vector<File> small;
    for (const Entry& entry : entries) {
      if (entry.kind == EntryKind::file && entry.size <= kSmallFile) small.push_back(entry.file());
    }
    Files(client_).prefetch(small);
    return parallel_for(loop_, entries.size(), kFileWidth, [&](size_t index) {
      const Entry& entry = entries[index];
      const Semaphore::Held slot = entry.size > 16 * kSmallFile ? large_slots_.acquire() : Semaphore::Held();
      const Path path = folder / entry.name;
      return walk_.pass_over(path.string(), replace(client_, entry, path, progress_));
    });
  }

  const Client& client_;
  Progress& progress_;
  Loop& loop_ = client_.session.loop();
  Names names_{client_};
  TreeStamps stamps_{client_};
  OwnCopy copy_{client_};
  Semaphore large_slots_{loop_, kLargeFilesAtOnce};
  TreeProgress walk_{print_error};
};

}  // namespace

Result<void> copy_out(const Client& client, const File& file, uint64_t offset, uint64_t size,
                      uint64_t& copied, const std::function<Result<void>(std::string_view)>& write) {
  return Files(client).stream(file, offset, size, [&](const Bytes& bytes) {
    copied += bytes.size();
    return offloaded(client.session.loop(), [&] { return write(bytes.view()); });
  });
}

Result<void> get_file(const Client& client, const Entry& entry, const Path& local, Progress& progress) {
  struct stat status = {};
  if (lstat(local.c_str(), &status) != 0 || S_ISREG(status.st_mode))
    return replace_alone(client, entry, local, progress);
  if (const std::optional<Path> behind = replaceable_behind(entry, local))
    return replace_alone(client, entry, *behind, progress);
  if (stat(local.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size > 0)
    return overwrite(client, entry, local, progress);
  return write_through(client, entry, local, progress);
}

Result<void> get_tree(const Client& client, const Entry& entry, const Path& local, Progress& progress) {
  if (entry.kind == EntryKind::symlink) return replace_alone(client, entry, local, progress);
  return TreeFetcher(client, progress).fetch(entry, local);
}

}  // namespace wick::cli
