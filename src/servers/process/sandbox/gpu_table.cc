#include "servers/process/sandbox/gpu_table.h"

#include <fmt/core.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <numeric>
#include <sstream>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

const std::string kLockFile = "/dev/shm/wick-gpus";
constexpr size_t kRecordSize = 40;

Result<Descriptor> lock_machine() {
  // Linux may refuse O_CREAT alone for another user's file.
  if (const Result<Descriptor> made = must_open(AT_FDCWD, kLockFile, O_RDWR | O_CREAT | O_EXCL))
    fchmod(made->get(), 0666);
  Descriptor file = WICK_TRY(must_open(AT_FDCWD, kLockFile, O_RDWR | O_NOFOLLOW));
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0)
    return fail(Code::unavailable, "another processor of this machine has them");
  return file;
}

Descriptor open_process(pid_t pid) { return Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

// It tells a process from a later one with the same id. 0 if /proc does not show it.
uint64_t start_time(const Descriptor& process) {
  constexpr int kFieldsBefore = 19;  // After the name.
  // The id may be another in /proc, if that is of an outer namespace.
  const uint64_t id =
      number_after(read_file(AT_FDCWD, fmt::format("/proc/self/fdinfo/{}", process.get())), "\nPid:");
  const std::string status = read_file(AT_FDCWD, fmt::format("/proc/{}/stat", id));
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsBefore; ++field) fields >> skipped;
  uint64_t time = 0;
  fields >> time;
  return time;
}

// In doubt, it has not.
bool has_ended(pid_t pid, uint64_t started) {
  const Descriptor process = open_process(pid);
  // The last two mean that the id is 0, or is now a thread's.
  if (!process) return errno == ESRCH || errno == EINVAL || errno == ENOENT;
  const uint64_t its_start = start_time(process);
  pollfd end{process.get(), POLLIN, 0};
  return (started != 0 && its_start != 0 && its_start != started) || poll(&end, 1, 0) > 0;
}

}  // namespace

GpuTable GpuTable::claim(Gpus gpus) {
  GpuTable table;
  if (gpus.cards.empty()) return table;
  if (Result<Descriptor> lock = lock_machine()) {
    table.lock_ = std::move(*lock);
    table.uses_.resize(gpus.cards.size());
    table.gpus_ = std::move(gpus);
  } else {
    spdlog::warn("no GPUs are offered: {}", lock.error().message);
  }
  return table;
}

GpuFiles GpuTable::files_of(const Numbers& cards) const {
  GpuFiles files = cards.empty() ? GpuFiles() : gpus_.common;
  for (const uint32_t card : cards)
    files.insert(files.end(), gpus_.cards[card].begin(), gpus_.cards[card].end());
  return files;
}

GpuFiles GpuTable::all_files() const {
  Numbers all(size());
  std::iota(all.begin(), all.end(), 0);
  return files_of(all);
}

// A sandbox's first process is the last to go.
bool GpuTable::Use::is_over() const {
  struct stat status{};
  return !wanted && (!proc || (fstatat(proc.get(), "1", &status, 0) != 0 && errno == ENOENT));
}

// The record is replaced only now, so that it lasts through any number of restarts.
Result<bool> GpuTable::take_over() {
  std::string record(kRecordSize, ' ');
  WICK_TRY(must(pread(lock_.get(), record.data(), record.size(), 0), "read " + kLockFile));
  pid_t earlier = 0;
  uint64_t started = 0;
  std::istringstream(record) >> earlier >> started;
  if (earlier != launcher_ && !has_ended(earlier, started)) return false;
  record = fmt::format("{} {}", launcher_, start_time(open_process(launcher_)));
  record.resize(kRecordSize, ' ');
  WICK_TRY(must(pwrite(lock_.get(), record.data(), record.size(), 0), "write " + kLockFile));
  return true;
}

Result<GpuTable::Numbers> GpuTable::take(uint32_t count, int proc) {
  if (!taken_over_) taken_over_ = WICK_TRY(take_over());
  Numbers cards;
  for (uint32_t card = 0; taken_over_ && card < size() && cards.size() < count; ++card) {
    if (uses_[card].is_over()) cards.push_back(card);
  }
  if (cards.size() < count) return Numbers();
  for (const uint32_t card : cards) uses_[card].proc = WICK_TRY(must_open(proc, ".", O_PATH));
  for (const uint32_t card : cards) uses_[card].wanted = true;
  return cards;
}

void GpuTable::give_back(const Numbers& cards) {
  for (const uint32_t card : cards) uses_[card] = {};
}

void GpuTable::give_back_when_empty(const Numbers& cards) {
  for (const uint32_t card : cards) uses_[card].wanted = false;
}

}  // namespace wick::process
