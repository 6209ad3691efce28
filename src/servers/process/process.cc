#include "servers/process/process.h"

#include "client/leases/passes.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "client/names/last_known.h"
#include "client/names/name_calls.h"
#include "platform/clock_stops.h"
#include "protocol/process_objects.h"
#include "protocol/retry.h"
#include "servers/process/endings.h"
#include "wick/names.h"

namespace wick::process {
namespace {

using proto::Ending;

constexpr size_t kMostUntakenOutput = 2 * kMostOutputAtOnce;
// Output passes the gate when somebody asks for it, or when there is this much, so printing causes few pings.
constexpr size_t kHeldOutputWorthReleasing = 256 << 10;
constexpr Duration kPatienceWithGate = 250ms;
constexpr Duration kPatienceWithReader = 1min;
constexpr size_t kOutputsCheckedAtOnce = 16;
constexpr Duration kPatienceWithOutputs = 10min;
constexpr Duration kPatienceWithInput = 12 * kInputPulse;
constexpr Duration kLookupTimeout = 2s;  // A kill is noticed only between tries.
constexpr Duration kOwnerCheckPause = 1s;
constexpr Duration kLookupPause = 100ms;
constexpr std::string_view kOutputsInDoubt =
    "it exited with 0, and its declared outputs may or may not have changed: ";

}  // namespace

Process::Process(Session& session, Sandboxes& sandboxes, Order order)
    : loop_(session.loop()), order_(std::move(order)), client_{session, order_.login} {
  auto sandbox = sandboxes.make_sandbox(order_.network);
  if (!sandbox) {
    end(make_ending(Ending::NOT_STARTED, sandbox.error().message));
    return;
  }
  sandbox_ = std::move(*sandbox);
  threads_.spawn(
      [this] { std::ignore = pass_input_on(0, std::exchange(order_.input, {}), !order_.input_open); });
  threads_.spawn([this] { live(); });
}

Process::Process(Session& session, Ending ending) : loop_(session.loop()), client_{session, {}} {
  end(std::move(ending));
}

void Process::start() {
  born_ = input_heard_ = loop_.now();
  may_start_ = true;
  started_.notify_all();
}

bool Process::wait(Instant deadline) {
  return ended_.wait_for([this] { return ending_.has_value(); }, deadline);
}

bool Process::was_given(const SegmentMemory& segment) const {
  return std::ranges::any_of(order_.segments, [&](const auto& each) { return each.get() == &segment; });
}

void Process::renew_patience() { give_up_at_ = std::max(give_up_at_, loop_.now() + kPatienceWithKilled); }

void Process::wait_until_settled() {
  exited_.wait_for([this] { return sandbox_ == nullptr; });
}

void Process::wait_for_exit() {
  exited_.wait_for([this] { return !running_; });
}

void Process::release_output() {
  if (held_output() == 0) return;
  const uint64_t out_end = out_.end_of_held();
  const uint64_t err_end = err_.end_of_held();
  if (gate_->pass(loop_.now() + kPatienceWithGate)) {
    out_.release_until(out_end);
    err_.release_until(err_end);
    output_grew_.notify_all();
  } else if (gate_->shut()) {
    out_.drop_held();
    err_.drop_held();
  }
  pace_output(false);
}

Result<proto::Output> Process::read_output(const proto::OutputRequest& request, Instant deadline) {
  const bool whole = request.whole();
  if (whole) {
    out_.take_until(request.out_offset());
    err_.take_until(request.err_offset());
    pace_output(true);
  }
  const auto has_more = [&](uint64_t out_offset, uint64_t err_offset) {
    return out_offset < out_.size(whole) || err_offset < err_.size(whole);
  };
  output_grew_.wait_for(
      [&] { return ending_ || held_output() > 0 || has_more(request.out_offset(), request.err_offset()); },
      deadline);
  release_output();
  proto::Output output;
  *output.mutable_out() = WICK_TRY(out_.from(request.out_offset(), kMostOutputAtOnce, whole));
  *output.mutable_err() = WICK_TRY(err_.from(request.err_offset(), kMostOutputAtOnce, whole));
  output.set_ended(ending_ && !has_more(request.out_offset() + output.out().size(),
                                        request.err_offset() + output.err().size()));
  return output;
}

void Process::pace_output(bool taken) {
  const size_t untaken = out_.untaken() + err_.untaken();
  if (sandbox_) sandbox_->hold_output(!killed_ && untaken + held_output() > kMostUntakenOutput);
  if (untaken == 0) {
    reader_watch_.stop();
    output_taken_.notify_all();
  } else if (taken || !reader_watch_.running()) {
    reader_watch_.start(loop_.now() + kPatienceWithReader);
  }
}

void Process::give_up_reader() {
  out_.give_up_reader();
  err_.give_up_reader();
  pace_output(true);
}

// A writer that has given up must not leave its bytes here, or each of its repeats would add a copy.
Result<void> Process::write_input(uint64_t offset, std::string_view data, bool last, Instant deadline) {
  input_heard_ = loop_.now();
  Result<void> written = fail(Code::timeout, "the process is not reading its input");
  Threads writer(loop_);
  writer.spawn([&] { written = pass_input_on(offset, data, last); });
  writer.join(deadline);
  return written;
}

Result<void> Process::pass_input_on(uint64_t offset, std::string_view data, bool last) {
  if (data.empty() && !last) return {};
  const Semaphore::Held turn = input_turn_.acquire();
  const std::shared_ptr<Sandbox> sandbox = sandbox_;
  if (!sandbox) return {};
  if (offset > input_taken_) return fail(Code::invalid, "the input has a gap: send it in order");
  const uint64_t end = offset + data.size();
  if (input_ended_ && end > input_taken_) return fail(Code::invalid, "the process's input has already ended");
  while (input_taken_ < end) input_taken_ += sandbox->write_input(data.substr(input_taken_ - offset));
  if (last && !std::exchange(input_ended_, true)) sandbox->close_input();
  return {};
}

// Linux does not tell a pipe's writer when the pipe becomes empty.
Result<void> Process::wait_until_read(uint64_t size, Instant deadline) {
  for (const Instant began = loop_.now(); !ending_ && sandbox_->input_read() < size;) {
    if (loop_.now() >= deadline) return fail(Code::timeout, "the process has not read its input yet");
    wait(loop_.now() + std::clamp<Duration>((loop_.now() - began) / 8, 1ms, 100ms));
  }
  if (ending_ && ending_->input_read() < size)
    return fail(Code::invalid, "the process has ended without reading its input");
  return {};
}

void Process::signal(int number) {
  if (!ending_) sandbox_->signal(number);
}

void Process::set_paused(bool paused, uint64_t turn) {
  if (ending_ || turn <= last_turn_ || turn > turns_) return;
  last_turn_ = turn;
  sandbox_->set_paused(paused);
}

void Process::hold_callers(Instant deadline, const std::set<uint64_t>& spared) const {
  if (const auto gateway = order_.gateway; gateway && running_) gateway->hold_callers(deadline, spared);
}

void Process::terminate(Ending::Cause cause, std::string reason) {
  if (killed_ || terminated_) return;
  if (!running_ || order_.grace == 0s) return kill(cause, std::move(reason));
  terminated_ = make_ending(cause, std::move(reason), kKilledStatus);
  give_up_at_ = loop_.now() + order_.grace + kPatienceWithKilled;
  if (!order_.gateway) sandbox_->terminate();
  give_up_reader();
  threads_.spawn([this] { wait_out_grace(); });
}

// The grace period is cut short if the job's user has been removed.
void Process::wait_out_grace() {
  const Instant deadline = loop_.now() + order_.grace;
  // Most services die of the signal, which would leave the outcomes of their calls unknown.
  Threads signalling(loop_);
  signalling.spawn([this, gateway = order_.gateway] {
    if (!gateway) return;
    gateway->hold_callers(loop_.now() + order_.grace / 2, {});
    if (running_) sandbox_->terminate();
  });
  const std::string pass = client_.login.file_pass.wire();
  while (running_ && loop_.now() < deadline &&
         !is_revoked(check_pass(client_.session, pass, ObjectKind::file_pass,
                                std::min(deadline - loop_.now(), kOwnerCheckPause)))) {
    wait(std::min(deadline, loop_.now() + kOwnerCheckPause));
  }
  if (running_) kill(terminated_->cause(), terminated_->reason());
}

void Process::kill(Ending::Cause cause, std::string reason) {
  if (ending_) give_up_at_ = std::min(give_up_at_, loop_.now());  // Its log may still be waiting.
  if (ending_ || killed_) return;
  if (publishes_outputs_) {
    if (!killed_late_) killed_late_ = make_ending(cause, std::move(reason), kKilledStatus);
    give_up_at_ = std::min(give_up_at_, loop_.now() + kPatienceWithOutputs);
    return give_up_reader();
  }
  killed_ = make_ending(cause, std::move(reason), kKilledStatus);
  give_up_at_ = std::min(give_up_at_, loop_.now() + kPatienceWithKilled);
  sandbox_->kill();
  give_up_reader();
}

void Process::kill_at(Instant time) {
  if (!ending_) sandbox_->kill_at(time);
}

uint64_t Process::present_era() const { return client_.session.locator().known()->era(); }

void Process::live() {
  Threads checking(loop_);
  checking.spawn([this] { check_directory(); });
  declare_outputs();
  sandbox_->prepare(order_.plan, client_);
  checking.join();
  started_.wait_for([this] { return may_start_; });
  ++loop_.counter("processes_started_total");
  const ClockStopWatch clock_stop(loop_, [this](const ClockStop& stop) {
    if (stop.leased)
      kill(Ending::LOST, "its processor was paused with its clock stopped, so it may have read stale names");
  });
  running_ = true;
  gate_->start();
  Threads early_pass(loop_);
  sandbox_->on_emptied = [&] {
    early_pass.spawn([this] { std::ignore = gate_->pass_for_good(loop_.now() + kLookupTimeout); });
  };
  Ending ending = run();
  out_.close();
  err_.close();
  running_ = false;
  exited_.notify_all();
  if (order_.gateway) order_.gateway->conclude(ending);
  ending.set_input_read(sandbox_->input_read());
  ending.set_exited_us(age_in_microseconds());
  // Its last changes pass the gate by themselves, so they need not wait for this.
  Threads last_pass(loop_);
  last_pass.spawn([this] { await_last_pass(); });
  for (const std::shared_ptr<SegmentMemory>& segment : order_.segments) segment->trim();
  Threads settling(loop_);
  const std::string unfinished = await_files(ending, last_pass, settling);
  last_pass.join();
  output_taken_.wait_for([this] { return out_.untaken() + err_.untaken() == 0; });
  if (terminated_) ending.MergeFrom(*terminated_);
  if (killed_) ending.MergeFrom(*killed_);
  add_to_reason(ending, unfinished);
  ending.set_unfinished(unfinished);
  if (before_failing_ && (ending.cause() != Ending::EXITED || ending.status() != 0)) before_failing_();
  ending.set_settled_us(age_in_microseconds());
  end(std::move(ending));

  loop_.yield();  // Yielding lets the result be sent first.
  // What is still being saved goes into the history, or to its name, if the servers return.
  settling.join(loop_.now() + kPatienceWithOutputs);
  settling.cancel();
  sandbox_.reset();
  order_ = {};
  exited_.notify_all();
}

// A mount waits for the servers for ever, but a command that has been killed must end.
std::string Process::await_files(Ending& ending, Threads& last_pass, Threads& settling) {
  const auto judged = std::make_shared<std::pair<Ending, std::string>>(ending, "");
  settling.spawn([this, judged, &last_pass] { judged->second = judge_files(judged->first, last_pass); });
  if (order_.time_limit > 0s)
    give_up_at_ =
        std::min(give_up_at_, std::max(born_ + order_.time_limit, loop_.now()) + kPatienceWithOutputs);
  while (!settling.join(loop_.now() + kOwnerCheckPause)) {
    if (loop_.now() < give_up_at_) continue;
    if (!terminated_) kill(Ending::TIME_LIMIT, "its files were still not saved long after its time limit");
    in_doubt_ = !client_.login.fence;
    ending.set_met_outage(true);
    if (!publishes_outputs_) return "the servers had not answered for all that it wrote";
    ending.MergeFrom(make_ending(Ending::LOST, std::string(kOutputsInDoubt) + "no server answered in time"));
    return {};
  }
  ending = std::move(judged->first);
  return judged->second;
}

// A directory that has been revoked can still be entered, and then only looks empty. If the servers are
// silent, the command starts all the same, since it may need nothing of them.
void Process::check_directory() {
  const std::string& path = order_.plan.directory();
  // Unlike a description, this recalls no other task's claim on a name there.
  const auto judge = [&](const Capability& directory) {
    return client_.session.permits().check(directory, ObjectKind::directory, 0, loop_.now() + kLookupTimeout);
  };
  const std::optional<Capability> likely =
      last_known_directory(client_.session.name_cache(), client_.login.root, path);
  Result<void> of_likely;
  Threads judging(loop_);
  if (likely) judging.spawn([&] { of_likely = judge(*likely); });
  const auto check = [&]() -> Result<void> {
    Capability directory = client_.login.root;
    if (path != "/") {
      const std::optional<Entry> entry = WICK_TRY(follow(path, {}, loop_.now())).entry;
      if (!entry || entry->kind != EntryKind::directory) return {};  // The sandbox finds that out.
      directory = entry->capability;
    }
    if (directory != likely) return judge(directory);
    judging.join();
    return of_likely;
  };
  const Result<void> checked = check();
  if (!checked && (checked.error().code == Code::bad_capability || checked.error().code == Code::not_found))
    kill(Ending::REFUSED,
         fmt::format("cannot start in {}: {}", order_.plan.directory(), checked.error().message));
}

// A command may write through a symlink or replace it, so each name on the way to the file is declared.
void Process::declare_outputs() {
  const bool limited = order_.time_limit > 0s && order_.time_limit < kPatienceWithOutputs;
  const Instant deadline = loop_.now() + (limited ? order_.time_limit : kPatienceWithOutputs);
  std::ignore = parallel_for(loop_, order_.outputs.size(), kOutputsCheckedAtOnce, [&](size_t i) {
    const std::string& path = order_.outputs[i];
    const Result<FollowedPath> found = follow(path, {}, deadline);
    for (const std::string& each : found ? found->spellings : std::set{normal_path(path)})
      order_.plan.add_outputs(each);
    return Result<void>();
  });
}

// If this machine was paused, the command may have read stale names under leases that only seemed valid. So
// its result waits for a server's packet to confirm the clock. If it was killed, only its output waits, and
// briefly.
void Process::await_last_pass() {
  while (!killed_ && !gate_->pass_for_good(loop_.now() + kLookupTimeout) && !gate_->shut()) continue;
  if (held_output() > 0 && gate_->pass_for_good(loop_.now() + kLookupTimeout)) release_output();
  out_.drop_held();
  err_.drop_held();
}

Ending Process::run() {
  const uint64_t started = age_in_microseconds();
  Timer time_limit(loop_, [&] {
    // What it has left behind has the grace period in any case.
    if (sandbox_->command_has_exited()) return time_limit.start(loop_.now() + kLookupPause);
    terminate(Ending::TIME_LIMIT,
              fmt::format("it ran past its time limit of {:g} s", order_.time_limit / 1.0s));
  });
  if (order_.time_limit > 0s) time_limit.start(born_ + order_.time_limit);
  // A command whose input has gone silent is killed. Ending its input instead would make a part of it pass
  // for the whole.
  Timer input_watch(loop_, [&] {
    if (input_ended_) return;
    if (loop_.now() > input_heard_ + kPatienceWithInput && sandbox_->awaits_input()) {
      return kill(Ending::KILLED, "it was waiting for input from a `wick run` that has gone");
    }
    input_watch.start(loop_.now() + kInputPulse);
  });
  if (order_.input_open) input_watch.start(born_ + kPatienceWithInput);
  Threads releaser(loop_);
  releaser.spawn([this] {
    for (;; release_output())
      output_grew_.wait_for([this] { return held_output() >= kHeldOutputWorthReleasing; });
  });
  Ending ending = sandbox_->run(order_.plan, [this](Stream stream, std::string_view bytes) {
    (stream == Stream::out ? out_ : err_).hold(bytes);
    pace_output(false);
    output_grew_.notify_all();
  });
  ending.set_started_us(started);
  return ending;
}

// Programs ignore errors from `close`, so an exit status of 0 is not enough.
std::string Process::judge_files(Ending& ending, Threads& last_pass) {
  Result<void> found;
  Result<void> ready;
  const SettledFiles files = sandbox_->settle([&](const HeldOutputs& held, const HasLookedAt& has_looked_at) {
    if (!held.empty() && held_output() > 0) last_pass.join();
    if (era_ && *era_ != present_era())
      kill(Ending::LOST, "the servers were recovered while it ran, so what it saved may be missing");
    if (killed_ || terminated_) return false;
    found = check_outputs(held, has_looked_at);
    if (found && !held.empty() && before_publishing_) ready = before_publishing_();
    const bool succeeded = found && ready && !killed_;
    publishes_outputs_ = succeeded && !held.empty();
    return succeeded;
  });
  *ending.mutable_waits() = files.waits;
  in_doubt_ = files.in_doubt;
  ending.set_met_outage(files.met_outage);
  ending.set_published(publishes_outputs_ && files.saved);
  if (publishes_outputs_ && !files.saved && files.saved.error().code == Code::outcome_unknown) {
    // A failure would say that the old versions have stayed.
    ending.MergeFrom(make_ending(Ending::LOST, std::string(kOutputsInDoubt) + files.saved.error().message));
  } else if (killed_late_ && !files.saved) {
    ending.MergeFrom(*killed_late_);
  } else if (!ready) {
    ending.MergeFrom(make_ending(Ending::NOT_SAVED, ready.error().message));
  } else if (ending.cause() == Ending::EXITED && !files.saved) {
    const std::string& cause = files.saved.error().message;
    ending.MergeFrom(make_ending(Ending::NOT_SAVED, files.unfinished.starts_with(cause) ? "" : cause));
  } else if (!found) {
    ending.MergeFrom(make_ending(Ending::OUTPUT_MISSING, found.error().message));
  }
  return files.unfinished;
}

template <typename Read>
auto Process::patiently(Read read, Instant deadline) const {
  return retry({loop_, kLookupPause}, read,
               [&](const Error& error) { return is_outage(error) && !killed_ && loop_.now() <= deadline; });
}

Result<void> Process::check_outputs(const HeldOutputs& held, const HasLookedAt& has_looked_at) const {
  return parallel_for(loop_, order_.outputs.size(), kOutputsCheckedAtOnce, [&](size_t i) -> Result<void> {
    const std::string& path = order_.outputs[i];
    const auto missing = [&](std::string_view why) {
      return fail(Code::not_found, fmt::format("its output {} {}", quoted_name(normal_path(path)), why));
    };
    const Result<FollowedPath> found = follow(path, held, kNever);
    if (!found) return missing("could not be checked: " + found.error().message);
    if (!found->entry) return missing(held.contains(found->path) ? "was removed" : "was not written");
    if (found->entry->kind != EntryKind::file) return missing("is not a file");
    if (found->entry->size == 0) return missing("is empty");
    if (found->entry->version == 0) return {};
    Result<bool> outdated = is_outdated(found->path);
    // The failed attempt may have replaced a symlink instead of writing through it.
    for (const std::string& link : found->last_links) {
      if (outdated && !*outdated && !held.contains(link)) outdated = is_outdated(link);
    }
    if (!outdated) return missing("could not be checked: " + outdated.error().message);
    if (*outdated) return missing(kOutdated);
    Result<bool> looked = has_looked_at(found->path);
    for (const std::string& link : found->last_links) {
      if (looked && !*looked) looked = has_looked_at(link);
    }
    if (!looked) return missing("could not be checked: " + looked.error().message);
    if (!*looked)
      return missing("was neither written nor looked at; check where the command saves its result");
    return {};
  });
}

// Caches do not keep the mark.
Result<bool> Process::is_outdated(const std::string& path) const {
  const Client client{client_.session, client_.login, kLookupTimeout};
  const Target target = WICK_TRY(Names(client).target(path));
  proto::LookupRequest request;
  request.add_names(target.names.back());
  const auto ask = [&]() -> Result<proto::LookupReply> {
    const Capability directory = WICK_TRY(name_calls::resolve_parent(client, target));
    return proto::DirectoryStub(client.session.kernel()).lookup(directory, request, {client.deadline()});
  };
  return WICK_TRY(patiently(ask, kNever)).entry().outdated();
}

Result<FollowedPath> Process::follow(const std::string& path, const HeldOutputs& held,
                                     Instant deadline) const {
  Names names({client_.session, client_.login, kLookupTimeout});
  return follow_path(path, order_.plan.mounts(), held, [&](const std::string& whole) -> Result<Entry> {
    loop_.yield();  // A cached answer does not block, and a path can take thousands.
    if (killed_) return fail(Code::unavailable, "the command has been killed");
    const Target target = WICK_TRY(names.target(whole));
    return patiently([&] { return names.lookup(target); }, deadline);
  });
}

void Process::end(Ending ending) {
  *ending.mutable_out() = out_.summary();
  *ending.mutable_err() = err_.summary();
  ending_ = std::move(ending);
  ended_.notify_all();
  output_grew_.notify_all();
}

uint64_t Process::age_in_microseconds() const { return (loop_.now() - born_) / 1us; }

}  // namespace wick::process
