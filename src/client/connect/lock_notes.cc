#include "client/connect/lock_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>
#include <sstream>

namespace wick {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTopic = "locks";

std::map<fs::path, HeldLock> read_notes() {
  std::map<fs::path, HeldLock> notes;
  for (const fs::path& path : notes_on(kTopic)) {
    HeldLock lock;
    if (std::istringstream(path.filename()) >> lock.cluster >> lock.device >> lock.inode >> lock.process >>
        lock.claim)
      notes.emplace(path, std::move(lock));
  }
  return notes;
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

LockNote::LockNote(const HeldLock& lock)
    : Note(kTopic, fmt::format("{} {} {} {} {} {}", lock.cluster, lock.device, lock.inode, lock.process,
                               lock.claim, lock.owner)) {}

void clear_old_lock_notes(const std::string& device) {
  for (const auto& [path, lock] : read_notes()) {
    // Linux gives a device's number out again only once nobody has a file open on it.
    if (lock.device == device || has_ended(path, lock.process)) unlink(path.c_str());
  }
}

std::vector<uint64_t> callers_locks(const Login& login) {
  const std::map<fs::path, HeldLock> notes = read_notes();
  if (notes.empty()) return {};
  const std::vector<pid_t> line = self_and_ancestors();
  std::map<pid_t, OpenFiles> open;
  std::set<uint64_t> claims;
  for (const auto& [path, lock] : notes) {
    if (std::ranges::count(line, lock.process) == 0 || lock.cluster != login.file_pass.port.text()) continue;
    if (!open.contains(lock.process)) open[lock.process] = files_of(lock.process);
    // A dead mount withdraws no note, and a live one hears of a close only afterwards.
    if (!open[lock.process].contains({lock.device, lock.inode})) continue;
    std::ignore = truncate(path.c_str(), 1);
    claims.insert(lock.claim);
  }
  return {claims.begin(), claims.end()};
}

}  // namespace wick
