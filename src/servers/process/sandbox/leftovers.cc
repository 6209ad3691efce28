#include "servers/process/sandbox/leftovers.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "wick/entry.h"

namespace wick::process {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestWait = 10min;
// By default that lets a monitor wake once in two minutes.
constexpr int kGracePeriodsToWake = 12;
// A monitor may happen to be awake when its time is up. Only one that is not seen idle for this long is
// working.
constexpr auto kTimeToRest = 2s;
// Once the reader of the job's output has held them up for this long, their time stops running.
constexpr auto kCountedStall = 1s;
// More than this between two looks means that the job was paused.
constexpr auto kLongestStep = 1s;
constexpr auto kShortestPause = 2ms;
constexpr auto kLongestPause = 50ms;

constexpr std::array kCrashes = {SIGSEGV, SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGKILL};

bool has_unread(int pipe) {
  int bytes = 0;
  return ioctl(pipe, FIONREAD, &bytes) == 0 && bytes > 0;
}

}  // namespace

Leftovers::Leftovers(std::array<int, 2> outputs, JobFiles job, Clock::duration grace)
    : outputs_(outputs), job_(std::move(job)), grace_(grace) {}

void Leftovers::sort_into_groups(const Census& before) {
  const Group was_awaited = std::exchange(awaited_, {});
  others_ = {};
  working_.clear();
  for (const auto& [pid, process] : census_) {
    // One thread may have woken another during a look, so it takes two between which it has not run.
    const auto earlier = before.find(pid);
    const bool is_new = earlier == before.end();
    if (is_new || !earlier->second.is_resting || !process.is_resting ||
        earlier->second.switches != process.switches) {
      working_.insert(pid);
    }
    Group& group = process.is_awaited ? awaited_ : others_;
    group.members.insert(pid);
    group.is_idle &= !working_.contains(pid);
    if (&group == &others_) {
      // One that has closed its files, as it does to exit, gets the others' time afresh. It may have done so
      // after this look found it resting.
      if (was_awaited.members.contains(pid)) {
        others_had_ = {};
        others_.is_idle = false;
      }
      continue;
    }
    // A program that only wakes now and then, to poll, hardly ever uses a whole tick.
    if (is_new || !process.is_resting || earlier->second.ticks != process.ticks) idled_ = {};
    // The command's last step may have been to kill it.
    if (!process.is_doomed) ever_awaited_[pid] = process.name;
  }
  // One that has gone may have woken another first.
  for (const pid_t pid : before | std::views::keys) {
    if (!census_.contains(pid)) (was_awaited.members.contains(pid) ? awaited_ : others_).is_idle = false;
  }
}

Leftovers::Clock::duration Leftovers::look() {
  // This comes first, since taking bytes from the pipe wakes its writer, which the census then shows.
  is_held_up_ = std::ranges::any_of(outputs_, has_unread);
  const Census before = std::exchange(census_, take_census(job_));
  sort_into_groups(before);

  const Clock::time_point earlier = std::exchange(last_look_, Clock::now());
  const auto is_same = [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.switches == other.second.switches &&
           one.second.ticks == other.second.ticks;
  };
  if (!is_held_up_ || !std::ranges::equal(before, census_, is_same)) last_stirred_ = last_look_;
  // A short pause lets the next look find a program idle that wakes many times a second.
  const bool may_be_idle =
      std::ranges::any_of(working_, [&](pid_t pid) { return census_.at(pid).is_resting; });
  pause_ =
      may_be_idle && pause_ != kShortestPause
          ? kShortestPause
          : std::clamp(duration_cast<std::chrono::milliseconds>(waited_) / 8, kShortestPause, kLongestPause);
  if (last_look_ > last_stirred_ + kCountedStall) return {};
  return std::min<Clock::duration>(last_look_ - earlier, kLongestStep);
}

// Beside declared outputs, another file may be a monitor's figures, which must not cost the task those. So
// its stages are told by waiting: a step wakes and ends, whereas a monitor wakes and stays. One that waits
// for input, as `tail -f` does, may never wake.
bool Leftovers::awaits_sleeper() {
  // The pipeline must be left the time to end.
  const auto longest =
      std::min<Clock::duration>((1 + kGracePeriodsToWake) * grace_, kLongestWait / 2 - grace_);
  if (waited_ <= grace_ || waited_ > longest) return false;
  std::map<std::string, bool> is_idle;
  std::set<std::string> will_wake;
  for (const pid_t pid : others_.members) {
    const SeenProcess& process = census_.at(pid);
    if (!process.fed_file || fed_result(process)) continue;
    is_idle.try_emplace(*process.fed_file, true).first->second &= !working_.contains(pid);
    if (process.is_asleep) will_wake.insert(*process.fed_file);
  }
  bool awaits = false;
  for (const auto& [file, idle] : is_idle) {
    if (idle && will_wake.contains(file)) awaits |= !has_woken_[file];
    if (!idle && has_woken_.contains(file)) has_woken_[file] = true;
  }
  return awaits;
}

