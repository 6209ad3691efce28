#include "mount/fuse/detached.h"

#include <sys/eventfd.h>

#include <atomic>
#include <system_error>
#include <thread>

#include "platform/linux/descriptor.h"

namespace wick::mount {
namespace {

constexpr int kMaxThreads = 256;
std::atomic<int> running_threads = 0;

// It is shared by the thread and its waiter, either of which may end first.
struct Completion {
  Completion() { ++running_threads; }
  Completion(const Completion&) = delete;
  ~Completion() { --running_threads; }

  Descriptor event{eventfd(0, EFD_CLOEXEC)};
  std::atomic<bool> done = false;
};

}  // namespace

bool run_detached(LinuxLoop& loop, Instant deadline, Task work) {
  while (running_threads >= kMaxThreads && loop.now() < deadline) loop.sleep_for(1ms);
  auto completion = std::make_shared<Completion>();
  if (!completion->event || running_threads > kMaxThreads) return false;
  try {
    std::thread([completion, work = std::move(work)]() mutable {
      work();
      completion->done = true;
      eventfd_write(completion->event.get(), 1);
    }).detach();
  } catch (const std::system_error&) {
    return false;
  }
  loop.wait_readable(completion->event.get(), deadline);
  return completion->done;
}

}  // namespace wick::mount
