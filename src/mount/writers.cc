#include "mount/writers.h"

#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <set>

#include "mount/detached.h"
#include "mount/proc_folder.h"

namespace wick::mount {
namespace {

constexpr size_t kMaxWriters = 64;
constexpr size_t kMostDescriptorsOnLoop = 256;
// Only a process that is in `execve` keeps a search waiting this long.
constexpr Duration kSearchLimit = 1s;

// Runs `search(proc)` where it may be left behind, and then gives an empty value.
template <typename Search>
auto search_aside(const Processes& processes, const Search& search) {
  using Value = std::invoke_result_t<Search, const ProcFolder&>;
  auto found = std::make_shared<Value>();
  const bool ended = run_detached(processes.loop(), processes.loop().now() + kSearchLimit,
                                  [=, folder = processes.folder()] { *found = search(*folder); });
  return ended ? std::move(*found) : Value();
}

bool writes_through(const ProcFolder& proc, pid_t process, std::string_view descriptor, uint64_t number) {
  const std::string info = proc.read(process, fmt::format("fdinfo/{}", descriptor));
  return field(info, "ino") == number && (field(info, "flags", 8) & O_ACCMODE) != O_RDONLY;
}

bool has_descriptor(const ProcFolder& proc, pid_t process, uint64_t number) {
  return std::ranges::any_of(proc.list(process, "fdinfo"), [&](const std::string& name) {
    return writes_through(proc, process, name, number);
  });
}

bool has_mapping(const ProcFolder& proc, pid_t process, uint64_t number) {
  if (is_in_execve(proc.read(process, "status"))) return false;
  const std::string column = fmt::format(" {} ", number);
  std::istringstream lines(proc.read(process, "maps"));
  for (std::string line; std::getline(lines, line);) {
    if (line.contains(column) && (line.contains(" rw-s ") || line.contains(" -w-s "))) return true;
  }
  return false;
}

// These two requests are newer than Debian 12's headers: Linux 6.11 and 6.15.
struct ProcessInfo {
  static constexpr uint64_t kExit = 1 << 3;
  uint64_t mask = kExit;
  std::array<uint32_t, 13> unused = {};
  int32_t exit_status = 0;
};
constexpr unsigned long kProcessFromNamespace = _IOR(0xb7, 7, int);
constexpr unsigned long kProcessInfo = _IOWR(0xff, 11, ProcessInfo);

Descriptor open_process(const ProcFolder& proc, pid_t process) {
  // The last of these is its number in its own namespace, which may lie below the mount's.
  const std::string status = proc.read(process, "status");
  const size_t line_end = status.find('\n', status.find("\nNSpid:") + 1);
  pid_t inner = 0;
  std::istringstream(status.substr(status.rfind('\t', line_end) + 1)) >> inner;
  const Descriptor space(proc.open(process, "ns/pid"));
  return Descriptor(
      static_cast<int>(syscall(SYS_pidfd_open, ioctl(space.get(), kProcessFromNamespace, inner), 0)));
}

std::optional<int> status_of_reaped(const Descriptor& process) {
  ProcessInfo info;
  if (ioctl(process.get(), kProcessInfo, &info) != 0 || (info.mask & ProcessInfo::kExit) == 0)
    return std::nullopt;
  return info.exit_status;
}

// Programs end their helpers with these, and a pipeline ends its earlier commands with SIGPIPE.
bool is_dismissal(const Death& death) {
  return death.signal == SIGPIPE || death.signal == SIGTERM || death.signal == SIGHUP;
}

enum class Stream : uint8_t { other, output, error };

Stream stream_of(const ProcFolder& proc, pid_t process, uint64_t number) {
  if (writes_through(proc, process, "1", number)) return Stream::output;
  return writes_through(proc, process, "2", number) ? Stream::error : Stream::other;
}

}  // namespace

void Writers::opened_by(pid_t thread, int flags) {
  mappable_ = mappable_ || (flags & O_ACCMODE) == O_RDWR;
  note(thread);
}

void Writers::written_by(pid_t thread) {
  awaits_more_ = false;
  note(thread);
}

// Linux does not say whose pages these are, but a dying process waits here until its own have been written.
void Writers::written_through_mapping() {
  mapping_written_ = true;
  check_mappers();
  for (const pid_t child : processes_.folder()->descendants(all())) {
    const std::optional<Death> death = processes_.death_of(child);
    killed_ = killed_ || (death && death->only_forked && !death->over && !is_dismissal(*death));
  }
}

void Writers::clear() {
  threads_.clear();
  mappers_.clear();
  mapping_written_ = false;
}

void Writers::note(pid_t thread) {
  if (thread == 0 || threads_.contains(thread)) return;
  // The lowest is most likely the opener, and the next most likely to have ended.
  if (threads_.size() == kMaxWriters) threads_.erase(std::next(threads_.begin()));
  threads_.emplace(thread, processes_.process_of(thread));
}

std::vector<pid_t> Writers::all() const {
  const auto processes = threads_ | std::views::values;
  const std::set<pid_t> distinct(processes.begin(), processes.end());
  return {distinct.begin(), distinct.end()};
}

bool Writers::includes(pid_t process) const { return std::ranges::binary_search(all(), process); }

bool Writers::last_close(pid_t thread, bool empty) {
  const ProcFolder& proc = *processes_.folder();
  const std::string status = proc.read(thread, "status");
  const auto process = static_cast<pid_t>(field(status, "Tgid"));
  const bool is_writer = threads_.contains(thread) || includes(process);
  if (const std::optional<Death> death = is_exiting(status) ? processes_.death_of(thread) : std::nullopt) {
    killed_ = killed_ || is_writer;
    if (!is_writer) heir_died(*death, empty);
    return false;
  }
  // A lone thread that is waiting here cannot enter `execve`, so it needs no search aside.
  const bool alone = field(status, "Threads") == 1 && field(status, "FDSize") <= kMostDescriptorsOnLoop &&
                     !is_in_execve(status) && !mappable_ && all() == std::vector{process} &&
                     proc.descendants({process}).empty();
  if (alone) return !has_descriptor(proc, process, number_);
  // An heir knows nothing of the others that inherited the file.
  if (is_writer && !can_write(empty)) return true;
  if (mappable_ && !is_exiting(status) && !is_in_execve(status)) watch_if_mapping(thread, process);
  return false;
}

// Its own descriptors have gone by now, so its parent's tell what the file was to it.
void Writers::heir_died(const Death& death, bool empty) {
  if (death.signal == SIGPIPE) return;
  const Stream stream = search_aside(processes_, [parent = death.parent, number = number_](const auto& proc) {
    return stream_of(proc, parent, number);
  });
  if (stream == Stream::error) return;
  if (is_dismissal(death)) {
    // What remains is a command that was cut short, as by `timeout`.
    const bool helper = death.in_background || death.only_forked || (!empty && includes(death.parent));
    awaits_more_ = awaits_more_ || !helper;
  } else if (death.signal == SIGKILL && death.parent == 1) {
    awaits_more_ = awaits_more_ || empty;  // A job's leftovers are killed when its command ends.
  } else {
    awaits_more_ = true;
    killed_ = killed_ || (!empty && (stream == Stream::output || mapping_written_));
  }
}

bool Writers::can_write(bool empty) const {
  return search_aside(processes_, [=, writers = all(), number = number_,
                                   mappable = mappable_](const auto& proc) {
    const auto holds = [&](pid_t writer) {
      return has_descriptor(proc, writer, number) || (mappable && has_mapping(proc, writer, number));
    };
    // Any other descriptor of a file that has been written was probably inherited by accident, and may stay
    // open for days.
    const auto was_given = [&](pid_t heir) {
      return empty ? has_descriptor(proc, heir, number) : stream_of(proc, heir, number) != Stream::other;
    };
    return std::ranges::any_of(writers, holds) || std::ranges::any_of(proc.descendants(writers), was_given);
  });
}

void Writers::watch_if_mapping(pid_t thread, pid_t process) {
  if (mappers_.contains(process) || mappers_.size() == kMaxWriters) return;
  auto mapper = search_aside(processes_, [process, number = number_](const auto& proc) {
    return has_mapping(proc, process, number) ? std::optional(open_process(proc, process)) : std::nullopt;
  });
  if (!mapper) return;
  note(thread);
  mappers_.emplace(process, *std::move(mapper));
}

void Writers::forget_former_mappers() {
  std::vector<pid_t> former;
  for (const pid_t process : mappers_ | std::views::keys) {
    const auto unmapped = [process, number = number_](const auto& proc) {
      return !has_mapping(proc, process, number);
    };
    if (search_aside(processes_, unmapped)) former.push_back(process);
  }
  check_mappers();
  for (const pid_t process : former) mappers_.erase(process);
}

void Writers::check_mappers() {
  for (const auto& [process, handle] : mappers_) {
    // In this order, since it can be reaped meanwhile.
    const bool dying = processes_.death_of(process).has_value();
    const bool gone = processes_.folder()->read(process, "status").empty();
    const std::optional<int> status = status_of_reaped(handle);
    killed_ = killed_ || dying || (status && WIFSIGNALED(*status));
    mapper_vanished_ = mapper_vanished_ || (gone && !status);
  }
}

}  // namespace wick::mount
