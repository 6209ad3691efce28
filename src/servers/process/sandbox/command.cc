#include "servers/process/sandbox/command.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <linux/securebits.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cstring>

#include "platform/linux/string_list.h"
#include "platform/linux/time_slice.h"
#include "protocol/descriptor.h"
#include "servers/process/sandbox/accounts.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/resource_limits.h"

namespace wick::process {
namespace {

constexpr rlim_t kMostTasks = 4096;
constexpr int kCannotRun = 126;
constexpr int kNotFound = 127;

Result<void> drop_privileges(const Template& shared) {
  if (shared.root.changes_identity) {
    setgroups(0, nullptr);  // Refused inside some user namespaces.
    WICK_TRY(must(setresgid(kJobAccount.gid, kJobAccount.gid, kJobAccount.gid), "change the group"));
    WICK_TRY(must(setresuid(kJobAccount.uid, kJobAccount.uid, kJobAccount.uid), "change the user"));
    // Changing ids gave this process's files in /proc to root, and this takes them back.
    prctl(PR_SET_DUMPABLE, 1);
  }
  // The new user namespace owns none of the other namespaces, and its privileges end at the `exec`. A machine
  // may refuse it to the jobs' account, which has no privileges anyway.
  const int unshared = unshare(CLONE_NEWUSER);
  if (!shared.root.changes_identity) WICK_TRY(must(unshared, "make a user namespace"));
  // Otherwise a job that is user 0 there would keep them.
  if (unshared == 0)
    WICK_TRY(
        must(prctl(PR_SET_SECUREBITS, SECBIT_NOROOT | SECBIT_NOROOT_LOCKED), "give up the rights of root"));
  for (const auto& [resource, most] :
       {std::pair(RLIMIT_NPROC, kMostTasks), std::pair(RLIMIT_CORE, rlim_t{0})}) {
    const rlimit limit{most, most};
    setrlimit(resource, &limit);  // Fails only if it is lower already.
  }
  return shared.filter.load();
}

Result<void> take_identity(const Template& shared, const proto::Plan& plan) {
  const Result<void> mapped =
      map_identity(shared.root.proc.get(), "self", shared.outside(), identity_of(plan));
  return shared.root.changes_identity ? Result<void>() : mapped;
}

Result<void> get_ready(const Template& shared, const CommandDescriptors& descriptors) {
  for (int standard = 0; standard < 3; ++standard) dup2(descriptors.streams[standard], standard);
  WICK_TRY(must(close_range(3, ~0U, CLOSE_RANGE_CLOEXEC), "close descriptors"));
  setsid();
  ask_for_slice(kUsualSlice);
  WICK_TRY(drop_privileges(shared));
  const Descriptor raw_locks = WICK_TRY(shared.locking_filter.load_with_listener());
  return send_note(descriptors.keeper, {.kind = Note::Kind::ready}, {raw_locks.get()});
}

Result<void> pin(const Template& shared, const proto::Plan& plan) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  for (const uint32_t core : plan.pinned_to()) CPU_SET(core, &cores);
  WICK_TRY(must(sched_setaffinity(0, sizeof cores, &cores), "keep the job on its cores"));
  return shared.pinning_filter.load();
}

// A path can lead through any open descriptor, by /proc/self/fd. The two that stay are no files or folders.
Result<void> close_all_but(int one, int other) {
  unsigned next = STDERR_FILENO + 1;
  for (const unsigned kept : {std::min(one, other), std::max(one, other)}) {
    if (kept > next) WICK_TRY(must(close_range(next, kept - 1, 0), "close descriptors"));
    next = kept + 1;
  }
  return must(close_range(next, ~0U, 0), "close descriptors");
}

// Returns the note that says why it cannot.
std::optional<Note> enter_directory(const proto::Plan& plan) {
  if (chdir(path_in_job(plan.directory(), plan.mounts()).c_str()) != 0)
    return Note{Note::Kind::no_directory, errno};
  if (!plan.has_origin()) return std::nullopt;
  const std::string& origin = plan.origin().path();
  const std::string path = origin == plan.directory() ? "." : path_in_job(origin, plan.mounts());
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return Note{Note::Kind::no_directory, errno};
  if (status.stx_ino != plan.origin().inode()) return Note{.kind = Note::Kind::other_directory};
  return std::nullopt;
}

[[noreturn]] void give_up(int socket, const Note& why) {
  std::ignore = send_note(socket, why);
  _exit(kCannotRun);
}

// Fails as a shell would.
[[noreturn]] void execute(const proto::Plan& plan) {
  const std::vector<char*> arguments = as_pointers(plan.arguments());
  std::vector<char*> environment = as_pointers(plan.environment());
  environ = environment.data();
  if (const char* intended = plan.intended_program().c_str();
      *intended != '\0' && access(intended, F_OK) != 0) {
    dprintf(STDERR_FILENO,
            "wick: jobs cannot see %s, so the processor's own %s is tried; install it in the name space\n",
            intended, arguments[0]);
  }
  execvp(arguments[0], arguments.data());
  const int error = errno;
  const bool searched = error == ENOENT && std::strchr(arguments[0], '/') == nullptr;
  dprintf(STDERR_FILENO, "wick: %s: %s\n", arguments[0],
          searched ? "command not found" : std::strerror(error));
  _exit(error == ENOENT ? kNotFound : kCannotRun);
}

}  // namespace

proto::Plan read_plan(int descriptor) {
  std::string bytes(lseek(descriptor, 0, SEEK_END), '\0');
  proto::Plan plan;
  if (pread(descriptor, bytes.data(), bytes.size(), 0) <= 0 || !plan.ParseFromString(bytes))
    _exit(kCannotRun);
  return plan;
}

void await_command(const Template& shared, const CommandDescriptors& descriptors) {
  if (const Result<void> ready = get_ready(shared, descriptors); !ready) {
    give_up(descriptors.keeper, Note::failure(ready.error().message));
  }
  const std::optional<Received> start = receive_note(descriptors.keeper);
  if (!start) _exit(kCannotRun);
  if (const auto loaded = start->note.value == 0 ? Result<void>() : shared.metering_filter.load(); !loaded) {
    give_up(descriptors.node, Note::failure(loaded.error().message));
  }

  // When the machine runs out of memory, Linux should kill a job and not a node.
  std::ignore = write_file(shared.root.proc.get(), "self/oom_score_adj", "1000");
  const proto::Plan plan = read_plan(descriptors.plan);
  if (const Result<void> taken = take_identity(shared, plan); !taken) {
    give_up(descriptors.node, Note::failure(taken.error().message));
  }
  if (const Result<void> pinned = plan.pinned_to().empty() ? Result<void>() : pin(shared, plan); !pinned) {
    give_up(descriptors.node, Note::failure(pinned.error().message));
  }
  if (const Result<void> closed = close_all_but(descriptors.gate, descriptors.node); !closed) {
    give_up(descriptors.node, Note::failure(closed.error().message));
  }
  if (const std::optional<Note> refusal = enter_directory(plan)) give_up(descriptors.node, *refusal);
  umask(plan.umask());
  if (plan.one_stream()) dup2(STDOUT_FILENO, STDERR_FILENO);
  if (const Result<void> limited = take_resource_limits(plan); !limited) {
    give_up(descriptors.node, Note::failure(limited.error().message));
  }
  eventfd_t raised = 0;
  if (eventfd_read(descriptors.gate, &raised) != 0) _exit(kCannotRun);
  if (!send_note(descriptors.node, {.kind = Note::Kind::executing})) _exit(kCannotRun);
  execute(plan);
}

}  // namespace wick::process
