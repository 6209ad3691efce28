#include "servers/process/sandbox/gpu_mounts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "servers/process/sandbox/own_root.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

constexpr std::string_view kFolder = "gpus";

// CUDA names its threads through /proc, and does not start if it cannot. What is about the machine stays
// read-only.
Result<void> let_processes_write_proc() {
  for (const std::filesystem::directory_entry& entry : entries_of("/proc")) {
    struct stat status{};
    if (std::isdigit(entry.path().filename().native().front()) != 0 ||
        lstat(entry.path().c_str(), &status) != 0)
      continue;
    if (S_ISDIR(status.st_mode) || (S_ISREG(status.st_mode) && (status.st_mode & 0222) != 0))
      WICK_TRY(bind(entry.path(), entry.path()));
  }
  mount_attr attributes{.attr_clr = MOUNT_ATTR_RDONLY};
  return must(mount_setattr(AT_FDCWD, "/proc", 0, &attributes, sizeof attributes), "make /proc writable");
}

}  // namespace

Result<GpuMounts> copy_gpu_mounts(const GpuFiles& files) {
  GpuMounts mounts;
  for (const std::string& file : files) {
    Descriptor copy(open_tree(AT_FDCWD, file.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE));
    WICK_TRY(must(copy.get(), "show " + file + " to jobs"));
    mounts[file] = std::move(copy);
  }
  return mounts;
}

Result<void> store_gpu_mounts(const GpuMounts& mounts) {
  for (const auto& [file, mount] : mounts) {
    const std::filesystem::path place = fmt::format("/segments/{}{}", kFolder, file);
    struct stat status{};
    WICK_TRY(must(fstat(mount.get(), &status), "look at " + file));
    WICK_TRY(make_unsynced_folders(place.parent_path()));
    WICK_TRY(make_mount_point(place, S_ISDIR(status.st_mode)));
    WICK_TRY(
        must(move_mount(mount.get(), "", AT_FDCWD, place.c_str(), MOVE_MOUNT_F_EMPTY_PATH), "mount " + file));
    WICK_TRY(make_read_only(place));
  }
  return {};
}

Result<void> show_gpus(const proto::Plan& plan, int all_segments) {
  std::map<std::string, std::string> sources;
  for (const std::string& file : plan.gpu_files())
    sources[file] = fmt::format("/proc/self/fd/{}/{}{}", all_segments, kFolder, file);
  WICK_TRY(bind_at_new_places(sources));
  return let_processes_write_proc();
}

}  // namespace wick::process
