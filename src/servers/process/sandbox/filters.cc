#include "servers/process/sandbox/filters.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <sstream>

#include "platform/linux/mount_table.h"
#include "platform/linux/read_file.h"
#include "preload/index_layout.h"
#include "servers/process/sandbox/given_pipes.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

constexpr pid_t kKeeper = 1;

struct OpenFile {
  FileId id;
  bool reads = false;
  bool writes = false;
  bool appends = false;
  bool is_handed_on = false;  // To the next program that the process starts.
};

struct Leftover {
  pid_t parent = 0;
  ProcessStart started;
  bool is_only_forked = false;  // It has started no program.
  std::string name;
  std::map<int, OpenFile> files;
};

// Unlike the folder `fd`, this can be read for an undumpable process, and never waits for the servers.
std::optional<OpenFile> read_open_file(const fs::path& fdinfo) {
  const std::string text = read_file(AT_FDCWD, fdinfo);
  const size_t flags_at = text.find("flags:");
  if (flags_at == std::string::npos) return std::nullopt;
  const uint64_t flags = std::strtoull(text.c_str() + text.find('\t', flags_at), nullptr, 8);
  const bool is_open = (flags & O_PATH) == 0;
  return OpenFile{{number_after(text, "\nmnt_id:"), number_after(text, "\nino:")},
                  is_open && (flags & O_ACCMODE) != O_WRONLY,
                  is_open && (flags & O_ACCMODE) != O_RDONLY,
                  (flags & O_APPEND) != 0,
                  (flags & O_CLOEXEC) == 0};
}

std::optional<Leftover> read_process(const fs::path& folder, pid_t pid) {
  constexpr int kFieldsBeforeFlags = 4;   // After the parent.
  constexpr int kFieldsBeforeStart = 12;  // After the flags.
  constexpr uint64_t kOnlyForked = 0x40;  // Linux's PF_FORKNOEXEC.
  const std::string text = read_file(AT_FDCWD, folder / "stat");
  const size_t name_at = text.find('(') + 1;
  const size_t name_end = text.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  Leftover process{.started = {0, pid}, .name = text.substr(name_at, name_end - name_at)};
  std::istringstream fields(text.substr(name_end + 1));
  std::string skipped;
  fields >> skipped >> process.parent;
  for (int field = 0; field < kFieldsBeforeFlags; ++field) fields >> skipped;
  uint64_t flags = 0;
  fields >> flags;
  process.is_only_forked = (flags & kOnlyForked) != 0;
  for (int field = 0; field < kFieldsBeforeStart; ++field) fields >> skipped;
  fields >> process.started.first;
  // The first thread may have exited.
  any_numbered_in(folder / "task", [&](const fs::path& thread) {
    std::error_code error;
    for (fs::directory_iterator at(thread / "fdinfo", error), end; at != end; at.increment(error)) {
      if (const std::optional<OpenFile> file = read_open_file(at->path()))
        process.files.emplace(std::atoi(at->path().filename().c_str()), *file);
    }
    return !process.files.empty();
  });
  return process;
}

// Such a process records every pipe that it is given. It is false too if the process is undumpable.
bool has_library(pid_t pid) {
  return read_file(AT_FDCWD, "/proc/" + std::to_string(pid) + "/maps").contains(preload::kLibraryPath);
}

std::set<uint64_t> mounts_of_name_space() {
  std::set<uint64_t> mounts;
  for (const MountRecord& mount : read_mount_table()) {
    if (mount.type == kWickMountType) mounts.insert(number_after(mount.id, ""));
  }
  return mounts;
}

uint64_t mount_of_pipes() {
  std::array<int, 2> ends{-1, -1};
  std::ignore = pipe2(ends.data(), O_CLOEXEC);
  const Descriptor exit(ends[0]);
  const Descriptor entrance(ends[1]);
  return read_open_file("/proc/self/fdinfo/" + std::to_string(exit.get())).value_or(OpenFile()).id.mount;
}

