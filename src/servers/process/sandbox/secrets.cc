#include "servers/process/sandbox/secrets.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "client/connect/disks_file.h"
#include "platform/linux/mount_table.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

// A server's disks may be anywhere, and an administrator may have moved any part of a node and left a link.
Result<std::vector<fs::path>> real_paths(const fs::path& folder) {
  std::error_code error;
  std::vector<fs::path> paths = {fs::canonical(folder, error)};
  if (error) return {};
  const auto add = [&](const fs::path& path) {
    if (const fs::path real = fs::canonical(path, error); !error && !is_within(real, paths[0]))
      paths.push_back(real);
  };
  const auto follow_links_in = [&](const fs::path& parent) {
    for (const fs::directory_entry& entry : entries_of(parent)) {
      if (entry.is_symlink(error) && !entry.is_character_file(error)) add(entry);
    }
  };
  follow_links_in(folder);
  follow_links_in(folder / "nodes");
  for (const fs::path& node : entries_of(folder / "nodes")) {
    for (const fs::path& part : {node, node / "data", node / "data/replica"}) follow_links_in(part);
  }
  for (const fs::path& list : Secrets::disk_lists(folder)) {
    if (!fs::exists(list, error)) continue;
    const DisksFile file = WICK_TRY(read_toml<DisksFile>(list));
    for (const auto& disks : {file.disks, file.retiring}) {
      for (const std::string& disk : disks) add(list.parent_path() / "data" / disk);
    }
  }
  return paths;
}

Result<void> cover_place(const fs::path& place) {
  if (mount("tmpfs", place.c_str(), "tmpfs", MS_RDONLY, "mode=0") == 0 || errno == ENOENT) return {};
  if (errno != ENOTDIR) return system_error("cannot hide " + place.string() + " from jobs");
  return bind("/dev/null", place);
}

}  // namespace

Secrets::Inode Secrets::Inode::at(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? Inode{status.st_dev, status.st_ino} : Inode{};
}

std::vector<fs::path> Secrets::disk_lists(const fs::path& folder) {
  std::vector<fs::path> lists;
  for (const fs::path& node : entries_of(folder / "nodes")) {
    if (std::error_code error; fs::exists(node / "data", error))
      lists.push_back(DisksFile::of({folder}, node.filename()));
  }
  return lists;
}

Result<Secrets> Secrets::find(const fs::path& folder) {
  const std::vector<MountRecord> table = read_mount_table();
  Secrets found;
  const auto add = [&](const fs::path& path, const MountRecord& mount) {
    Secret secret{path, mount.device, rebased(path, mount.folder, mount.root)};
    for (fs::path above = path; secret.lineage.empty() || above != "/"; above = above.parent_path()) {
      secret.lineage.push_back(Inode::at(above));
    }
    found.secrets_.push_back(std::move(secret));
  };
  for (const fs::path& path : WICK_TRY(real_paths(folder))) {
    struct statx status{};
    statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status);
    for (const MountRecord& mount : table) {
      if (mount.id == std::to_string(status.stx_mnt_id) && is_within(path, mount.folder)) {
        add(path, mount);
      } else if (mount.folder != path && is_within(mount.folder, path) && mount.type != kWickMountType) {
        add(mount.folder, mount);
      }
    }
  }
  return found;
}

bool Secrets::include(const fs::path& path) const {
  const Inode inode = Inode::at(path);
  const auto is_it = [&](const Secret& secret) { return secret.lineage.front() == inode; };
  return std::ranges::any_of(secrets_, is_it) || (path != "/" && include(path.parent_path()));
}

Result<void> Secrets::cover() const {
  std::set<fs::path> places;
  for (const MountRecord& mount : read_mount_table()) {
    if (mount.type == kWickMountType) places.insert(mount.folder);
    for (const Secret& secret : secrets_) {
      if (mount.device != secret.device) continue;
      if (is_within(mount.root, secret.path_in_device)) {
        places.insert(mount.folder);
      } else if (is_within(secret.path_in_device, mount.root)) {
        places.insert(rebased(secret.path_in_device, mount.root, mount.folder));
      }
    }
  }
  fs::path covered;
  for (const fs::path& place : places) {
    if (!is_within(place, covered)) WICK_TRY(cover_place(covered = place));
  }
  return {};
}

Result<void> Secrets::check_covered() const {
  for (const MountRecord& mount : read_mount_table()) {
    const Inode top = Inode::at(mount.folder);
    for (const Secret& secret : secrets_) {
      fs::path above = secret.path;
      for (const Inode& inode : secret.lineage) {
        const fs::path place = rebased(secret.path, std::exchange(above, above.parent_path()), mount.folder);
        if (top != Inode{} && top == inode && Inode::at(place) == secret.lineage.front()) {
          return fail(Code::io, "jobs would find the cluster's own files at " + place.string() +
                                    "; move those out of what jobs see");
        }
      }
    }
  }
  return {};
}

}  // namespace wick::process
