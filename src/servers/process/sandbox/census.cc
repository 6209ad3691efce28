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

bool is_resting(const fs::path& thread, const std::string& status) {
  if (status.contains("\nState:\tT")) return true;
  std::istringstream call(read_file(AT_FDCWD, thread / "syscall"));
  long number = -1;
  uint64_t descriptor = 0;
  // A process that has made itself undumpable shows no call.
  if (call.view().empty()) return status.contains("\nState:\tS");
  if (!(call >> number >> std::hex >> descriptor)) return false;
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
  const std::string text = read_file(AT_FDCWD, folder / "stat");
  const size_t name_at = text.find('(') + 1;
  const size_t name_end = text.rfind(')');
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream rest(text.substr(name_end + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
  if (fields.size() < kFirstTimeField + kTimeFields) return std::nullopt;
  SeenProcess process{.parent = std::atoi(fields[kParentField].c_str()),
                      .name = text.substr(name_at, name_end - name_at)};
  for (size_t field = 0; field < kTimeFields; ++field)
    process.ticks += number_after(fields[kFirstTimeField + field], "");

  bool lives = false;
  any_numbered_in(folder / "task", [&](const fs::path& thread) {
    const std::string status = read_file(AT_FDCWD, thread / "status");
    if (status.empty() || status.contains("\nState:\tZ")) return false;
    lives = true;
    process.switches += number_after(status, "\nPid:") + number_after(status, "\nvoluntary_ctxt_switches:");
    process.is_doomed |= has_signal(status, "\nShdPnd:", SIGKILL);
    process.is_resting = process.is_resting && !process.is_doomed && is_resting(thread, status);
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

enum class Conduit : uint8_t { none, pipe, socket };

// Only a named pipe needs the copy, which a machine may forbid.
Conduit conduit_at(pid_t pid, const OpenFiles& files, int descriptor) {
  const std::string path = path_of(files.thread, descriptor);
  if (path.starts_with("pipe:")) return Conduit::pipe;
  if (path.starts_with("socket:")) return Conduit::socket;
  struct stat status{};
  if (fstat(copy_descriptor(pid, descriptor).get(), &status) != 0) return Conduit::none;
  return S_ISFIFO(status.st_mode)   ? Conduit::pipe
         : S_ISSOCK(status.st_mode) ? Conduit::socket
                                    : Conduit::none;
}

struct Pipe {
  std::set<pid_t> readers;
  std::set<pid_t> writers;
  bool is_log = false;
};

// /proc does not say which sockets are a pair. So all count as one pipe, which is read where a socket is a
// standard input, and written wherever else one is held.
std::vector<Pipe> find_pipes(const std::map<pid_t, OpenFiles>& open_files,
                             const std::set<uint64_t>& name_space) {
  struct Found {
    Conduit kind = Conduit::none;
    bool is_input = false;
    Pipe ends;
  };
  std::map<std::pair<uint64_t, uint64_t>, Found> by_inode;
  for (const auto& [pid, files] : open_files) {
    for (const auto& [descriptor, file] : files.by_descriptor) {
      if (name_space.contains(file.mount)) continue;
      const auto [place, is_new] = by_inode.try_emplace({file.mount, file.inode});
      Found& found = place->second;
      if (is_new) found.kind = conduit_at(pid, files, descriptor);
      if (file.reads()) found.ends.readers.insert(pid);
      if (file.writes()) found.ends.writers.insert(pid);
      found.is_input |= descriptor == STDIN_FILENO;
      found.ends.is_log |= descriptor == STDERR_FILENO;
    }
  }
  std::vector<Pipe> pipes;
  Pipe sockets;
  for (auto& [kind, is_input, ends] : by_inode | std::views::values) {
    if (kind == Conduit::pipe)
      pipes.push_back(std::move(ends));
    else if (kind == Conduit::socket)
      (is_input ? sockets.readers : sockets.writers).merge(ends.readers);
  }
  pipes.push_back(std::move(sockets));
  return pipes;
}

// Goes upstream from the processes that are writing files.
void trace_files(Census& census, const std::vector<Pipe>& pipes, std::map<pid_t, std::string> sinks,
                 bool passes_logs) {
  std::multimap<pid_t, size_t> pipes_by_reader;
  for (size_t index = 0; index < pipes.size(); ++index) {
    if (pipes[index].is_log && !passes_logs) continue;
    for (const pid_t reader : pipes[index].readers) pipes_by_reader.emplace(reader, index);
  }
  std::vector<bool> is_traced(pipes.size());
  while (!sinks.empty()) {
    const auto sink = sinks.extract(sinks.begin());
    for (auto [each, end] = pipes_by_reader.equal_range(sink.key()); each != end; ++each) {
      if (is_traced[each->second]) continue;
      is_traced[each->second] = true;
      for (const pid_t writer : pipes[each->second].writers) {
        census.at(writer).fed_file = sink.mapped();
        sinks.emplace(writer, sink.mapped());
      }
    }
  }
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
  std::map<pid_t, std::string> file_writers;
  std::map<pid_t, std::string> output_writers;
  for (auto& [pid, process] : census) {
    const OpenFiles& files = open_files[pid];
    for (const auto& [descriptor, file] : files.by_descriptor) {
      if (!name_space.contains(file.mount)) {
        process.reads_pipe |= descriptor == STDIN_FILENO && file.reads() && file.inode != job.input &&
                              conduit_at(pid, files, descriptor) != Conduit::none;
      } else if (file.writes()) {
        const std::string path = path_of(files.thread, descriptor);
        const bool is_output = job.outputs.contains(fs::path(path).filename());
        if (is_output) output_writers[pid] = path;
        if (is_output || ((file.flags & O_APPEND) == 0 && !logs.contains(file.inode)))
          process.written_file = file_writers[pid] = path;
      }
    }
  }

  const std::vector<Pipe> pipes = find_pipes(open_files, name_space);
  for (const Pipe& pipe : pipes) {
    for (const pid_t writer : pipe.writers)
      census.at(writer).feeds_pipe |= pipe.readers.size() > pipe.readers.count(writer);
  }
  trace_files(census, pipes, std::move(file_writers), /*passes_logs=*/false);
  trace_files(census, pipes, std::move(output_writers), /*passes_logs=*/true);
  return census;
}

}  // namespace wick::process
