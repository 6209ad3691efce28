#include "servers/process/sandbox/system.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>

namespace wick::process {

Result<void> must(long result, std::string_view what) {
  if (result >= 0) return {};
  const int number = errno;
  return system_error(fmt::format("cannot {}", what), number);
}

Result<Descriptor> must_open(int folder, const std::string& path, int flags) {
  const std::string what = "open " + path;
  Descriptor file(openat(folder, path.c_str(), flags | O_CLOEXEC, 0644));
  WICK_TRY(must(file.get(), what));
  return file;
}

Result<void> write_file(int folder, const std::string& path, std::string_view text) {
  const Descriptor file = WICK_TRY(must_open(folder, path, O_WRONLY | O_CREAT | O_TRUNC));
  return must(write(file.get(), text.data(), text.size()), "write " + path);
}

uint64_t number_after(const std::string& text, std::string_view label, int base) {
  const size_t at = text.find(label);
  return at == std::string::npos ? 0 : std::strtoull(text.c_str() + at + label.size(), nullptr, base);
}

bool has_signal(const std::string& status, std::string_view label, int signal) {
  return (number_after(status, label, 16) >> (signal - 1) & 1) != 0;
}

pid_t fork_into(uint64_t namespaces) {
  return static_cast<pid_t>(syscall(SYS_clone, namespaces | SIGCHLD, nullptr, nullptr, nullptr, nullptr));
}

Result<void> map_identity(int proc, const std::string& process, Identity outside, Identity inside) {
  WICK_TRY(write_file(proc, process + "/setgroups", "deny"));
  WICK_TRY(write_file(proc, process + "/uid_map", fmt::format("{} {} 1", inside.uid, outside.uid)));
  return write_file(proc, process + "/gid_map", fmt::format("{} {} 1", inside.gid, outside.gid));
}

std::vector<std::filesystem::directory_entry> entries_of(const std::filesystem::path& folder) {
  std::vector<std::filesystem::directory_entry> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder, error), end; at != end; at.increment(error)) {
    entries.push_back(*at);
  }
  return entries;
}

Result<void> make_unsynced_folders(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return system_error("cannot make " + path.string(), error.value());
  return {};
}

Result<void> make_mount_point(const std::string& path, bool folder) {
  return folder ? make_unsynced_folders(path) : write_file(AT_FDCWD, path, "");
}

Result<void> change_root(const std::string& path) {
  WICK_TRY(must(chdir(path.c_str()), "enter the jobs' root"));
  WICK_TRY(must(syscall(SYS_pivot_root, ".", "."), "change the root"));
  return must(umount2(".", MNT_DETACH), "let go of the old root");
}

Result<void> mount_memory(const std::string& path, const std::string& options) {
  return must(mount("tmpfs", path.c_str(), "tmpfs", MS_NOSUID | MS_NODEV, options.c_str()), "mount " + path);
}

Result<void> mount_proc() {
  return must(mount("proc", "/proc", "proc", MS_NOSUID | MS_NODEV | MS_NOEXEC, nullptr),
              "mount a new /proc, which a container that hides parts of its own does not allow");
}

Result<void> bind(const std::string& from, const std::string& to) {
  return must(mount(from.c_str(), to.c_str(), nullptr, MS_BIND | MS_REC, nullptr),
              "show " + from + " to jobs");
}

Result<void> make_read_only(const std::string& path) {
  mount_attr attributes{.attr_set = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID};
  return must(mount_setattr(AT_FDCWD, path.c_str(), AT_RECURSIVE, &attributes, sizeof attributes),
              "make " + path + " read-only, which needs Linux 5.12 or later");
}

Descriptor copy_descriptor(pid_t process, int descriptor) {
  const Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  return Descriptor(static_cast<int>(syscall(SYS_pidfd_getfd, handle.get(), descriptor, 0)));
}

}  // namespace wick::process
