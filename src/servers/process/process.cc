#include "servers/process/process.h"

#include "protocol/outage.h"
#include "protocol/process_objects.h"
#include "servers/process/endings.h"
#include "wick/names.h"

namespace wick::process {
namespace {

using proto::Ending;

constexpr size_t kMostOutputAtOnce = 1 << 20;
constexpr size_t kMostUntakenOutput = 2 * kMostOutputAtOnce;
constexpr Duration kPatienceWithReader = 1min;
constexpr size_t kOutputsCheckedAtOnce = 16;
constexpr Duration kPatienceWithOutputs = 10min;
constexpr Duration kPatienceWithInput = 12 * kInputPulse;
constexpr Duration kLookupTimeout = 2s;  // A kill is noticed only between tries.
constexpr Duration kLookupPause = 100ms;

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
      [this] { std::ignore = write_input(0, std::exchange(order_.input, {}), !order_.input_open); });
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
  output_grew_.wait_for([&] { return ending_ || has_more(request.out_offset(), request.err_offset()); },
                        deadline);
  proto::Output output;
  *output.mutable_out() = WICK_TRY(out_.from(request.out_offset(), kMostOutputAtOnce, whole));
  *output.mutable_err() = WICK_TRY(err_.from(request.err_offset(), kMostOutputAtOnce, whole));
  output.set_ended(ending_ && !has_more(request.out_offset() + output.out().size(),
                                        request.err_offset() + output.err().size()));
  return output;
}

void Process::pace_output(bool taken) {
  const size_t untaken = out_.untaken() + err_.untaken();
  if (sandbox_) sandbox_->hold_output(untaken > kMostUntakenOutput);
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

Result<void> Process::write_input(uint64_t offset, std::string_view data, bool last) {
  input_heard_ = loop_.now();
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

void Process::signal(int number) {
  if (!ending_) sandbox_->signal(number);
}

void Process::set_paused(bool paused) {
  if (!ending_) sandbox_->set_paused(paused);
}

void Process::kill(Ending::Cause cause, std::string reason) {
  if (ending_ || killed_) return;
  killed_ = make_ending(cause, std::move(reason), kKilledStatus);
  sandbox_->kill();
  give_up_reader();
}

void Process::live() {
  sandbox_->prepare(order_.plan, client_);
  started_.wait_for([this] { return may_start_; });
  ++loop_.counter("processes_started_total");
  Ending ending = run();
  ending.set_exited_us(age_in_microseconds());
  for (const std::shared_ptr<SegmentMemory>& segment : order_.segments) segment->trim();
  if (!killed_ && (ending.cause() == Ending::EXITED || ending.cause() == Ending::SIGNALLED))
    judge_files(ending);
  output_taken_.wait_for([this] { return out_.untaken() + err_.untaken() == 0; });
  if (killed_) ending.MergeFrom(*killed_);
  ending.set_settled_us(age_in_microseconds());
  end(std::move(ending));

  loop_.yield();  // The result goes out first.
  sandbox_.reset();
  order_ = {};
}

Ending Process::run() {
  const uint64_t started = age_in_microseconds();
  Timer time_limit(loop_, [this] {
    kill(Ending::TIME_LIMIT, fmt::format("it ran past its time limit of {:g} s", order_.time_limit / 1.0s));
  });
  if (order_.time_limit > 0s) time_limit.start(born_ + order_.time_limit);
  // Ending the input instead would pass a part of it off as the whole.
  Timer input_watch(loop_, [&] {
    if (input_ended_) return;
    if (loop_.now() > input_heard_ + kPatienceWithInput && sandbox_->awaits_input()) {
      return kill(Ending::KILLED, "it was waiting for input from a `wick run` that has gone");
    }
    input_watch.start(loop_.now() + kInputPulse);
  });
  if (order_.input_open) input_watch.start(born_ + kPatienceWithInput);
  Ending ending = sandbox_->run(order_.plan, [this](Stream stream, std::string_view bytes) {
    (stream == Stream::out ? out_ : err_).append(bytes);
    pace_output(false);
    output_grew_.notify_all();
  });
  ending.set_started_us(started);
  return ending;
}

// Programs ignore errors from `close`, so an exit status of 0 is not enough.
void Process::judge_files(Ending& ending) {
  const Result<void> saved = sandbox_->settle();
  if (ending.cause() != Ending::EXITED) return;
  if (!saved) {
    ending.MergeFrom(make_ending(Ending::NOT_SAVED, saved.error().message));
  } else if (ending.status() == 0) {
    const Result<void> found = check_outputs();
    if (!found) ending.MergeFrom(make_ending(Ending::OUTPUT_MISSING, found.error().message));
  }
}

Result<void> Process::check_outputs() const {
  return parallel_for(loop_, order_.outputs.size(), kOutputsCheckedAtOnce, [&](size_t i) -> Result<void> {
    const auto missing = [&](std::string_view why) {
      return fail(Code::not_found, fmt::format("its output {} {}", quoted_name(order_.outputs[i]), why));
    };
    const std::string& path = order_.outputs[i];
    Result<Entry> entry = look_up_patiently(path);
    // It may be written as the command's own arguments are.
    if (!entry && entry.error().code == Code::not_found && path.starts_with("/wick/")) {
      entry = look_up_patiently(path.substr(path.find('/', 1)));
    }
    if (!entry && entry.error().code == Code::not_found) return missing("was not written");
    if (!entry) return missing("could not be checked: " + entry.error().message);
    if (entry->kind != EntryKind::file) return missing("is not a file");
    if (entry->size == 0) return missing("is empty");
    return {};
  });
}

Result<Entry> Process::look_up_patiently(const std::string& path) const {
  Names names({client_.session, client_.login, kLookupTimeout});
  const Target target = WICK_TRY(names.target(path));
  for (const Instant deadline = loop_.now() + kPatienceWithOutputs;; loop_.sleep_for(kLookupPause)) {
    Result<Entry> entry = names.lookup(target);
    if (entry || !is_outage(entry.error()) || killed_ || loop_.now() > deadline) return entry;
  }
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