// What a copy of a process's descriptor shows. It shows nothing if the machine forbids taking one.
struct Probe {
  Probe(pid_t pid, int descriptor) {
    const Descriptor copy = copy_descriptor(pid, descriptor);
    struct stat status{};
    if (!copy || fstat(copy.get(), &status) != 0) return;
    is_pipe = S_ISFIFO(status.st_mode);
    is_file = !is_pipe && !S_ISSOCK(status.st_mode);
    is_device = S_ISCHR(status.st_mode);
    if (is_file) return;
    pollfd state{copy.get(), POLLRDHUP, 0};
    has_ended = poll(&state, 1, 0) == 1;
    ioctl(copy.get(), FIONREAD, &unread);
  }

  bool is_pipe = false;
  bool is_file = false;  // Or anything else that nobody feeds.
  bool is_device = false;
  bool has_ended = false;
  int unread = 0;
};

class Census {
 public:
  explicit Census(const JobStreams& streams) : streams_(streams) {
    any_numbered_in("/proc", [&](const fs::path& folder) {
      const pid_t pid = std::atoi(folder.filename().c_str());
      if (auto process = pid == kKeeper ? std::nullopt : read_process(folder, pid))
        processes_.emplace(pid, *std::move(process));
      return false;
    });
    for (const auto& [pid, process] : processes_) {
      children_[process.parent].push_back(pid);
      for (const auto& [number, file] : process.files) {
        if (file.writes) writers_[file.id].push_back(pid);
        if (number == STDIN_FILENO && file.reads && is_inner_pipe(file)) readers_[file.id].push_back(pid);
      }
    }
  }

  Filters filters() {
    Filters found;
    std::set<pid_t> members;
    std::set<pid_t> awaited;
    for (const pid_t orphan : children_[kKeeper]) {
      const std::set<pid_t> group = group_of(orphan);
      const std::optional<Input> input = spent_input_of(orphan, group);
      const auto holds_result = [&](pid_t pid) { return this->holds_result(processes_.at(pid)); };
      // A shell's loop may open its file for each line.
      const auto is_piped_subshell = [&] {
        return processes_.at(orphan).is_only_forked && given().was_given_any(orphan);
      };
      if (!input || (input->unread == 0 && std::ranges::none_of(group, holds_result) && !is_piped_subshell()))
        continue;
      if (is_background(orphan, *input)) continue;
      members.insert(group.begin(), group.end());
      awaited.insert(input->kept_open_by.begin(), input->kept_open_by.end());
      found.unread += input->unread;
      found.name = processes_.at(orphan).name;
    }
    for (const pid_t pid : processes_ | std::views::keys)
      (members.contains(pid) ? found.members : found.others).push_back(pid);
    found.has_draft = std::ranges::any_of(members, [&](pid_t pid) { return has_draft(processes_.at(pid)); });
    found.awaits_others = !std::ranges::includes(members, awaited);
    return found;
  }

 private:
  struct Input {
    uint64_t unread = 0;
    std::vector<pid_t> kept_open_by;
    bool is_named = false;  // A named pipe can serve one filter after another, so its record means little.
  };

  const GivenPipes& given() { return given_ ? *given_ : given_.emplace(); }

  // The next file that a process opens gets the number of the input that it has closed.
  bool has_closed_input(pid_t pid) {
    const std::map<int, OpenFile>& files = processes_.at(pid).files;
    const auto input = files.find(STDIN_FILENO);
    if (input == files.end() || !input->second.reads) return true;
    if (name_space_.contains(input->second.id.mount))
      return input->second.writes || given().was_given_any(pid);
    // A redirection from /dev/null is how a process says that it is no filter.
    const Probe probe(pid, STDIN_FILENO);
    return probe.is_file && !(probe.is_device && input->second.is_handed_on) && given().was_given_any(pid);
  }

  bool is_background(pid_t pid, const Input& input) {
    if (input.unread > 0 || !input.kept_open_by.empty() || input.is_named) return false;
    if (given().was_given_any(pid)) return false;
    const Leftover& process = processes_.at(pid);
    std::vector<FileId> pipes = given_->inherited_by(pid);
    if (!has_closed_input(pid)) {
      pipes.push_back(process.files.at(STDIN_FILENO).id);
    } else if (!given_->are_complete() || !has_library(pid) ||
               (process.is_only_forked && given_->was_any_given_before(process.started))) {
      return false;  // No record says what it has closed.
    }
    return std::ranges::all_of(pipes,
                               [&](const FileId& pipe) { return has_taken_nothing(*given_, pid, pipe); });
  }

