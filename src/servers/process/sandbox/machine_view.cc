#include "servers/process/sandbox/machine_view.h"

#include <fcntl.h>
#include <fnmatch.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "client/connect/shown_path.h"
#include "platform/linux/mount_table.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;
using Kind = MachineView::Item::Kind;

constexpr uintmax_t kLargestCopy = 256 << 10;
// Small folders are copied and not mounted, because every sandbox copies and frees each mount under a lock
// that the whole machine shares. A copied file costs only a `statx`, which jobs that start together share.
constexpr size_t kMostCopiedInAFolder = 8;

// clang-format off
// Installed programs, and what they need in order to run.
constexpr const char* kPlaces[] = {
    "/usr", "/opt", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/var/cache/fontconfig",
    "/var/lib/aspell", "/var/lib/gems", "/var/lib/ghc", "/var/lib/ghostscript", "/var/lib/sgml-base",
    "/var/lib/texmf", "/var/lib/xml-core", "/sys/devices/system/cpu", "/sys/devices/system/node",
    "/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom", "/dev/tty"};

// The part of /etc that is about running the machine: its accounts, disks, network and services. No program
// in a job needs it, and even what every user may read there can hold a password.
constexpr const char* kAdministration[] = {
    ".*", "*~", "passwd*", "group*", "shadow*", "gshadow*", "sub[ug]id*", "sudoers*", "security", "pam.*", "skel",
    "selinux", "apparmor*", "polkit-1", "krb5*", "sssd", "ldap", "openldap", "munge", "ssh", "letsencrypt",
    "machine-id", "hostname", "hosts*", "resolv.conf", "network", "netplan", "NetworkManager", "dhcp",
    "wireguard", "openvpn", "wpa_supplicant", "nftables*", "iptables", "ufw", "fstab", "mtab", "crypttab",
    "exports*", "auto.*", "samba", "lvm", "mdadm", "systemd", "init.d", "rc*.d", "cron*", "udev", "dbus-1",
    "kernel", "mod*.d", "sysctl*", "tmpfiles.d", "binfmt.d", "grub*", "log*", "rsyslog*", "apt", "yum*", "dnf",
    "environment*", "cloud", "ansible", "puppet*", "salt", "docker", "kubernetes", "apache2", "nginx",
    "postfix", "exim4", "wick*", "ld.so.preload"};
// clang-format on

bool is_administration(const fs::path& path) {
  const auto matches = [&](const char* pattern) { return fnmatch(pattern, path.filename().c_str(), 0) == 0; };
  return path.parent_path() == "/etc" && std::ranges::any_of(kAdministration, matches);
}

// A job may run as the node's own user, so what Linux would let it read is not the test.
bool is_public(const fs::directory_entry& entry) {
  struct stat status{};
  if (lstat(entry.path().c_str(), &status) != 0) return false;
  if (S_ISDIR(status.st_mode)) return (status.st_mode & S_IROTH) != 0 && (status.st_mode & S_IXOTH) != 0;
  return S_ISLNK(status.st_mode) || (S_ISREG(status.st_mode) && (status.st_mode & S_IROTH) != 0);
}

bool is_wholly_public(const fs::path& folder) {
  return std::ranges::all_of(entries_of(folder), [](const fs::directory_entry& entry) {
    std::error_code error;
    return entry.is_symlink(error) ||
           (is_public(entry) && (!entry.is_directory(error) || is_wholly_public(entry)));
  });
}

