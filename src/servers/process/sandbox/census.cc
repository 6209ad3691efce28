#include "servers/process/sandbox/census.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <ranges>
#include <set>
#include <sstream>
#include <vector>

#include "platform/linux/mount_table.h"
#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

constexpr pid_t kKeeper = 1;

// The calls in which a thread waits for a time, or for another process.
constexpr std::array kWaits = {
    SYS_nanosleep,   SYS_clock_nanosleep, SYS_pause,  SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
    SYS_wait4,       SYS_waitid,          SYS_futex,  SYS_futex_waitv,   SYS_restart_syscall,
    SYS_poll,        SYS_ppoll,           SYS_select, SYS_pselect6,      SYS_epoll_wait,
    SYS_epoll_pwait, SYS_epoll_pwait2,    SYS_accept, SYS_accept4,       SYS_recvfrom,
    SYS_recvmsg,     SYS_recvmmsg,        SYS_msgrcv, SYS_semop,         SYS_semtimedop,
    SYS_flock,       SYS_mq_timedreceive};
// A thread that waits in a write is never at rest, since it has output that nobody has taken.
constexpr std::array kReads = {SYS_read, SYS_readv, SYS_splice};

struct OpenFile {
  uint64_t mount = 0;
  uint64_t inode = 0;
  uint64_t flags = 0;

  bool reads() const { return (flags & O_PATH) == 0 && (flags & O_ACCMODE) != O_WRONLY; }
  bool writes() const { return (flags & O_PATH) == 0 && (flags & O_ACCMODE) != O_RDONLY; }
};

struct OpenFiles {
  fs::path thread;
  std::map<int, OpenFile> by_descriptor;
};

// Unlike the folder `fd`, this can be read for an undumpable process, and never waits for the servers.
OpenFiles read_open_files(const fs::path& thread) {
  OpenFiles files{.thread = thread};
  any_numbered_in(thread / "fdinfo", [&](const fs::path& fdinfo) {
    const std::string text = read_file(AT_FDCWD, fdinfo);
    if (!text.empty()) {
      files.by_descriptor[std::atoi(fdinfo.filename().c_str())] = {
          number_after(text, "\nmnt_id:"), number_after(text, "\nino:"), number_after(text, "flags:", 8)};
    }
    return false;
  });
  return files;
}

std::string path_of(const fs::path& thread, uint64_t descriptor) {
  std::error_code error;
  return fs::read_symlink(thread / "fd" / std::to_string(descriptor), error);
}

bool is_resting(const fs::path& thread, const std::string& status, bool& is_asleep) {
  if (status.contains("\nState:\tT")) return true;
  std::istringstream call(read_file(AT_FDCWD, thread / "syscall"));
  long number = -1;
  uint64_t descriptor = 0;
  // A process that has made itself undumpable shows no call.
  if (call.view().empty()) return status.contains("\nState:\tS");
  if (!(call >> number >> std::hex >> descriptor)) return false;
  is_asleep |= number == SYS_nanosleep || number == SYS_clock_nanosleep || number == SYS_restart_syscall;
  if (std::ranges::count(kWaits, number) > 0) return true;
  // A named pipe looks like a file, except for where in Linux its user sleeps.
  const std::string place = read_file(AT_FDCWD, thread / "wchan");
  if (place.contains("pipe_read") || place.contains("fifo_") || place.contains("wait_for_partner"))
    return true;
  if (std::ranges::count(kReads, number) == 0) return false;
  // This avoids `stat`, which on a file of the name space may wait for the servers.
  const std::string file = path_of(thread, descriptor);
  return !file.empty() && (!file.starts_with('/') || file.starts_with("/dev/"));
}

