// failing_disk BACKING MOUNT_POINT: shows a folder through FUSE, as a disk that gives EIO on demand.
//
// Faults are set in BACKING, and follow a file when it is renamed:
//   the attribute user.bad of a file, "FROM TO"   those bytes cannot be read or overwritten
//   the same, "inode"                             the file cannot even be looked up
//   the attribute user.fail of BACKING, "READS OTHERS"   those percentages of all calls fail
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <fuse.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <random>
#include <sstream>

namespace {

std::string local(const char* path) { return std::string(".") + path; }
int result_of(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }
int descriptor(const fuse_file_info* file) { return static_cast<int>(file->fh); }

std::string attribute(const char* path, const char* name) {
  std::array<char, 64> value{};
  getxattr(local(path).c_str(), name, value.data(), value.size() - 1);
  return value.data();
}

std::pair<off_t, off_t> numbers(const char* path, const char* name) {
  std::pair<off_t, off_t> pair;
  std::istringstream(attribute(path, name)) >> pair.first >> pair.second;
  return pair;
}

bool by_chance(off_t percent) { return std::random_device()() % 100 < percent; }

bool meets_bad_bytes(const char* path, off_t offset, size_t size) {
  if (path == nullptr) return false;
  const auto [from, to] = numbers(path, "user.bad");
  return offset < to && from < offset + static_cast<off_t>(size);
}

// `path` is null for an open file that has been removed.
template <typename Call>
int unless_failing(const char* path, Call call) {
  const bool lost = path != nullptr && attribute(path, "user.bad") == "inode";
  return lost || by_chance(numbers("", "user.fail").second) ? -EIO : result_of(call());
}

int open_file(const char* path, mode_t mode, fuse_file_info* file) {
  const int opened = unless_failing(path, [&] { return open(local(path).c_str(), file->flags, mode); });
  file->fh = opened;
  return std::min(opened, 0);
}

int list(const char* path, void* out, fuse_fill_dir_t fill) {
  DIR* folder = opendir(local(path).c_str());
  if (folder == nullptr) return -1;
  while (const dirent* entry = readdir(folder)) fill(out, entry->d_name, nullptr, 0, {});
  return closedir(folder);
}

int truncate_file(const char* path, off_t size) {
  if (size <= numbers(path, "user.bad").first) removexattr(local(path).c_str(), "user.bad");
  return truncate(local(path).c_str(), size);
}

fuse_operations operations() {
  fuse_operations all{};
  all.init = [](fuse_conn_info*, fuse_config* config) -> void* {
    config->direct_io = config->hard_remove = 1;
    config->entry_timeout = config->attr_timeout = 0;
    return nullptr;
  };
  all.getattr = [](const char* path, struct stat* status, fuse_file_info* file) {
    return unless_failing(
        path, [&] { return file ? fstat(descriptor(file), status) : lstat(local(path).c_str(), status); });
  };
  all.mkdir = [](const char* path, mode_t mode) {
    return unless_failing(path, [&] { return mkdir(local(path).c_str(), mode); });
  };
  all.chmod = [](const char* path, mode_t mode, fuse_file_info*) {
    return unless_failing(path, [&] { return chmod(local(path).c_str(), mode); });
  };
  all.unlink = all.rmdir = [](const char* path) {
    return unless_failing(path, [&] { return remove(local(path).c_str()); });
  };
  all.rename = [](const char* from, const char* to, unsigned flags) {
    return unless_failing(
        from, [&] { return renameat2(AT_FDCWD, local(from).c_str(), AT_FDCWD, local(to).c_str(), flags); });
  };
  all.truncate = [](const char* path, off_t size, fuse_file_info*) {
    return unless_failing(path, [&] { return truncate_file(path, size); });
  };
  // A real file system answers this from memory.
  all.statfs = [](const char*, struct statvfs* space) { return result_of(statvfs(".", space)); };
  all.readdir = [](const char* path, void* out, fuse_fill_dir_t fill, off_t, fuse_file_info*,
                   fuse_readdir_flags) {
    return unless_failing(path, [&] { return list(path, out, fill); });
  };
  all.create = open_file;
  all.open = [](const char* path, fuse_file_info* file) { return open_file(path, 0, file); };
  all.release = [](const char*, fuse_file_info* file) { return close(descriptor(file)); };
  // The tests cut no power, so nothing need be synced.
  all.fsync = [](const char* path, int, fuse_file_info*) { return unless_failing(path, [] { return 0; }); };
  all.read = [](const char* path, char* out, size_t size, off_t offset, fuse_file_info* file) {
    if (meets_bad_bytes(path, offset, size) || by_chance(numbers("", "user.fail").first)) return -EIO;
    return result_of(pread(descriptor(file), out, size, offset));
  };
  all.write = [](const char* path, const char* bytes, size_t size, off_t offset, fuse_file_info* file) {
    if (meets_bad_bytes(path, offset, size)) return -EIO;
    return unless_failing(path, [&] { return pwrite(descriptor(file), bytes, size, offset); });
  };
  return all;
}

}  // namespace

int main(int count, char** words) {
  if (count != 3 || chdir(words[1]) != 0) return 2;
  fuse_args arguments = FUSE_ARGS_INIT(0, nullptr);
  fuse_opt_add_arg(&arguments, words[0]);
  const fuse_operations all = operations();
  fuse* disk = fuse_new(&arguments, &all, sizeof all, nullptr);
  fuse_opt_free_args(&arguments);
  if (disk == nullptr || fuse_mount(disk, words[2]) != 0) return 1;
  fuse_loop(disk);
  fuse_destroy(disk);
}