  // A script reads through its children.
  bool has_taken_nothing(const GivenPipes& given, pid_t pid, const FileId& pipe) {
    return given.had_no_input(processes_.at(pid).started, pipe) ||
           (given.has_read_nothing(pid, pipe) && std::ranges::all_of(children_[pid], [&](pid_t child) {
              return has_taken_nothing(given, child, pipe);
            }));
  }

  bool is_jobs_stream(const OpenFile& file) const {
    return file.id.mount == pipes_ && std::ranges::count(streams_, file.id.inode) > 0;
  }
  bool is_inner_pipe(const OpenFile& file) const { return file.id.mount == pipes_ && !is_jobs_stream(file); }

  bool holds_result(const Leftover& process) const {
    return std::ranges::any_of(process.files | std::views::values, [&](const OpenFile& file) {
      return file.writes && (is_jobs_stream(file) || name_space_.contains(file.id.mount));
    });
  }

  bool has_draft(const Leftover& process) const {
    return std::ranges::any_of(process.files | std::views::values, [&](const OpenFile& file) {
      return file.writes && !file.appends && name_space_.contains(file.id.mount);
    });
  }

  // The process, its children and those whose standard input it writes, and so on.
  std::set<pid_t> group_of(pid_t first) {
    std::set<pid_t> group;
    for (std::vector<pid_t> next = {first}; !next.empty();) {
      const pid_t pid = next.back();
      next.pop_back();
      if (!group.insert(pid).second) continue;
      std::ranges::copy(children_[pid], std::back_inserter(next));
      for (const OpenFile& file : processes_.at(pid).files | std::views::values) {
        if (file.writes) std::ranges::copy(readers_[file.id], std::back_inserter(next));
      }
    }
    return group;
  }

  // Nothing unless it has an input whose feeder has gone.
  std::optional<Input> spent_input_of(pid_t pid, const std::set<pid_t>& group) {
    const Leftover& process = processes_.at(pid);
    std::optional<Input> input;
    if (has_closed_input(pid)) input.emplace();
    for (const auto& [number, file] : process.files) {
      if (!file.reads || is_jobs_stream(file) || name_space_.contains(file.id.mount)) continue;
      const Probe probe(pid, number);
      const bool is_unnamed = file.id.mount == pipes_;
      // Processes inherit pipes and sockets that they never look at.
      if (number != STDIN_FILENO && (is_unnamed || !probe.is_pipe)) continue;
      std::vector<pid_t> writers;
      if (is_unnamed || probe.is_pipe) writers = writers_[file.id];
      // A pipeline starts its writers first, so one that came later has only inherited the pipe.
      const auto has_inherited = [&](pid_t writer) {
        return !group.contains(writer) && processes_.at(writer).started > process.started;
      };
      if (writers.empty() ? !is_unnamed && !probe.has_ended : !std::ranges::all_of(writers, has_inherited))
        continue;
      if (!input) input.emplace();
      input->unread += probe.unread;
      input->is_named |= probe.is_pipe && !is_unnamed;
      std::ranges::copy(writers, std::back_inserter(input->kept_open_by));
    }
    return input;
  }

  JobStreams streams_;
  std::optional<GivenPipes> given_;  // Read after the processes, so that it has what they have recorded.
  uint64_t pipes_ = mount_of_pipes();
  std::set<uint64_t> name_space_ = mounts_of_name_space();
  std::map<pid_t, Leftover> processes_;
  std::map<pid_t, std::vector<pid_t>> children_;
  std::map<FileId, std::vector<pid_t>> writers_;
  std::map<FileId, std::vector<pid_t>> readers_;  // Only those that have it as their standard input.
};

}  // namespace

Filters find_filters(const JobStreams& streams) { return Census(streams).filters(); }

}  // namespace wick::process