// Nothing for a zombie. Its first thread may have exited before the others.
std::optional<SeenProcess> read_process(const fs::path& folder, OpenFiles& files) {
  constexpr size_t kParentField = 1;  // These count from the one after the name.
  constexpr size_t kFirstTimeField = 11;
  constexpr size_t kTimeFields = 4;
  constexpr size_t kStartField = 19;
  const std::string text = read_file(AT_FDCWD, folder / "stat");
  const size_t name_at = text.find('(') + 1;
  const size_t name_end = text.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream rest(text.substr(name_end + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
  if (fields.size() <= kStartField) return std::nullopt;
  SeenProcess process{.parent = std::atoi(fields[kParentField].c_str()),
                      .name = text.substr(name_at, name_end - name_at),
                      .started = number_after(fields[kStartField], "")};
  for (size_t field = 0; field < kTimeFields; ++field)
    process.ticks += number_after(fields[kFirstTimeField + field], "");

  bool lives = false;
  any_numbered_in(folder / "task", [&](const fs::path& thread) {
    const std::string status = read_file(AT_FDCWD, thread / "status");
    if (status.empty() || status.contains("\nState:\tZ")) return false;
    lives = true;
    process.switches += number_after(status, "\nPid:") + number_after(status, "\nvoluntary_ctxt_switches:");
    process.is_doomed |= has_signal(status, "\nShdPnd:", SIGKILL);
    process.is_resting =
        process.is_resting && !process.is_doomed && is_resting(thread, status, process.is_asleep);
    if (files.by_descriptor.empty()) files = read_open_files(thread);
    return false;
  });
  return lives ? std::optional(process) : std::nullopt;
}

std::set<uint64_t> mounts_of_name_space() {
  std::set<uint64_t> mounts;
  for (const MountRecord& mount : read_mount_table()) {
    if (mount.type == kWickMountType) mounts.insert(number_after(mount.id, ""));
  }
  return mounts;
}

enum class Conduit : uint8_t { none, pipe, named_pipe, socket };

// Only a named pipe needs the copy, which a machine may forbid.
Conduit conduit_at(pid_t pid, const OpenFiles& files, int descriptor) {
  const std::string path = path_of(files.thread, descriptor);
  if (path.starts_with("pipe:")) return Conduit::pipe;
  if (path.starts_with("socket:")) return Conduit::socket;
  struct stat status{};
  if (fstat(copy_descriptor(pid, descriptor).get(), &status) != 0) return Conduit::none;
  return S_ISFIFO(status.st_mode)   ? Conduit::named_pipe
         : S_ISSOCK(status.st_mode) ? Conduit::socket
                                    : Conduit::none;
}

bool is_awaited(const Census& census, pid_t pid) {
  // The count guards against a loop of parents, which reused ids could make.
  for (size_t steps = 0; steps < census.size() && census.contains(pid); ++steps) {
    const SeenProcess& process = census.at(pid);
    if (process.reads_pipe || process.written_file) return true;
    pid = process.parent;
  }
  return false;
}

bool is_stream(int descriptor) { return descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO; }

struct Pipe {
  Conduit kind = Conduit::none;
  std::set<pid_t> readers;  // Only the awaited ones.
  std::set<pid_t> writers;
  bool is_a_stream = false;
};

// The command has gone, so this goes by age. A shell starts a pipeline from its first stage on, whereas the
// filter of `exec > >(tee log)` is there before all that inherit its pipe.
bool was_read_first(const Census& census, const Pipe& pipe) {
  const auto oldest = [&](const std::set<pid_t>& pids) {
    return std::ranges::min(
        pids | std::views::transform([&](pid_t pid) { return std::pair(census.at(pid).started, pid); }));
  };
  return oldest(pipe.readers) < oldest(pipe.writers);
}

bool took_commands_output(const Census& census, const Pipe& pipe) {
  return pipe.kind == Conduit::pipe && pipe.is_a_stream && was_read_first(census, pipe);
}

// Those with both a writer and an awaited reader. /proc does not say which sockets are a pair, so all count
// as one pipe.
std::vector<Pipe> find_pipes(const Census& census, const std::map<pid_t, OpenFiles>& open_files,
                             const std::set<uint64_t>& name_space) {
  std::map<std::pair<uint64_t, uint64_t>, Pipe> by_inode;
  Pipe sockets{.kind = Conduit::socket};
  for (const auto& [pid, files] : open_files) {
    for (const auto& [descriptor, file] : files.by_descriptor) {
      if (name_space.contains(file.mount)) continue;
      const auto [place, is_new] = by_inode.try_emplace({file.mount, file.inode});
      if (is_new) place->second.kind = conduit_at(pid, files, descriptor);
      if (place->second.kind == Conduit::none) continue;
      Pipe& pipe = place->second.kind == Conduit::socket ? sockets : place->second;
      if (file.reads() && census.at(pid).is_awaited) pipe.readers.insert(pid);
      if (file.writes()) pipe.writers.insert(pid);
      pipe.is_a_stream |= is_stream(descriptor);
    }
  }
  std::vector<Pipe> pipes = {std::move(sockets)};
  for (Pipe& pipe : by_inode | std::views::values) pipes.push_back(std::move(pipe));
  std::erase_if(pipes, [](const Pipe& pipe) { return pipe.readers.empty() || pipe.writers.empty(); });
  return pipes;
}

using FilesByProcess = std::map<pid_t, std::string>;

// The processes from which the pipes lead to those files, other than awaited ones.
FilesByProcess upstream_of(FilesByProcess sinks, const Census& census, const std::vector<Pipe>& pipes) {
  std::multimap<pid_t, size_t> pipes_by_reader;
  for (size_t index = 0; index < pipes.size(); ++index) {
    for (const pid_t reader : pipes[index].readers) pipes_by_reader.emplace(reader, index);
  }
  std::vector<bool> is_traced(pipes.size());
  FilesByProcess found;
  while (!sinks.empty()) {
    const auto sink = sinks.extract(sinks.begin());
    for (auto [each, end] = pipes_by_reader.equal_range(sink.key()); each != end; ++each) {
      if (is_traced[each->second]) continue;
      is_traced[each->second] = true;
      for (const pid_t writer : pipes[each->second].writers)
        (census.at(writer).is_awaited ? sinks : found).emplace(writer, sink.mapped());
    }
  }
  return found;
}

void trace_pipes(Census& census, std::vector<Pipe> pipes, const FilesByProcess& files,
                 const FilesByProcess& outputs, bool declares_outputs) {
  for (const auto& [pid, path] : upstream_of(outputs, census, pipes)) census.at(pid).may_add_to_result = true;
  std::erase_if(pipes, [&](const Pipe& pipe) { return took_commands_output(census, pipe); });
  for (const auto& [pid, path] : upstream_of(files, census, pipes)) census.at(pid).may_add_to_result = true;
  for (const auto& [pid, path] : upstream_of(outputs, census, pipes)) census.at(pid).fed_output = path;
  for (const Pipe& pipe : pipes) {
    if (!declares_outputs && was_read_first(census, pipe)) continue;
    for (const pid_t writer : pipe.writers) census.at(writer).is_stage = !census.at(writer).is_awaited;
  }
  // An undeclared file may well be a filter's log, whichever way the command has given it its pipe.
  std::erase_if(pipes, [&](const Pipe& pipe) { return was_read_first(census, pipe); });
  for (const auto& [pid, path] : upstream_of(files, census, pipes)) census.at(pid).fed_file = path;
}

bool has_as_stream(const OpenFiles& files, const OpenFile& file) {
  return std::ranges::any_of(files.by_descriptor, [&](const auto& each) {
    return is_stream(each.first) && each.second.mount == file.mount && each.second.inode == file.inode;
  });
}

}  // namespace

Census take_census(const JobFiles& job) {
  Census census;
  std::map<pid_t, OpenFiles> open_files;
  any_numbered_in("/proc", [&](const fs::path& folder) {
    const pid_t pid = std::atoi(folder.filename().c_str());
    OpenFiles files;
    if (auto process = pid == kKeeper ? std::nullopt : read_process(folder, files)) {
      census.emplace(pid, *std::move(process));
      open_files.emplace(pid, std::move(files));
    }
    return false;
  });

  const std::set<uint64_t> name_space = mounts_of_name_space();
  std::set<uint64_t> logs;
  for (const auto& [pid, files] : open_files) {
    const auto errors = files.by_descriptor.find(STDERR_FILENO);
    if (errors != files.by_descriptor.end() && name_space.contains(errors->second.mount))
      logs.insert(errors->second.inode);
  }
  FilesByProcess file_writers;
  FilesByProcess output_writers;
  for (auto& [pid, process] : census) {
    const OpenFiles& files = open_files[pid];
    for (const auto& [descriptor, file] : files.by_descriptor) {
      if (!name_space.contains(file.mount)) {
        process.reads_pipe |= descriptor == STDIN_FILENO && file.reads() && file.inode != job.input &&
                              conduit_at(pid, files, descriptor) != Conduit::none;
      } else if (file.writes()) {
        const std::string path = path_of(files.thread, descriptor);
        if ((file.flags & O_APPEND) == 0 && !logs.contains(file.inode))
          process.written_file = file_writers[pid] = path;
        if (!job.outputs.contains(fs::path(path).filename())) continue;
        process.held_output = path;
        process.held_outputs.insert(file.inode);
        process.holds_it_as_stream &= has_as_stream(files, file);
        // What a filter reads does not go to its standard error.
        if (descriptor != STDERR_FILENO) output_writers[pid] = path;
      }
    }
  }
  for (auto& [pid, process] : census) {
    process.is_awaited = is_awaited(census, pid);
    process.may_add_to_result = process.held_output && !process.is_awaited;
  }
  trace_pipes(census, find_pipes(census, open_files, name_space), file_writers, output_writers,
              !job.outputs.empty());
  return census;
}

}  // namespace wick::process
