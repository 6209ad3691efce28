#include "mount/locks/lock_listeners.h"

#include <poll.h>

#include <csignal>

#include "mount/fuse/detached.h"
#include "mount/fuse/proc_folder.h"

namespace wick::mount {
namespace {

constexpr size_t kMostListeners = 256;
constexpr Duration kPatienceWithProc = 10s;
constexpr Duration kPatienceWithAFullPipe = 30s;

}  // namespace

LockListener::Use::Use(std::shared_ptr<LockListener> listener, uint64_t claim)
    : listener_(std::move(listener)), claim_(claim) {
  listener_->report({claim_, 1});
}

bool LockListener::has_gone() const {
  pollfd unread{.fd = pipe_.get(), .events = 0, .revents = 0};
  return !pipe_ || poll(&unread, 1, 0) > 0;
}

bool LockListener::send() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    if (pipe_ && write(pipe_.get(), &unsent_.front(), sizeof(LockReport)) < 0 && errno == EAGAIN)
      return false;
  }
  return true;
}

void LockListener::report(const LockReport& report) {
  unsent_.push_back(report);
  if (sender_.size() != 0 || send()) return;
  sender_.spawn([this] {
    while (!send()) {
      if (!loop_.wait_writable(pipe_.get(), loop_.now() + kPatienceWithAFullPipe)) pipe_ = {};
    }
  });
}

Result<std::shared_ptr<LockListener>> LockListeners::add(pid_t thread, int descriptor) {
  const auto pipe = std::make_shared<Descriptor>();
  LinuxLoop& loop = processes_.loop();
  const auto open = [=, proc = processes_.folder()] { *pipe = proc->pipe_written_by(thread, descriptor); };
  if (!run_detached(loop, loop.now() + kPatienceWithProc, open) || !*pipe)
    return fail(Code::invalid, "the mount cannot open that pipe");
  forget_gone();
  if (listeners_.size() >= kMostListeners) return fail(Code::no_space, "the mount has too many listeners");
  std::signal(SIGPIPE, SIG_IGN);  // The listener may end at any time.
  return listeners_.emplace_back(
      std::make_shared<LockListener>(loop, processes_.process_of(thread), std::move(*pipe)));
}

void LockListeners::report(pid_t taker, uint64_t claim, ReportedUses& uses) {
  forget_gone();
  if (listeners_.empty()) return;
  processes_.is_or_descends_from(taker, [&](pid_t process) {
    for (const std::shared_ptr<LockListener>& listener : listeners_) {
      if (listener->process() == process && !uses.contains(listener.get()))
        uses[listener.get()] = std::make_shared<LockListener::Use>(listener, claim);
    }
    return false;
  });
}

void LockListeners::forget_gone() {
  std::erase_if(listeners_, [](const auto& listener) { return listener->has_gone(); });
}

}  // namespace wick::mount