std::optional<std::string> Leftovers::fed_result(const SeenProcess& process) const {
  return job_.outputs.empty() ? process.fed_file : process.fed_output;
}

bool Leftovers::are_over() {
  const Clock::duration step = look();
  waited_ += step;
  others_had_ += step;
  if (!is_held_up_) idled_ += step;
  if (awaits_sleeper()) idled_ = others_had_ = {};
  const bool all_idle = awaited_.is_idle && others_.is_idle && !is_held_up_;

  const bool others_work = !others_.is_idle && !others_.members.empty() && others_had_ > grace_ + kTimeToRest;
  const bool is_too_late = waited_ > kLongestWait && (all_idle || waited_ > kLongestWait + kTimeToRest);
  if (others_work || is_too_late || (others_.members.empty() && all_idle && idled_ >= grace_)) {
    condemn(others_);
    condemn(awaited_);
    return true;
  }
  const auto any_other = [&](auto fact) {
    return std::ranges::any_of(
        others_.members, [&](pid_t pid) { return static_cast<bool>(std::invoke(fact, census_.at(pid))); });
  };
  const bool is_put_off = any_other(&SeenProcess::may_add_to_result);
  if (is_put_off) put_off_ += step;
  if (others_.members.empty() || !((all_idle && !is_put_off) || (others_.is_idle && others_had_ > grace_)))
    return false;
  condemn(others_);
  if (any_other(std::bind_front(&Leftovers::fed_result, this))) {
    condemn(awaited_);
    return true;
  }
  if (!first_cut_ && any_other(&SeenProcess::is_stage)) first_cut_ = Clock::now();
  // They are stopped first, so that none takes another's death for the end of its work.
  for (const int signal : {SIGSTOP, SIGKILL}) {
    for (const pid_t pid : others_.members) kill(pid, signal);
  }
  idled_ = others_had_ = {};
  return false;
}

void Leftovers::condemn(const Group& group) {
  for (const pid_t pid : group.members) {
    const SeenProcess& process = census_.at(pid);
    if (process.is_doomed) continue;
    killed_[pid] = process.name;
    for (const uint64_t output : process.held_outputs) killed_holders_.insert({pid, output});
    if (failure_) continue;
    const auto name_of = [](const std::string& file) { return file.empty() ? "a file" : quoted_name(file); };
    if (process.written_file) {
      failure_ = "was writing " + name_of(*process.written_file);
    } else if (working_.contains(pid)) {
      failure_ = "was still working";
    } else if (process.held_output && !process.holds_it_as_stream) {
      failure_ = "was writing " + name_of(*process.held_output);
    } else if (const std::optional<std::string> result = fed_result(process)) {
      failure_ = "held a pipe that led to " + name_of(*result);
    }
    if (failure_) failure_ = quoted_name(process.name) + " " + *failure_;
  }
}

void Leftovers::note_request_to_end() {
  for (const auto& [pid, process] : take_census(job_)) {
    if (!failure_ && (process.is_awaited || process.may_add_to_result))
      failure_ = quoted_name(process.name) + " was told to end before it had finished";
  }
}

void Leftovers::note_exit(pid_t pid, int status) {
  const auto awaited = ever_awaited_.extract(pid);
  if (!awaited || failure_ || killed_.contains(pid) || !WIFSIGNALED(status)) return;
  if (const int death = WTERMSIG(status); std::ranges::count(kCrashes, death) > 0)
    failure_ =
        fmt::format("{} died of signal {} ({})", quoted_name(awaited.mapped()), death, strsignal(death));
}

std::string Leftovers::report() const {
  std::map<std::string, size_t> counts;
  for (const std::string& name : killed_ | std::views::values) ++counts[name];
  std::vector<std::string> names;
  names.reserve(counts.size());
  for (const auto& [name, count] : counts)
    names.push_back(quoted_name(name) + (count > 1 ? fmt::format(" ({} times)", count) : ""));

  std::vector<std::string> parts;
  if (failure_) {
    parts.push_back(fmt::format(
        "output may be missing, since the command exited without ending or waiting for a process: {}",
        *failure_));
  }
  if (!names.empty())
    parts.push_back(fmt::format("killed what the command left behind: {}", fmt::join(names, ", ")));
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace wick::process
