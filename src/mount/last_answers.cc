#include "mount/last_answers.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>

#include "mount/fuse/connection.h"
#include "platform/linux/descriptor.h"

namespace wick {
namespace {

constexpr uint64_t kNumberStep = 2;  // The odd numbers are for interruptions.
constexpr int kGuessesAtOnce = 1024;

struct Shared {
  std::atomic<uint64_t> latest = 0;
  alignas(fuse_in_header) std::array<char, mount::kMessageSize> message;
};

void refuse(int fuse, uint64_t number) {
  const fuse_out_header reply = {sizeof reply, -ENOTCONN, number};
  std::ignore = write(fuse, &reply, sizeof reply);
}

// Nothing says which requests were in hand. Linux numbers them in order, and ignores an answer to any other,
// so every number is tried, from the latest outwards.
void refuse_all(int fuse, int mount_process, Shared& shared) {
  const uint64_t latest = shared.latest / kNumberStep * kNumberStep;
  pollfd ended = {mount_process, POLLIN, 0};
  for (uint64_t distance = 0; poll(&ended, 1, distance > latest ? 1 : 0) == 0;) {
    for (int count = 0; count < kGuessesAtOnce; ++count, distance += kNumberStep) {
      if (distance < latest) refuse(fuse, latest - distance);
      refuse(fuse, latest + distance);
    }
    while (read(fuse, shared.message.data(), shared.message.size()) > 0 && poll(&ended, 1, 0) == 0)
      refuse(fuse, reinterpret_cast<const fuse_in_header*>(shared.message.data())->unique);
  }
}

// It is a copy of a process with threads, so it makes only system calls.
[[noreturn]] void wait_for_death(pid_t parent, int fuse, int mount_process, Shared& shared) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  // A kill by name or by group must not reach it.
  setsid();
  prctl(PR_SET_NAME, "last-answers");
  std::ignore = chdir("/");
  const auto [low, high] = std::minmax(fuse, mount_process);
  close_range(0, low - 1, 0);
  close_range(low + 1, high - 1, 0);
  close_range(high + 1, ~0U, 0);
  // Linux sends this when the serving thread ends, whatever becomes of the others.
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  for (siginfo_t sent = {}; getppid() == parent && sent.si_pid != parent;) sigwaitinfo(&signals, &sent);
  refuse_all(fuse, mount_process, shared);
  syscall(SYS_exit_group, 0);
  std::unreachable();
}

}  // namespace

Result<std::atomic<uint64_t>*> arrange_last_answers(int fuse_descriptor) {
  void* memory = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return system_error("cannot map memory");
  auto* shared = new (memory) Shared;
  const pid_t self = getpid();
  const Descriptor own(static_cast<int>(syscall(SYS_pidfd_open, self, 0)));
  const pid_t child = own ? fork() : -1;
  if (child < 0) return system_error("cannot start a process");
  if (child == 0) wait_for_death(self, fuse_descriptor, own.get(), *shared);
  return &shared->latest;
}

}  // namespace wick
