#include "mount/mount_point.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <vector>

#include "mount/fuse/fuse.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/string_list.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

// Linux's default of 128 KiB leaves only two small reads in flight.
constexpr int kReadAheadKiB = 4096;

// The mount that a real path is in: the last that was made on it or above it.
MountRecord mount_of(const fs::path& path) {
  MountRecord found;
  for (MountRecord& mount : read_mount_table()) {
    if (is_within(path, mount.folder) && mount.folder.native().size() >= found.folder.native().size()) {
      found = std::move(mount);
    }
  }
  return found;
}

// Follows symlinks, but asks nothing of a mount on the folder itself, which may be dead.
fs::path real_folder(const fs::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_PATH | O_CLOEXEC));
  std::error_code ignored;
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", opened.get()), ignored);
}

bool is_mount_point(const fs::path& real) {
  const MountRecord mount = mount_of(real);
  return mount.type == kWickMountType && mount.folder == real;
}

void end_session(fuse_session* session) {
  fuse_session_unmount(session);
  fuse_session_destroy(session);
}

bool run_fusermount(const fs::path& folder, bool lazily) {
  const std::vector<std::string> words = {"fusermount3", lazily ? "-quz" : "-qu", "--", folder};
  const std::vector<char*> arguments = as_pointers(words);
  pid_t child = 0;
  int status = 0;
  return posix_spawnp(&child, arguments[0], nullptr, nullptr, arguments.data(), environ) == 0 &&
         waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

Result<Attachment> attach_mount(const fs::path& folder, const std::string& source, bool shared) {
  const fs::path real = real_folder(folder);
  if (is_mount_point(real)) {
    return fail(Code::exists,
                fmt::format("{} is mounted already; `wick unmount` ends that", folder.native()));
  }
  if (std::error_code ignored; !fs::is_directory(real, ignored)) {
    return fail(Code::not_directory, fmt::format("{} is not a folder; make it first", folder.native()));
  }
  if (access("/dev/fuse", R_OK | W_OK) != 0) {
    return fail(Code::io, "/dev/fuse cannot be opened; load the fuse module and let this user use it");
  }

  // libfuse mounts directly where it may, and through fusermount3 otherwise.
  char program[] = "wick";
  std::string options = "-osubtype=wick,noatime,fsname=" + source;
  if (shared) options += ",allow_other,default_permissions";
  char* arguments[] = {program, options.data()};
  fuse_args parsed = {.argc = 2, .argv = arguments};
  const fuse_lowlevel_ops none = {};
  std::unique_ptr<fuse_session, decltype(&end_session)> session(
      fuse_session_new(&parsed, &none, sizeof none, nullptr), end_session);
  fuse_opt_free_args(&parsed);
  if (!session || fuse_session_mount(session.get(), real.c_str()) != 0) {
    return fail(Code::io, fmt::format("cannot mount on {}; it must be a folder that this user may write, and "
                                      "the fuse3 package must be installed",
                                      folder.native()));
  }
  const int descriptor = fcntl(fuse_session_fd(session.get()), F_DUPFD_CLOEXEC, 3);
  return Attachment{descriptor, std::move(session), mount_of(real)};
}

Result<void> detach_mount(const fs::path& folder, bool lazily) {
  const fs::path real = real_folder(folder);
  if (!is_mount_point(real))
    return fail(Code::not_found, fmt::format("Wick is not mounted on {}", folder.native()));
  if (umount2(real.c_str(), lazily ? MNT_DETACH : 0) == 0) return {};
  if (errno == EPERM && run_fusermount(real, lazily)) return {};
  return fail(Code::io,
              fmt::format("{} is in use; end the programs that use it, or add --lazy", folder.native()));
}

void detach_own_mount(const MountRecord& own) {
  for (const MountRecord& mount : read_mount_table()) {
    // Linux gives an id out again at once, but not a device that is still in use.
    if (mount.id == own.id && mount.device == own.device && mount_of(mount.folder).id == own.id)
      std::ignore = detach_mount(mount.folder, true);
  }
}

void widen_read_ahead(dev_t device) {
  std::ofstream(fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device), minor(device)))
      << kReadAheadKiB;
}

bool is_mounted_here(dev_t device) {
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (line.contains(fmt::format(" {}:{} ", major(device), minor(device)))) return true;
  }
  return !table.eof();
}

bool is_wick_mount(const fs::path& folder) { return is_mount_point(real_folder(folder)); }

}  // namespace wick
