#include "client/jobs/submitter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <linux/magic.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "platform/linux/read_file.h"
#include "protocol/descriptor.h"
#include "protocol/passed_limits.h"

namespace wick {
namespace {

// clang-format off
constexpr std::string_view kFolderNames[] = {
    "HOME", "TMPDIR", "TMP", "TEMP", "TEMPDIR", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME",
    "XDG_STATE_HOME"};
// These name sockets, terminals, cards and sessions that exist only on the submitter's machine.
constexpr std::string_view kLocalNames[] = {
    "PWD", "OLDPWD", "_", "SHLVL", "HOST", "HOSTNAME", "MAIL",
    "DISPLAY", "WAYLAND_DISPLAY", "XAUTHORITY", "ICEAUTHORITY", "SESSION_MANAGER", "DESKTOP_SESSION", "WINDOWID",
    "PULSE_SERVER", "GPG_AGENT_INFO", "GPG_TTY", "KRB5CCNAME", "TMUX", "TMUX_PANE", "STY", "MAKE_TERMOUT",
    "MAKE_TERMERR", "NOTIFY_SOCKET", "JOURNAL_STREAM", "INVOCATION_ID", "LISTEN_FDS", "LISTEN_PID",
    "XDG_RUNTIME_DIR", "XDG_SEAT", "XDG_VTNR", "XDG_CURRENT_DESKTOP", "CUDA_VISIBLE_DEVICES",
    "HIP_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "DRI_PRIME"};
// clang-format on
constexpr std::string_view kLocalPrefixes[] = {"WICK_", "SSH_", "DBUS_", "XDG_SESSION_", "GNOME_KEYRING_"};
constexpr std::string_view kDeskLibrary = "/wick-desk.so";
constexpr std::string_view kMakeFlags[] = {"MAKEFLAGS", "MFLAGS", "CARGO_MAKEFLAGS"};

bool is_local(std::string_view name) {
  return std::ranges::count(kLocalNames, name) > 0 ||
         std::ranges::any_of(kLocalPrefixes, [&](std::string_view each) { return name.starts_with(each); });
}

// Removes make's job server from its flags. It is a pipe of this machine, and in a job its descriptor numbers
// would be other files. Its -j goes with it, since that counted the commands of the whole build.
std::string without_job_server(std::string_view flags) {
  const std::string_view options = flags.substr(0, flags.find(" -- "));
  if (!options.contains("--jobserver-")) return std::string(flags);
  std::vector<std::string_view> kept;
  for (const auto part : std::views::split(options, ' ')) {
    const std::string_view word(part.begin(), part.end());
    if (!word.starts_with("--jobserver-") && !word.starts_with("-j")) kept.push_back(word);
  }
  return fmt::format("{}{}", fmt::join(kept, " "), flags.substr(options.size()));
}

// A job has a library of its own for the index, and its processor may lack the workstation's.
std::string without_desk_library(std::string libraries) {
  std::ranges::replace(libraries, ' ', ':');
  std::vector<std::string_view> kept;
  for (const auto part : std::views::split(libraries, ':')) {
    const std::string_view library(part.begin(), part.end());
    if (!library.empty() && !library.ends_with(kDeskLibrary)) kept.push_back(library);
  }
  return fmt::format("{}", fmt::join(kept, ":"));
}

bool is_shown(const std::filesystem::path& folder, std::span<const MountedFolder> shown) {
  return std::ranges::any_of(
      shown, [&](const MountedFolder& each) { return is_within(folder.lexically_normal(), each.folder); });
}

// As systemd and the C library name it. It is empty if the machine does not say.
std::string own_time_zone() {
  constexpr std::string_view kFolder = "zoneinfo/";
  std::error_code no_link;
  const std::string file = std::filesystem::read_symlink("/etc/localtime", no_link);
  const size_t at = file.find(kFolder);
  return at == std::string::npos ? "" : file.substr(at + kFolder.size());
}

std::optional<uint32_t> number_in_options(const MountRecord& mount, std::string_view label) {
  const size_t at = mount.options.find(label);
  if (at == std::string::npos) return std::nullopt;
  return std::strtoul(mount.options.c_str() + at + label.size(), nullptr, 10);
}

// For `getpwuid_r` or `getgrgid_r`. It is empty if the number has none.
template <typename Record>
std::string name_of(int (*look_up)(uint32_t, Record*, char*, size_t, Record**), uint32_t number,
                    char* Record::* name) {
  Record record{};
  Record* found = nullptr;
  // A group's record has the names of all its members.
  std::vector<char> buffer(1024);
  while (look_up(number, &record, buffer.data(), buffer.size(), &found) == ERANGE)
    buffer.resize(2 * buffer.size());
  return found == nullptr ? "" : found->*name;
}

// Reads the umask from /proc, because the system call that reads it also sets it, which other threads would
// notice.
uint32_t current_umask() {
  constexpr std::string_view kLabel = "\nUmask:";
  const std::string status = read_file(AT_FDCWD, "/proc/self/status");
  const size_t at = status.find(kLabel);
  return at == std::string::npos ? 022 : std::strtoul(status.c_str() + at + kLabel.size(), nullptr, 8);
}

}  // namespace

std::string mount_source(const Capability& root) {
  const std::string port = root.port.wire();
  return fmt::format("wick-{:016x}", XXH3_64bits_withSeed(port.data(), port.size(), root.object));
}

Submitter Submitter::this_process() {
  Submitter submitter = whereabouts();
  submitter.umask = current_umask();
  submitter.time_zone = own_time_zone();
  for (const PassedLimit& kind : kPassedLimits) {
    rlimit own{};
    getrlimit(static_cast<int>(kind.resource), &own);
    proto::ResourceLimit& limit = submitter.resource_limits.emplace_back();
    limit.set_resource(kind.resource);
    limit.set_soft(own.rlim_cur);
    limit.set_hard(own.rlim_max);
  }
  for (char** each = environ; *each != nullptr; ++each) submitter.environment.emplace_back(*each);
  return submitter;
}

Submitter Submitter::whereabouts() {
  std::error_code removed;
  Submitter submitter{.directory = std::filesystem::current_path(removed), .mounts = read_mount_table()};
  if (const char* proper = std::getenv(kMountVariable)) {
    for (MountRecord& mount : submitter.mounts) {
      if (mount.source != kSandboxMountSource) continue;
      mount.source = proper;
      mount.options.clear();  // They name its owner as the processor knows it.
    }
  }
  // With no mask Linux asks the file system nothing, and answers even in another user's mount.
  if (struct statx status{}; statx(AT_FDCWD, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0) {
    submitter.directory_inode = status.stx_ino;
    submitter.directory_mount = std::to_string(status.stx_mnt_id);
  }
  return submitter;
}

std::vector<MountedFolder> Submitter::mounts_of(const Capability& root) const {
  const std::string source = mount_source(root);
  std::vector<MountedFolder> found;
  for (auto mount = mounts.rbegin(); mount != mounts.rend(); ++mount) {
    if (mount->type != kWickMountType || mount->source != source) continue;
    const auto covers = [&](const MountRecord& later) { return is_within(mount->folder, later.folder); };
    if (can_show_mount_at(mount->folder) && std::none_of(mounts.rbegin(), mount, covers)) {
      found.push_back({mount->folder, mount->root});
    }
  }
  const auto holder = std::ranges::find_if(
      found, [&](const MountedFolder& each) { return is_within(directory, each.folder); });
  if (holder != found.end()) std::rotate(found.begin(), holder, holder + 1);
  if (found.size() > kMaxMounts) found.resize(kMaxMounts);
  return found;
}

bool Submitter::is_in_mount() const {
  const auto mount = std::ranges::find(mounts, directory_mount, &MountRecord::id);
  if (mount != mounts.end()) return mount->type == kWickMountType;
  // After a lazy unmount the table no longer says whose mount it was.
  struct statfs system{};
  return directory.empty() && (statfs(".", &system) != 0 || system.f_type == FUSE_SUPER_MAGIC);
}

std::optional<std::string> Submitter::directory_under(const Capability& root) const {
  const auto mount = std::ranges::find(mounts, directory_mount, &MountRecord::id);
  if (mount == mounts.end() || mount->type != kWickMountType || mount->source != mount_source(root) ||
      !is_within(directory, mount->folder)) {
    return std::nullopt;
  }
  return rebased(directory, mount->folder, mount->root);
}

std::vector<std::string> Submitter::portable_environment(std::span<const MountedFolder> shown) const {
  std::vector<std::string> portable;
  for (const std::string& setting : environment) {
    const std::string name = setting.substr(0, setting.find('='));
    if (name.empty() || name == setting || is_local(name)) continue;
    const std::string value = setting.substr(name.size() + 1);
    if (std::ranges::count(kFolderNames, name) > 0 && !is_shown(value, shown)) continue;
    if (name == "LD_PRELOAD" && value.contains(kDeskLibrary)) {
      if (const std::string rest = without_desk_library(value); !rest.empty())
        portable.push_back("LD_PRELOAD=" + rest);
      continue;
    }
    portable.push_back(std::ranges::count(kMakeFlags, name) > 0 ? name + "=" + without_job_server(value)
                                                                : setting);
  }
  if (!time_zone.empty() && !variable("TZ")) portable.push_back("TZ=" + time_zone);
  return portable;
}

std::vector<std::string> Submitter::named_folders() const {
  std::vector<std::string> folders;
  for (const std::string_view name : kFolderNames) {
    if (std::optional<std::string> folder = variable(name)) folders.push_back(*std::move(folder));
  }
  return folders;
}

proto::ProcessOwner Submitter::owner(std::span<const MountedFolder> shown) const {
  proto::ProcessOwner owner;
  owner.set_uid(getuid());
  owner.set_gid(getgid());
  for (const MountRecord& mount : mounts) {
    if (shown.empty() || mount.folder != shown.front().folder) continue;
    owner.set_uid(number_in_options(mount, "user_id=").value_or(getuid()));
    owner.set_gid(number_in_options(mount, "group_id=").value_or(getgid()));
  }
  owner.set_user(name_of(getpwuid_r, owner.uid(), &passwd::pw_name));
  owner.set_group(name_of(getgrgid_r, owner.gid(), &group::gr_name));
  return owner;
}

std::optional<std::string> Submitter::variable(std::string_view name) const {
  const std::string start = std::string(name) + "=";
  for (const std::string& setting : environment) {
    if (setting.starts_with(start)) return setting.substr(start.size());
  }
  return std::nullopt;
}

}  // namespace wick
