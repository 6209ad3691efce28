#include "mount/fuse/processes.h"

#include <algorithm>
#include <csignal>
#include <iterator>
#include <ranges>
#include <sstream>

#include "mount/fuse/detached.h"
#include "mount/fuse/proc_folder.h"

namespace wick::mount {
namespace {

// How long another process's descriptor is waited for. Only one that is in `execve` takes any time.
constexpr Duration kPatienceWithProc = 1s;

// A thread's id is assumed to keep its meaning for this long, since Linux uses all other ids before it reuses
// one.
constexpr Duration kThreadStaysFor = 50ms;

constexpr int kMostAncestors = 64;
// A copy that is missed only publishes its file early.
constexpr size_t kMostDescriptors = 1024;

// The numbers in a `stat` file, by their place in proc(5).
class StatColumns {
 public:
  explicit StatColumns(const std::string& stat) {
    std::istringstream text(stat.substr(stat.rfind(')') + 1));
    columns_.assign(std::istream_iterator<std::string>(text), {});
  }

  // This is also 0 if Linux hides the process's exit code from the mount.
  int death_signal() const { return static_cast<int>(at(52) & 0x7f); }
  Duration run_time() const { return Duration(1s) / sysconf(_SC_CLK_TCK) * (at(14) + at(15)); }
  Duration start_time() const { return Duration(1s) / sysconf(_SC_CLK_TCK) * at(22); }

 private:
  uint64_t at(size_t place) const {
    return place - 3 < columns_.size() ? std::strtoul(columns_[place - 3].c_str(), nullptr, 10) : 0;
  }

  std::vector<std::string> columns_;
};

// The last thread to let go of the files may have been ending by itself when the signal came.
int death_signal(const ProcFolder& proc, pid_t thread) {
  return std::max(StatColumns(proc.read(thread, fmt::format("task/{}/stat", thread))).death_signal(),
                  StatColumns(proc.read(thread, "stat")).death_signal());
}

// The file has the same number on a workstation's other mounts.
bool writes_through(const ProcFolder& proc, pid_t thread, int descriptor, const FileIdentity& file) {
  const std::string info = proc.read(thread, fmt::format("fdinfo/{}", descriptor));
  return field(info, "ino") == file.number && (field(info, "flags", 8) & O_ACCMODE) != O_RDONLY &&
         (file.device.empty() || proc.device_of(thread, fmt::format("fd/{}", descriptor)) == file.device);
}

}  // namespace

Processes::Processes(LinuxLoop& loop, int proc_descriptor, bool for_job, std::string device)
    : loop_(loop),
      folder_(std::make_shared<ProcFolder>(proc_descriptor)),
      for_job_(for_job),
      device_(std::move(device)) {}

pid_t Processes::process_of(pid_t thread) const {
  if (last_.thread != thread || loop_.now() >= last_.until) {
    const auto process = static_cast<pid_t>(field(folder_->read(thread, "status"), "Tgid"));
    last_ = {thread, process != 0 ? process : thread, loop_.now() + kThreadStaysFor};
  }
  return last_.process;
}

pid_t Processes::parent_of(pid_t process) const {
  return static_cast<pid_t>(field(folder_->read(process, "status"), "PPid"));
}

std::set<pid_t> Processes::children_of(pid_t process) const {
  std::set<pid_t> children;
  for (const pid_t thread : folder_->numbers(fmt::format("{}/task", process))) {
    for (const pid_t child : folder_->children(process, thread)) children.insert(child);
  }
  return children;
}

bool Processes::is_or_descends_from(pid_t process, const std::function<bool(pid_t)>& is_wanted) const {
  for (int depth = 0; depth < kMostAncestors; ++depth, process = parent_of(process)) {
    if ((process != 0 || depth == 0) && is_wanted(process)) return true;
    if (process == 0) break;
  }
  return false;
}

Closer Processes::closer(pid_t thread) const {
  const std::string status = folder_->read(thread, "status");
  const auto process = static_cast<pid_t>(field(status, "Tgid"));
  if (is_exiting(status))
    return {process, Closer::Stage::exiting, status.empty() ? 0 : death_signal(*folder_, thread)};
  return {process, is_in_execve(status) ? Closer::Stage::in_execve : Closer::Stage::running};
}

bool Processes::has_ended(pid_t process) const { return is_exiting(folder_->read(process, "status")); }

bool Processes::may_inspect(pid_t thread) const { return folder_->may_inspect(thread); }

Duration Processes::started_after_boot(pid_t process) const {
  return StatColumns(folder_->read(process, "stat")).start_time();
}

bool Processes::writes_to(pid_t thread, int descriptor, uint64_t inode_number) const {
  return writes_through(*folder_, thread, descriptor, {device_, inode_number});
}

bool Processes::any_descriptor_writes_to(pid_t thread, uint64_t inode_number) const {
  const std::vector<int> descriptors = folder_->numbers(fmt::format("{}/fdinfo", thread));
  return std::ranges::any_of(descriptors | std::views::take(kMostDescriptors),
                             [&](int descriptor) { return writes_to(thread, descriptor, inode_number); });
}

bool Processes::has_as_standard_error(pid_t process, uint64_t inode_number) const {
  const auto found = std::make_shared<bool>();
  const auto look = [=, proc = folder_, file = FileIdentity{device_, inode_number}] {
    *found = writes_through(*proc, process, STDERR_FILENO, file);
  };
  return run_detached(loop_, loop_.now() + kPatienceWithProc, look) && *found;
}

// This runs on a separate thread, because one of the process's threads may hold the lock on its mappings
// while it waits for the mount.
bool Processes::has_mapped(pid_t process, uint64_t inode_number) const {
  const auto found = std::make_shared<bool>();
  const auto look = [=, proc = folder_] {
    *found = proc->read(process, "maps").contains(fmt::format(" {} ", inode_number));
  };
  return run_detached(loop_, loop_.now() + kPatienceWithProc, look) && *found;
}

bool Processes::told_to_end(pid_t thread) const {
  // Linux turns every signal that will kill into a pending SIGKILL.
  constexpr uint64_t kEnding = 1 << (SIGKILL - 1) | 1 << (SIGINT - 1) | 1 << (SIGTERM - 1);
  const std::string status = folder_->read(thread, "status");
  if (status.empty()) return true;
  const uint64_t pending = field(status, "SigPnd", 16) | field(status, "ShdPnd", 16);
  return !is_exiting(status) && (pending & ~field(status, "SigBlk", 16) & kEnding) != 0;
}

ThreadState Processes::state_of(pid_t thread) const {
  const std::string status = folder_->read(thread, "status");
  if (status.empty()) return errno == ENOENT || errno == ESRCH ? ThreadState::at_rest : ThreadState::runnable;
  if (status.contains("\nState:\tR")) return ThreadState::runnable;
  return status.contains("\nState:\tD") ? ThreadState::blocked : ThreadState::at_rest;
}

std::optional<Duration> Processes::run_time(pid_t thread) const {
  const auto stat = std::make_shared<std::string>();
  const auto look = [=, proc = folder_] { *stat = proc->read(thread, fmt::format("task/{}/stat", thread)); };
  if (!run_detached(loop_, loop_.now() + kPatienceWithProc, look) || stat->empty()) return std::nullopt;
  return StatColumns(*stat).run_time();
}

}  // namespace wick::mount