// For a folder that is wholly public. What is mounted there stays a mount, so that `Secrets` can judge it.
bool is_worth_copying(const fs::path& folder) {
  std::vector<fs::path> found = {folder};
  for (size_t next = 0; next < found.size() && found.size() <= kMostCopiedInAFolder; ++next) {
    struct statx status{};
    if (statx(AT_FDCWD, found[next].c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
        (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      return false;
    }
    for (const fs::directory_entry& entry : entries_of(found[next])) {
      if (std::error_code error; !entry.is_symlink(error)) found.push_back(entry.path());
    }
  }
  return found.size() <= kMostCopiedInAFolder;
}

}  // namespace

Result<MachineView> MachineView::take(const std::vector<std::string>& more) {
  MachineView view;
  view.mount_table_ = WICK_TRY(must_open(AT_FDCWD, "/proc/self/mountinfo", O_RDONLY));
  for (const char* place : kPlaces) view.add_place(place);
  view.depend_on("/etc", Stamp::Depth::content);
  view.add_settings("/etc");
  for (const std::string& listed : more) {
    const std::string path = without_end_slash(listed);
    WICK_TRY(must(access(path.c_str(), F_OK), "show " + path + " to jobs"));
    // A link on the way may have been switched since the settings were read.
    if (const Result<void> allowed = check_shown_path(path); !allowed) {
      return fail(Code::invalid, "jobs_see " + allowed.error().message);
    }
    view.add_place(path);
  }
  view.mounts_ = view.mounts_within();
  return view;
}

void MachineView::add_place(const fs::path& path) {
  depend_on(path, Stamp::Depth::identity);
  std::error_code error;
  const fs::path real = fs::canonical(path, error);
  if (error) return;
  const auto is_inside_another = [&](const fs::path& place) {
    return std::ranges::any_of(items_, [&](const auto& each) { return is_within(place, each.first); });
  };
  // Inside what is shown already, `path` leads through the machine's own links, and they need their target.
  const fs::path place = is_inside_another(path) ? real : path;
  if (is_inside_another(place)) return;
  std::erase_if(items_, [&](const auto& each) { return is_within(each.first, place); });
  // A link into /usr stays a link, which costs each sandbox nothing.
  items_[place] = {real != place && is_within(real, "/usr") && place != "/usr" ? Kind::link : Kind::bind,
                   real};
}

// A large folder with no secret in it is one mount. Any other is rebuilt from its public entries. The caller
// has noted the folder's stamp.
void MachineView::add_settings(const fs::path& folder) {
  for (const fs::directory_entry& entry : entries_of(folder)) {
    std::error_code error;
    const fs::path& path = entry.path();
    if (is_administration(path)) continue;
    if (entry.is_symlink(error)) {
      items_[path] = {Kind::link, fs::read_symlink(path, error)};
      continue;
    }
    depend_on(path, Stamp::Depth::content);
    if (!is_public(entry)) continue;
    if (!entry.is_directory(error)) {
      items_[path] = {entry.file_size(error) > kLargestCopy ? Kind::bind : Kind::copy, path};
    } else if (!is_wholly_public(path)) {
      add_settings(path);
    } else if (is_worth_copying(path)) {
      items_[path] = {Kind::folder, path};
      add_settings(path);
    } else {
      items_[path] = {Kind::bind, path};
    }
  }
}

MachineView::Stamp MachineView::Stamp::of(const std::string& path, Depth depth) {
  // Unlike `stat`, this has an automounter mount the path.
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_CTIME, &status) != 0)
    return {depth};
  const int64_t changed = status.stx_ctime.tv_sec * 1'000'000'000 + status.stx_ctime.tv_nsec;
  return {depth, uint64_t{status.stx_dev_major} << 32 | status.stx_dev_minor, status.stx_ino,
          depth == Depth::content ? changed : 0};
}

void MachineView::depend_on(const std::string& path, Stamp::Depth depth) {
  stamps_.emplace_back(path, Stamp::of(path, depth));
}

bool MachineView::shows(const fs::path& path) const {
  return std::ranges::any_of(items_, [&](const auto& each) {
    return each.second.kind == Kind::bind && is_within(path, each.second.source);
  });
}

std::vector<std::string> MachineView::mounts_within() const {
  std::vector<std::string> found;
  for (const MountRecord& mount : read_mount_table()) {
    if (shows(mount.folder)) {
      found.push_back(mount.id + mount.device + mount.root.string() + mount.folder.string());
    }
  }
  return found;
}

bool MachineView::is_current() {
  pollfd table{mount_table_.get(), POLLPRI, 0};
  if (poll(&table, 1, 0) != 0 && mounts_within() != mounts_) return false;
  return std::ranges::all_of(
      stamps_, [](const auto& each) { return Stamp::of(each.first, each.second.depth) == each.second; });
}

}  // namespace wick::process
