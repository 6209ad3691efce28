#include "node/disk/listed_disks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "client/connect/disks_file.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/disk.h"
#include "platform/linux/offloaded.h"
#include "servers/storage/disk_label.h"

namespace wick {
namespace {

// A server that was killed a moment ago may still have its disks locked.
constexpr int kTriesAtALock = 100;
constexpr Duration kLockPause = 20ms;

bool is_inner(const std::string& path) { return path.starts_with(kInnerDiskPrefix) && !path.contains('/'); }

std::string real_place(const Folder& folder, const std::string& server) {
  std::error_code ignored;
  return std::filesystem::canonical(folder.node(server), ignored);
}

bool has_own_volumes(const Folder& folder, const std::string& server) {
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder.data(server) / "volumes", error), end; at != end;
       at.increment(error)) {
    if (at->path().filename().string().size() == 2 * sizeof(uint64_t)) return true;
  }
  return false;
}

Result<void> require_not_copied(const Folder& folder, const std::string& server, const std::string& path) {
  const std::optional<std::string> owner =
      WICK_TRY(read_toml<DisksFile>(DisksFile::of(folder, server))).owner;
  if (is_inner(path) || !owner || owner == real_place(folder, server)) return {};
  return fail(Code::denied,
              fmt::format("it belongs to the server in {}; if that has moved, change `owner` in {}", *owner,
                          DisksFile::of(folder, server).string()));
}

Result<std::shared_ptr<Disk>> open_for_server(Loop& loop, const Folder& folder, const std::string& server,
                                              const std::string& path) {
  const Path place = folder.data(server) / path;
  Descriptor lock;
  WICK_TRY(offloaded(loop, [&]() -> Result<void> {
    WICK_TRY(require_not_copied(folder, server, path));
    lock = Descriptor(::open(place.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    return lock ? Result<void>() : system_error("cannot open " + place.string());
  }));
  for (int tries = 1; ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK; ++tries) {
    if (tries == kTriesAtALock)
      return fail(Code::denied, "another server is using it, or it is listed twice");
    loop.sleep_for(kLockPause);
  }
  // An older copy of the disk has the same label, so only this tells it apart.
  return std::shared_ptr(WICK_TRY(open_linux_disk(loop, place, std::move(lock))));
}

}  // namespace

// Files in the data folder are never left out of sight, whatever the file says.
Result<DiskList> read_disk_list(const Folder& folder, const std::string& server) {
  Result<DisksFile> file = read_toml<DisksFile>(DisksFile::of(folder, server));
  if (!file) return file.error().code == Code::not_found ? Result<DiskList>() : fail(file.error());
  DiskList list{std::move(file->disks), std::move(file->retiring)};
  if (std::ranges::count(list.disks, kOwnFolder) + std::ranges::count(list.retiring, kOwnFolder) == 0 &&
      has_own_volumes(folder, server))
    list.retiring.emplace_back(kOwnFolder);
  return list;
}

Result<void> write_disk_list(const Folder& folder, const std::string& server, const DiskList& list) {
  const auto has_outer = [](const DiskList& some) {
    const auto is_outer = [](const std::string& path) { return path.starts_with('/'); };
    return std::ranges::any_of(some.disks, is_outer) || std::ranges::any_of(some.retiring, is_outer);
  };
  DisksFile file{list.disks, list.retiring};
  if (has_outer(list)) {
    file.owner = read_toml<DisksFile>(DisksFile::of(folder, server))
                     .value_or(DisksFile())
                     .owner.value_or(real_place(folder, server));
  }
  return replace_file(DisksFile::of(folder, server), toml_text(file), Access::everyone);
}

Result<std::string> listed_path(const Folder& folder, const std::string& server, const Path& path) {
  const Path data = folder.data(server).lexically_normal();
  Path whole = (data / path).lexically_normal();
  if (!whole.has_filename()) whole = whole.parent_path();
  std::string within = whole.lexically_relative(data);
  if (!path.empty() && (within == kOwnFolder || is_inner(within))) return within;
  if (path.is_absolute() && within.starts_with("..")) return whole.string();
  return fail(Code::invalid,
              fmt::format("give a disk's absolute path, or for one within {}, a name that starts with `{}`",
                          data.string(), kInnerDiskPrefix));
}

Result<void> add_disks(Loop& loop, const Folder& folder, const NodeConfig& config,
                       std::span<const std::string> paths, DiskList& list) {
  for (const std::string& path : paths) {
    std::erase(list.retiring, path);
    if (std::ranges::count(list.disks, path) == 0) list.disks.push_back(path);
    if (list.disks.size() + list.retiring.size() > kMostDisks) return too_many_disks();
    if (path == kOwnFolder) continue;
    const Path place = folder.data(config.name) / path;
    if (!is_inner(path) && !is_present(place))
      return fail(Code::not_found, "there is no folder " + place.string());
    const Result<void> labelled =
        files::label_disk(loop, *WICK_TRY(open_linux_disk(loop, place)), ClusterKeys(config.cluster_secret),
                          config.id, config.name);
    if (!labelled)
      return fail(labelled.error().code,
                  fmt::format("cannot add {}: {}", place.string(), labelled.error().message));
  }
  return {};
}

Result<uint64_t> id_of_disk(Loop& loop, const Folder& folder, const NodeConfig& config,
                            const std::string& path) {
  if (path == kOwnFolder) return 0;
  const auto disk = WICK_TRY(open_linux_disk(loop, folder.data(config.name) / path));
  return files::identify_disk(*disk, WICK_TRY(files::read_label(*disk)), ClusterKeys(config.cluster_secret),
                              config.id);
}

Result<DiskSource> open_listed_disks(Loop& loop, const Folder& folder, const NodeConfig& config) {
  DiskList list = WICK_TRY(read_disk_list(folder, config.name));
  // Without its list, the server would fetch all its files into its data folder.
  if (std::error_code error; !is_present(DisksFile::of(folder, config.name)) &&
                             !std::filesystem::is_empty(folder.data(config.name) / kIndexFolder, error) &&
                             !error) {
    return fail(
        Code::not_found,
        fmt::format(
            "{} is missing, but {} has had further disks; put it back, or list them with `wick disk add`",
            DisksFile::of(folder, config.name).string(), config.name));
  }
  if (std::error_code error; std::filesystem::is_empty(folder.data(config.name), error)) {
    std::vector<std::string> inner;
    std::ranges::copy_if(list.disks, std::back_inserter(inner), is_inner);
    WICK_TRY(add_disks(loop, folder, config, inner, list));
  }
  DiskSource source;
  source.list = [&loop, folder, server = config.name, had_file = false]() mutable {
    return offloaded(loop, [&]() -> Result<DiskList> {
      DiskList now = WICK_TRY(read_disk_list(folder, server));
      // An editor may take the file away for a moment.
      const bool has_file = is_present(DisksFile::of(folder, server));
      if (had_file && !has_file)
        return fail(Code::not_found, DisksFile::of(folder, server).string() + " has gone");
      had_file = has_file;
      return now;
    });
  };
  source.open = [&loop, folder, server = config.name](const std::string& path) {
    return open_for_server(loop, folder, server, path);
  };
  source.mount_of = [&loop, data = folder.data(config.name)](const std::string& path) {
    struct statx found{};
    loop.offload([&] { ::statx(AT_FDCWD, (data / path).c_str(), AT_STATX_DONT_SYNC, STATX_INO, &found); });
    return found.stx_ino ^ (makedev(found.stx_dev_major, found.stx_dev_minor) << 32);
  };
  return source;
}

}  // namespace wick
