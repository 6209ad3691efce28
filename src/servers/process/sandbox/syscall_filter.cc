#include "servers/process/sandbox/syscall_filter.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <memory>
#include <optional>

#include "protocol/saving.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// clang-format off
constexpr const char* kForbidden[] = {
    "mount", "umount2", "pivot_root", "chroot", "open_tree", "move_mount", "fsopen", "fsconfig", "fsmount",
    "fspick", "mount_setattr", "unshare", "setns", "open_by_handle_at", "add_key", "keyctl", "request_key",
    "bpf", "perf_event_open", "userfaultfd", "fanotify_init", "syslog", "acct", "quotactl", "reboot",
    "swapon", "swapoff", "kexec_load", "kexec_file_load", "init_module", "finit_module", "delete_module"};
// clang-format on
// A filter cannot see their arguments. Told that they are missing, libraries use the older calls.
constexpr const char* kMissing[] = {"clone3", "io_uring_setup", "io_uring_enter", "io_uring_register"};

class Rules {
 public:
  void answer(const char* call, int error, std::optional<scmp_arg_cmp> when = std::nullopt) {
    act(call, SCMP_ACT_ERRNO(error), when);
  }

  void act(const char* call, uint32_t action, std::optional<scmp_arg_cmp> when) {
    failed_ |= seccomp_rule_add_array(context_.get(), action, seccomp_syscall_resolve_name(call),
                                      when ? 1 : 0, when ? &*when : nullptr) != 0;
  }

  Result<SyscallFilter> compile() const {
    const Descriptor file(memfd_create("filter", MFD_CLOEXEC));
    if (failed_ || seccomp_export_bpf(context_.get(), file.get()) != 0) {
      return fail(Code::io, "cannot build the filter of system calls: install a newer libseccomp");
    }
    std::string program(lseek(file.get(), 0, SEEK_END), '\0');
    WICK_TRY(must(pread(file.get(), program.data(), program.size(), 0), "read the filter of system calls"));
    return SyscallFilter(std::move(program));
  }

 private:
  std::unique_ptr<void, void (*)(void*)> context_{seccomp_init(SCMP_ACT_ALLOW), seccomp_release};
  bool failed_ = false;
};

}  // namespace

Result<SyscallFilter> SyscallFilter::for_every_job() {
  Rules rules;
  for (const char* call : kForbidden) rules.answer(call, EPERM);
  for (const char* call : kMissing) rules.answer(call, ENOSYS);
  // Linux would report success, and tell the mount nothing. The preloaded library has one that does.
  rules.answer("syncfs", ENOSYS);
  // Without a new user namespace a job has no right to any other kind.
  rules.answer("clone", EPERM, scmp_arg_cmp{0, SCMP_CMP_MASKED_EQ, CLONE_NEWUSER, CLONE_NEWUSER});
  // The keeper may run as the same user, and with lower limits it could not watch the job.
  rules.answer("prlimit64", EPERM, scmp_arg_cmp{0, SCMP_CMP_MASKED_EQ, UINT32_MAX, 1});
  // Linux would grant a lease by itself, and no other mount's open would break it.
  rules.answer("fcntl", EINVAL, scmp_arg_cmp{1, SCMP_CMP_MASKED_EQ, UINT32_MAX, F_SETLEASE});
  // Some later families, such as the one to a virtual machine's host, ignore network namespaces.
  rules.answer("socket", EAFNOSUPPORT, scmp_arg_cmp{0, SCMP_CMP_GT, AF_NETLINK, 0});
  return rules.compile();
}

Result<SyscallFilter> SyscallFilter::for_pinned_job() {
  Rules rules;
  rules.answer("sched_setaffinity", 0);
  return rules.compile();
}

Result<SyscallFilter> SyscallFilter::for_metered_job() {
  Rules rules;
  rules.answer("memfd_secret", ENOSYS);
  return rules.compile();
}

Result<SyscallFilter> SyscallFilter::for_raw_locks() {
  Rules rules;
  rules.act("flock", SCMP_ACT_NOTIFY, scmp_arg_cmp{2, SCMP_CMP_NE, kLibrarysLock, 0});
  return rules.compile();
}

Result<void> SyscallFilter::load() const { return must(WICK_TRY(install(0)), "filter system calls"); }

Result<Descriptor> SyscallFilter::load_with_listener() const {
  Descriptor listener(WICK_TRY(install(SECCOMP_FILTER_FLAG_NEW_LISTENER)));
  WICK_TRY(!listener && errno == EBUSY ? load() : must(listener.get(), "listen to system calls"));
  return listener;
}

Result<int> SyscallFilter::install(unsigned flags) const {
  const sock_fprog program{static_cast<uint16_t>(program_.size() / sizeof(sock_filter)),
                           reinterpret_cast<sock_filter*>(const_cast<char*>(program_.data()))};
  WICK_TRY(must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up new privileges"));
  return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program));
}

}  // namespace wick::process
