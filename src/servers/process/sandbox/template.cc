#include "servers/process/sandbox/template.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <glob.h>
#include <mntent.h>
#include <sys/mount.h>

#include "platform/linux/read_file.h"
#include "preload/image.h"
#include "preload/index_layout.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

// The new root is put together here, in a mount that only the launcher sees.
const std::string kStage = "/tmp";

// Installed programs, and what they need in order to run. Nothing that describes the machine or its users.
// clang-format off
constexpr const char* kShown[] = {
    "/usr", "/opt", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/var/cache/fontconfig",
    "/sys/devices/system/cpu", "/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom",
    "/etc/alternatives", "/etc/ld.so.cache", "/etc/localtime", "/etc/os-release", "/etc/locale.alias",
    "/etc/mime.types", "/etc/protocols", "/etc/services", "/etc/fonts", "/etc/povray", "/etc/perl",
    "/etc/python3*", "/etc/java-*", "/etc/ImageMagick-*", "/etc/ssl/certs", "/etc/ssl/openssl.cnf"};

constexpr std::pair<const char*, const char*> kLinks[] = {
    {"/dev/fd", "/proc/self/fd"}, {"/dev/stdin", "fd/0"}, {"/dev/stdout", "fd/1"}, {"/dev/stderr", "fd/2"},
    {"/dev/shm", "/tmp"}, {"/var/tmp", "/tmp"}, {"/etc/mtab", "/proc/self/mounts"}};
// clang-format on

Result<void> show(const std::string& path) {
  const fs::path staged = kStage + path;
  std::error_code error;
  if (fs::exists(fs::symlink_status(staged, error))) return {};
  WICK_TRY(make_unsynced_folders(staged.parent_path()));
  // A link into /usr stays a link, which costs each sandbox nothing.
  const fs::path real = fs::canonical(path, error);
  if (error) return {};
  if (real != path && real.string().starts_with("/usr/")) {
    return must(symlink(real.c_str(), staged.c_str()), "link " + path);
  }
  WICK_TRY(make_mount_point(staged, fs::is_directory(real, error)));
  return bind(path, staged);
}

Result<void> show_installed_programs(const std::vector<std::string>& more) {
  glob_t found{};
  for (const char* pattern : kShown) glob(pattern, found.gl_pathv ? GLOB_APPEND : 0, nullptr, &found);
  const std::vector<std::string> paths(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  globfree(&found);
  for (const std::string& path : paths) WICK_TRY(show(path));
  for (const std::string& path : more) {
    WICK_TRY(must(access(path.c_str(), F_OK), "show " + path + " to jobs"));
    WICK_TRY(show(path));
  }
  return {};
}

Result<void> write_own_files(const std::string& host_name) {
  for (const char* folder : {"/proc", "/tmp", "/wick", "/segments", "/etc", "/dev", "/var"}) {
    WICK_TRY(make_unsynced_folders(kStage + folder));
  }
  for (const auto& [name, target] : kLinks)
    WICK_TRY(must(symlink(target, (kStage + name).c_str()), "make a link"));
  const std::pair<const char*, std::string> files[] = {
      {"/etc/passwd", fmt::format("wick:x:{0}:{0}::/tmp:/bin/sh\nwick:x:{1}:{1}::/tmp:/bin/sh\n"
                                  "nobody:x:65534:65534::/tmp:/bin/sh\n",
                                  kJobIdentity.uid, kJobAccount.uid)},
      {"/etc/group",
       fmt::format("wick:x:{}:\nwick:x:{}:\nnogroup:x:65534:\n", kJobIdentity.gid, kJobAccount.gid)},
      {"/etc/hosts", fmt::format("127.0.0.1 localhost {}\n", host_name)},
      {"/etc/resolv.conf", ""},
      {"/etc/ld.so.preload", preload::kLibraryPath},
      {preload::kLibraryPath, std::string(preload::library_image())},
      {preload::kIndexPath, ""}};
  for (const auto& [name, text] : files) WICK_TRY(write_file(AT_FDCWD, kStage + name, text));
  return {};
}

Result<void> enter_stage() {
  WICK_TRY(bind("/proc", kStage + "/proc"));  // Linux mounts a new one only where one is already visible.
  return change_root(kStage);
}

// Someone's name space, mounted among the installed programs.
std::vector<fs::path> wick_mounts() {
  std::vector<fs::path> paths;
  FILE* table = setmntent("/proc/self/mounts", "re");
  if (table == nullptr) return paths;
  while (const mntent* entry = getmntent(table)) {
    if (entry->mnt_type == std::string_view("fuse.wick")) paths.emplace_back(entry->mnt_dir);
  }
  endmntent(table);
  return paths;
}

// `paths` are the machine's, with no links in them.
Result<void> cover(const std::vector<fs::path>& paths, const std::string& root) {
  for (const fs::path& path : paths) {
    const std::string place = root + path.string();
    if (mount("tmpfs", place.c_str(), "tmpfs", MS_RDONLY, "mode=0") == 0 || errno == ENOENT) continue;
    if (errno != ENOTDIR) return system_error("cannot hide " + path.string() + " from jobs");
    WICK_TRY(bind("/dev/null", place));
  }
  return {};
}

}  // namespace

Result<Template> Template::build(const LauncherOptions& options) {
  Template made;
  made.fuse_device = WICK_TRY(must_open(AT_FDCWD, "/dev/fuse", O_PATH));
  made.filter = WICK_TRY(SyscallFilter::for_every_job());
  made.pinning_filter = WICK_TRY(SyscallFilter::for_pinned_job());
  made.hosts = read_file(AT_FDCWD, "/etc/hosts") + fmt::format("\n127.0.0.1 {}\n", options.host_name);
  made.resolver = read_file(AT_FDCWD, "/etc/resolv.conf");
  std::vector<fs::path> hidden;
  for (const fs::path& path : options.hidden) {
    std::error_code error;
    if (const fs::path real = fs::canonical(path, error); !error) hidden.push_back(real);
  }

  WICK_TRY(must(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "keep mounts private"));
  WICK_TRY(mount_memory(kStage, "mode=755"));
  WICK_TRY(show_installed_programs(options.shown));
  WICK_TRY(cover(hidden, kStage));
  WICK_TRY(write_own_files(options.host_name));
  made.changes_identity =
      geteuid() == 0 && chown((kStage + "/wick").c_str(), kJobAccount.uid, kJobAccount.gid) == 0;
  made.outside = made.changes_identity ? kJobAccount : Identity{geteuid(), getegid()};

  WICK_TRY(enter_stage());
  WICK_TRY(cover(wick_mounts(), ""));
  WICK_TRY(make_read_only("/"));
  WICK_TRY(mount_proc());
  WICK_TRY(mount_memory("/segments", "mode=700"));
  made.proc = WICK_TRY(must_open(AT_FDCWD, "/proc", O_PATH));
  WICK_TRY(
      must(sethostname(options.host_name.data(), std::min<size_t>(options.host_name.size(), HOST_NAME_MAX)),
           "set the host name"));
  return made;
}

}  // namespace wick::process
