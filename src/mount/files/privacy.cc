#include "mount/files/privacy.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace wick::mount {
namespace {

// A program may make the file its standard error after it has written a header.
constexpr Duration kLookPeriod = 10ms;
constexpr uint32_t kFirstWritesLookedAt = 4;
constexpr size_t kMostWatches = 256;

// The signals whose default is a core dump.
bool is_crash(int signal) {
  constexpr std::array kCrashes = {SIGQUIT, SIGILL,  SIGTRAP, SIGABRT, SIGBUS,
                                   SIGFPE,  SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS};
  return std::ranges::count(kCrashes, signal) > 0;
}

}  // namespace

void Privacy::note_write(Inode& file, pid_t thread) const {
  Writing& writing = *file.writing;
  if (writing.is_log) return;
  Writing::Look& last = writing.last_look;
  const Instant now = loop_.now();
  if (last.thread != thread) last = {thread};
  if (++last.writes > kFirstWritesLookedAt && now < last.time + kLookPeriod) return;
  last.time = now;
  writing.is_log =
      processes_.writes_to(thread, STDERR_FILENO, file.number) || !processes_.may_inspect(thread);
}

// Linux shows no descriptors during `execve`. A launcher that has written nothing yet has most likely put the
// file in place for its program, and otherwise the file's release publishes it.
bool Privacy::keeps_copy(Inode& file, pid_t thread, const Closer& closer) const {
  if (closer.stage != Closer::Stage::running)
    return closer.stage == Closer::Stage::in_execve && file.entry.size == 0;
  if (processes_.writes_to(thread, STDERR_FILENO, file.number)) return file.writing->is_log = true;
  return processes_.any_descriptor_writes_to(thread, file.number);
}

// The shell's next step may be `2>&1`, which Linux does not report. If the command then dies before it
// writes, its descriptors have gone by the time of its close, so they are looked at in advance.
void Privacy::watch_for_standard_error(Inode& file, pid_t process) {
  if (watches_.size() >= kMostWatches) return;
  watches_.spawn([this, process, number = file.number, watched = std::weak_ptr(file.writing)] {
    for (const Duration pause : {1ms, 5ms, 50ms, 1000ms}) {
      loop_.sleep_for(pause);
      const std::shared_ptr<Writing> writing = watched.lock();
      if (!writing || writing->handles == 0 || !writing->is_private() || writing->last_look.writes > 0)
        return;
      if (processes_.has_as_standard_error(process, number) && writing->fate == Fate::none)
        writing->is_log = true;
    }
  });
}

bool Privacy::puts_log_in_place(Inode& file, pid_t thread) const {
  return file.writing->is_log && file.entry.version == 0 && file.entry.size == 0 &&
         keeps_copy(file, thread, processes_.closer(thread));
}

Fate Privacy::fate_after(int signal, bool is_opener, bool is_output) const {
  const bool for_job = processes_.for_job();
  if (signal == 0) return Fate::none;
  if (!is_opener) return for_job && !is_output && is_crash(signal) ? Fate::held : Fate::none;
  if (is_output || is_crash(signal) || (signal == SIGKILL && !for_job)) return Fate::dropped;
  return for_job ? Fate::held : Fate::none;
}

void Privacy::note_close(Inode& file, pid_t thread, bool is_output) {
  Writing& writing = *file.writing;
  const Closer closer = processes_.closer(thread);
  const bool is_opener =
      is_output ? writing.openers.includes(closer.process) : writing.openers.decides(closer.process);
  if (file.unpublished()) writing.meet(fate_after(closer.signal, is_opener, is_output), file.entry);
  if (!is_opener) return;
  if (keeps_copy(file, thread, closer)) {
    if (file.entry.size == 0 && writing.is_private()) watch_for_standard_error(file, closer.process);
    return;
  }
  if (writing.fate == Fate::none) writing.is_unseen = false;
}

}  // namespace wick::mount
