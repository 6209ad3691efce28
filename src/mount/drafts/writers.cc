#include "mount/drafts/writers.h"

#include <fcntl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <ranges>

namespace wick::mount {
namespace {

constexpr size_t kMostThreads = 1024;
constexpr size_t kMostHelpers = 256;
constexpr size_t kMostMappersChecked = 8;
constexpr uint64_t kFirstWritesChecked = 4;
constexpr Duration kCheckPeriod = 10ms;
// Other machines wait for the file meanwhile.
constexpr Duration kPatienceWithParent = 1s;

// The signals whose default is a core dump, and those with which people and Linux end a program outright.
bool is_violent(int signal) {
  constexpr std::array kViolent = {SIGKILL, SIGINT, SIGQUIT, SIGILL,  SIGTRAP, SIGABRT,
                                   SIGBUS,  SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS};
  return std::ranges::count(kViolent, signal) > 0;
}

// Before 6.16 it copies them instead, so they may arrive while their writer is dying long after a `munmap`.
bool linux_waits_for_pages() {
  static const bool kWaits = [] {
    utsname system = {};
    return uname(&system) == 0 && strverscmp(system.release, "6.16") >= 0;
  }();
  return kWaits;
}

}  // namespace

void Writers::opened_by(pid_t thread, int flags) {
  is_log_ = is_log_ || (flags & O_APPEND) != 0;
  mappable_ = mappable_ || (flags & O_ACCMODE) == O_RDWR;
  all_known_ = all_known_ && thread != 0;
  if (thread == 0) return;
  const pid_t opener = note(thread).process;
  helpers_.erase(opener);
  if (!is_log_) opener_to_ask_ = opener;
}

void Writers::written_by(pid_t thread) {
  written_ = true;
  end_unseen_ = false;
  all_known_ = all_known_ && thread != 0;
  last_ = Event::other;
  if (thread == 0) return;
  note_helper(thread);
  // A program may make the file its standard error after it has written a header.
  Thread& writer = note(thread);
  const Instant now = processes_.loop().now();
  if (is_log_ || (++writer.writes > kFirstWritesChecked && now < writer.checked + kCheckPeriod)) return;
  writer.checked = now;
  is_log_ = processes_.writes_to(thread, STDERR_FILENO, number_);
}

void Writers::resized_by(pid_t thread, uint64_t size) {
  sized_ = size > 0;
  all_known_ = all_known_ && thread != 0;
  if (thread != 0) note(thread);
}

void Writers::written_through_mapping() {
  all_known_ = false;
  written_ = true;
  last_ = Event::mapped;
  mappers_end_ = look_for_ending_writer();
  ++mapped_writes_;
  idle_mapper_.reset();
}

void Writers::look_for_mapper() {
  if (!outlived_by_mapping() || idle_mapper_ || outlives_deaths_ || is_log_ || processes_.for_job()) return;
  const uint64_t writes = mapped_writes_;
  const std::vector<pid_t> all = processes();
  for (const pid_t process : all | std::views::take(kMostMappersChecked)) {
    if (!processes_.has_mapped(process, number_)) continue;
    if (writes == mapped_writes_ && outlived_by_mapping()) idle_mapper_.emplace(processes_, process);
    return;
  }
}

// A process that ends has its changed pages written back, and waits for that.
End Writers::look_for_ending_writer() const {
  End end = End::unknown;
  if (!linux_waits_for_pages()) return end;
  for (const Thread& thread : threads_ | std::views::values | std::views::take(kMostMappersChecked)) {
    if (!processes_.is_in_exit(thread.process)) continue;
    end = std::max(end, end_of(processes_, thread.process));
  }
  return end;
}

void Writers::released() {
  last_end_ = End::unknown;
  if (outlived_by_mapping()) {
    last_end_ = idle_mapper_ ? idle_mapper_->end() : mappers_end_;
    end_unseen_ = last_end_ != End::clean && any_has_ended();
  }
  const Instant deadline = processes_.loop().now() + kPatienceWithParent;
  for (const WatchedProcess& writer : std::exchange(hidden_, std::vector<WatchedProcess>())) {
    const End end = writer.wait_for_end(deadline);
    end_unseen_ |= end == End::unknown;
    last_end_ = std::max(last_end_, end);
  }
}

void Writers::changed_by(pid_t thread) {
  if (const auto known = threads_.find(thread); known != threads_.end()) known->second.has_changed_it = true;
}

void Writers::forget_changes() {
  parent_of_ended_ = 0;
  hidden_.clear();
  for (Thread& thread : threads_ | std::views::values) thread.has_changed_it = false;
}

std::set<pid_t> Writers::changers() const {
  std::set<pid_t> all;
  if (!all_known_ || is_log_) return all;
  for (const Thread& thread : threads_ | std::views::values) {
    if (thread.has_changed_it) all.insert(thread.process);
  }
  return all;
}

Writers::Close Writers::closed_by(pid_t thread, bool empty, bool was_closed) {
  if (last_ == Event::mapped) last_ = Event::other;
  end_unseen_ |= thread == 0;
  if (thread == 0) return Close::by_writer;
  // Every child of a program that keeps a log closes it, and need not wait for lines that are not its own.
  if (is_log_ && written_) return may_have_logged(thread) ? Close::by_writer : Close::not_last;
  const Closer closer = processes_.closer(thread);
  const bool is_writer = threads_.contains(thread) || includes(closer.process);
  const bool is_watched = is_writer && closer.end_is_hidden && !is_log_ && !outlives_deaths_ &&
                          !processes_.for_job() && hidden_.size() < kMostMappersChecked;
  if (is_watched) hidden_.emplace_back(processes_, closer.process);
  if (is_writer) end_unseen_ = closer.end_is_hidden && !is_watched;
  // The signal was meant for the whole program, which has caught it.
  if (parent_of_ended_ != 0 && !is_log_ && !outlives_deaths_ &&
      (closer.process == parent_of_ended_ || (is_writer && !helpers_.contains(closer.process))) &&
      processes_.has_ended(thread) && processes_.has_failed(thread))
    return Close::writer_killed;
  if (closer.death && closer.death->signal != SIGPIPE && !is_log_ && !outlives_deaths_) {
    if (is_writer) return ends_as_helper(closer) ? Close::not_last : Close::writer_killed;
    // A pool's workers keep whatever was open when they were forked.
    const bool has_it_by_chance = was_closed && !empty && !sized_ && !redirected_ &&
                                  processes_.is_fork(closer.process) && !any_has_it_open();
    if (!has_it_by_chance && heirs_death_counts(*closer.death, empty)) {
      last_ = Event::heir_killed;
      excused_by_ = 0;
    }
  } else if (!closer.end_is_hidden) {
    dismiss_helpers_of(closer.process);
  }
  // Looking in /proc is the only way to see a mapping whose pages are never changed.
  if (mappable_ && sized_ && is_writer && closer.has_descriptors && !interrupted() &&
      processes_.has_mapped(closer.process, number_)) {
    last_ = Event::mapped;
    if (!processes_.for_job()) idle_mapper_.emplace(processes_, closer.process);
    return Close::by_writer;
  }
  if (closer.has_descriptors && (!written_ || !is_writer) && !redirected_)
    redirected_ = processes_.writes_to(thread, STDOUT_FILENO, number_);
  // A shell opens the file, copies the descriptor to its place, and closes the original.
  if (!written_ && closer.has_descriptors) {
    const bool is_error = processes_.writes_to(thread, STDERR_FILENO, number_);
    is_log_ = is_log_ || is_error;
    if (is_error) return Close::not_last;
    if (processes_.writes_to(thread, STDOUT_FILENO, number_)) {
      if (is_writer && !is_log_) watch_for_standard_error(closer.process);
      return Close::not_last;
    }
  }
  return is_writer || !all_known_ || is_log_ ? Close::by_writer : Close::not_last;
}

void Writers::note_helper(pid_t thread) {
  if (is_log_ || threads_.contains(thread)) return;
  const pid_t process = processes_.process_of(thread);
  if (includes(process)) return;
  if (helpers_.size() == kMostHelpers) helpers_.erase(helpers_.begin());
  helpers_[process] = {processes_.parent_of(process)};
}

// For a writer that is dying. Programs end their workers and tickers with SIGTERM, and then go on.
bool Writers::ends_as_helper(const Closer& closer) {
  const auto helper = helpers_.find(closer.process);
  if (helper == helpers_.end() || closer.death->signal != SIGTERM) return false;
  // A program of its own, such as the command of `timeout`, may have been the one to make the file.
  if (!processes_.is_fork(closer.process)) return false;
  const pid_t parent = parent_of_ended_ = helper->second.parent;
  if (helper->second.is_dismissed) return true;
  excused_by_ = !interrupted() || excused_by_ == parent ? parent : 0;
  last_ = Event::heir_killed;
  return true;
}

void Writers::dismiss_helpers_of(pid_t parent) {
  if (interrupted() && parent != 0 && excused_by_ == parent) last_ = Event::other;
  // One that is exiting need not be looked at again.
  if (helpers_.contains(parent) && processes_.has_ended(parent)) helpers_[parent].is_dismissed = true;
  // It need not have waited for them.
  for (auto& [process, helper] : helpers_) {
    if (helper.parent == parent && !helper.is_dismissed)
      helper.is_dismissed = processes_.told_to_end(process) || processes_.has_ended(process);
  }
}

// The shell's next step may be `2>&1`, which Linux does not report. If the command then dies before it
// writes, its descriptors have gone by the time of its close, so they are checked in advance.
void Writers::watch_for_standard_error(pid_t process) {
  watch_ = std::make_unique<Threads>(processes_.loop());
  watch_->spawn([this, process] {
    for (const Duration pause : {1ms, 5ms, 50ms}) {
      processes_.loop().sleep_for(pause);
      if (written_ || is_log_) return;
      if (processes_.has_as_standard_error(process, number_)) is_log_ = true;
    }
  });
}

bool Writers::heirs_death_counts(const Death& death, bool empty) {
  if (!empty && !is_violent(death.signal)) return false;
  // Wick itself kills what is left over when a job's command has ended, which is no fault of the job's.
  if (!empty && death.signal == SIGKILL && processes_.is_sandbox_keeper(death.parent)) return false;
  // Its own descriptors have gone by now, so its parent's tell whether the file was its standard error.
  if (processes_.has_as_standard_error(death.parent, number_)) is_log_ = true;
  return true;
}

void Writers::ask_opener() {
  const pid_t opener = std::exchange(opener_to_ask_, 0);
  if (opener != 0 && !written_ && !is_log_ && processes_.has_as_standard_error(opener, number_))
    is_log_ = true;
}

void Writers::clear() {
  watch_ = nullptr;
  threads_.clear();
  loggers_.clear();
  helpers_.clear();
  opener_to_ask_ = parent_of_ended_ = 0;
  redirected_ = mappable_ = sized_ = written_ = false;
  all_known_ = true;
  is_log_ = outlives_deaths_ = false;
  last_ = Event::other;
  mappers_end_ = last_end_ = End::unknown;
  idle_mapper_.reset();
  hidden_.clear();
}

bool Writers::any_has_ended() const {
  const auto ended = [&](const Thread& thread) { return processes_.has_ended(thread.process); };
  return threads_.empty() || std::ranges::any_of(threads_ | std::views::values, ended);
}

bool Writers::is_being_killed(pid_t process) const {
  return !is_log_ && !outlives_deaths_ && includes(process) && processes_.is_in_exit(process) &&
         end_of(processes_, process) == End::killed;
}

bool Writers::any_is_in_exit() const {
  return std::ranges::any_of(processes(), [&](pid_t process) { return processes_.is_in_exit(process); });
}

bool Writers::any_has_it_open() const {
  const std::vector<pid_t> all = processes();
  return processes_.any_writes_to({all.begin(), all.end()}, number_);
}

Writers::Thread& Writers::note(pid_t thread) {
  std::map<pid_t, Thread>& threads = is_log_ ? loggers_ : threads_;
  if (const auto known = threads.find(thread); known != threads.end()) return known->second;
  // The lowest thread id is most likely the opener's, so it is kept. The next is the most likely to have
  // ended.
  if (threads.size() == kMostThreads) {
    threads.erase(std::next(threads.begin()));
    all_known_ = false;
  }
  return threads[thread] = {processes_.process_of(thread)};
}

bool Writers::may_have_logged(pid_t thread) const {
  if (!all_known_ || loggers_.contains(thread) || threads_.contains(thread)) return true;
  const pid_t process = processes_.process_of(thread);
  return includes(process) ||
         std::ranges::count(loggers_ | std::views::values, process, &Thread::process) > 0;
}

std::vector<pid_t> Writers::processes() const {
  std::vector<pid_t> all;
  for (const Thread& thread : threads_ | std::views::values) all.push_back(thread.process);
  for (const Thread& thread : loggers_ | std::views::values) all.push_back(thread.process);
  return all;
}

bool Writers::may_include(pid_t thread) const {
  if (thread == 0) return true;
  const pid_t process = processes_.process_of(thread);
  return processes_.is_or_descends_from(process, [&](pid_t each) { return includes(each); });
}

bool Writers::may_have_changed(pid_t thread) const {
  const std::set<pid_t> known = changers();
  if (known.empty() || thread == 0) return may_include(thread);
  const pid_t process = processes_.process_of(thread);
  return processes_.is_or_descends_from(process, [&](pid_t each) { return known.contains(each); });
}

bool Writers::includes(pid_t process) const {
  return std::ranges::count(threads_ | std::views::values, process, &Thread::process) > 0;
}

}  // namespace wick::mount
