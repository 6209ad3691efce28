#include "client/connect/lock_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <map>
#include <set>
#include <sstream>

#include "platform/linux/read_file.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostAncestors = 64;

std::string folder_path() { return fmt::format("/dev/shm/wick-locks-{}", geteuid()); }

// Ends the name of each note, since a process's number means nothing in another PID namespace.
std::string pid_namespace() {
  std::error_code error;
  return " " + fs::read_symlink("/proc/self/ns/pid", error).string();
}

// Every user can make files in /dev/shm, and whoever knows a claim's id can end the claim.
bool is_own_folder(const std::string& path) {
  struct stat status = {};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid() &&
         (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

// Its entries may come and go meanwhile.
std::vector<fs::path> paths_in(const std::string& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); !error && each != fs::directory_iterator();
       each.increment(error))
    paths.push_back(each->path());
  return paths;
}

std::map<fs::path, HeldLock> read_notes() {
  std::map<fs::path, HeldLock> notes;
  if (!is_own_folder(folder_path())) return notes;
  for (const fs::path& path : paths_in(folder_path())) {
    HeldLock lock;
    if (std::istringstream(path.filename()) >> lock.cluster >> lock.device >> lock.inode >> lock.process >>
        lock.claim)
      notes.emplace(path, std::move(lock));
  }
  return notes;
}

std::set<pid_t> self_and_ancestors() {
  constexpr std::string_view kLabel = "\nPPid:";
  std::set<pid_t> line;
  for (pid_t process = getpid();
       process != 0 && line.size() < kMostAncestors && line.insert(process).second;) {
    const std::string status = read_file(AT_FDCWD, fmt::format("/proc/{}/status", process));
    const size_t at = status.find(kLabel);
    if (at == std::string::npos) break;
    process = static_cast<pid_t>(std::strtol(status.c_str() + at + kLabel.size(), nullptr, 10));
  }
  return line;
}

using OpenFiles = std::set<std::pair<std::string, uint64_t>>;  // Devices and inode numbers.

// With no mask Linux asks the file system nothing.
OpenFiles files_of(pid_t process) {
  OpenFiles files;
  for (const fs::path& path : paths_in(fmt::format("/proc/{}/fd", process))) {
    if (struct statx status = {}; statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) == 0)
      files.emplace(fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor), status.stx_ino);
  }
  return files;
}

}  // namespace

LockNote::LockNote(const HeldLock& lock) {
  const std::string folder = folder_path();
  std::string path = fmt::format("{}/{} {} {} {} {} {}{}", folder, lock.cluster, lock.device, lock.inode,
                                 lock.process, lock.claim, lock.owner, pid_namespace());
  mkdir(folder.c_str(), S_IRWXU);
  if (is_own_folder(folder) && mknod(path.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) == 0)
    path_ = std::move(path);
}

LockNote::~LockNote() {
  if (!path_.empty()) unlink(path_.c_str());
}

bool LockNote::was_read() const {
  struct stat status = {};
  return stat(path_.c_str(), &status) == 0 && status.st_size > 0;
}

void clear_old_lock_notes(const std::string& device) {
  const std::string here = pid_namespace();
  for (const auto& [path, lock] : read_notes()) {
    const bool has_ended =
        here != " " && path.native().ends_with(here) && kill(lock.process, 0) != 0 && errno == ESRCH;
    // Linux gives a device's number out again only once nobody has a file open on it.
    if (lock.device == device || has_ended) unlink(path.c_str());
  }
}

std::vector<uint64_t> callers_locks(const Login& login) {
  const std::map<fs::path, HeldLock> notes = read_notes();
  if (notes.empty()) return {};
  const std::set<pid_t> line = self_and_ancestors();
  std::map<pid_t, OpenFiles> open;
  std::set<uint64_t> claims;
  for (const auto& [path, lock] : notes) {
    if (!line.contains(lock.process) || lock.cluster != login.file_pass.port.text()) continue;
    if (!open.contains(lock.process)) open[lock.process] = files_of(lock.process);
    // A dead mount withdraws no note, and a live one hears of a close only afterwards.
    if (!open[lock.process].contains({lock.device, lock.inode})) continue;
    std::ignore = truncate(path.c_str(), 1);
    claims.insert(lock.claim);
  }
  return {claims.begin(), claims.end()};
}

}  // namespace wick
