#include "client/jobs/submitter.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "platform/linux/read_file.h"
#include "protocol/descriptor.h"

namespace wick {
namespace {

// These name folders, sockets, terminals, cards and sessions that exist only on the submitter's machine.
// clang-format off
constexpr std::string_view kLocalNames[] = {
    "HOME", "TMPDIR", "TMP", "TEMP", "TEMPDIR", "PWD", "OLDPWD", "_", "SHLVL", "HOST", "HOSTNAME", "MAIL",
    "DISPLAY", "WAYLAND_DISPLAY", "XAUTHORITY", "ICEAUTHORITY", "SESSION_MANAGER", "DESKTOP_SESSION", "WINDOWID",
    "PULSE_SERVER", "GPG_AGENT_INFO", "GPG_TTY", "KRB5CCNAME", "TMUX", "TMUX_PANE", "STY", "MAKE_TERMOUT",
    "MAKE_TERMERR", "NOTIFY_SOCKET", "JOURNAL_STREAM", "INVOCATION_ID", "LISTEN_FDS", "LISTEN_PID",
    "XDG_RUNTIME_DIR", "XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME", "XDG_SEAT",
    "XDG_VTNR", "XDG_CURRENT_DESKTOP", "CUDA_VISIBLE_DEVICES", "HIP_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES",
    "DRI_PRIME"};
// clang-format on
constexpr std::string_view kLocalPrefixes[] = {"WICK_", "SSH_", "DBUS_", "XDG_SESSION_", "GNOME_KEYRING_"};
constexpr std::string_view kMakeFlags[] = {"MAKEFLAGS", "MFLAGS", "CARGO_MAKEFLAGS"};

bool is_local(std::string_view name) {
  return std::ranges::count(kLocalNames, name) > 0 ||
         std::ranges::any_of(kLocalPrefixes, [&](std::string_view each) { return name.starts_with(each); });
}

// Removes make's jobserver from its flags. It is a pipe of this machine, and in a job its descriptor numbers
// would be other files.
std::string without_jobserver(std::string flags) {
  for (size_t at = 0; (at = flags.find("--jobserver-")) != std::string::npos;) {
    flags.erase(at, flags.find(' ', at) - at);
  }
  return flags;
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
  for (char** each = environ; *each != nullptr; ++each) submitter.environment.emplace_back(*each);
  return submitter;
}

Submitter Submitter::whereabouts() {
  std::error_code removed;
  Submitter submitter{.directory = std::filesystem::current_path(removed), .mounts = read_mount_table()};
  if (const char* proper = std::getenv(kMountVariable)) {
    for (MountRecord& mount : submitter.mounts) {
      if (mount.source == kSandboxMountSource) mount.source = proper;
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

std::vector<std::string> Submitter::portable_environment() const {
  std::vector<std::string> portable;
  for (const std::string& setting : environment) {
    const std::string_view name = std::string_view(setting).substr(0, setting.find('='));
    if (name.empty() || name == setting || is_local(name)) continue;
    portable.push_back(std::ranges::count(kMakeFlags, name) > 0 ? without_jobserver(setting) : setting);
  }
  return portable;
}

std::optional<std::string> Submitter::variable(std::string_view name) const {
  const std::string start = std::string(name) + "=";
  for (const std::string& setting : environment) {
    if (setting.starts_with(start)) return setting.substr(start.size());
  }
  return std::nullopt;
}

}  // namespace wick
