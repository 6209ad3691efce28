// A job's output. A running attempt's comes from its processor and an ended one's from its record; both are
// the same bytes at the same offsets, so a reader can change source at any point and miss nothing.
#include <fmt/format.h>

#include <array>
#include <map>
#include <set>

#include "client/jobs/frames.h"
#include "client/jobs/jobs_calls.h"
#include "client/jobs/stops.h"
#include "protocol/outage.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "protocol/retry.h"

namespace wick {
namespace {

// A job that ends within this time is asked only for its result, and never for live output.
constexpr Duration kQuickJob = 20ms;
// A busy job changes all the time, and each look at it lists its tasks.
constexpr Duration kBetweenLooks = 100ms;
constexpr Duration kFirstPause = 2ms;
constexpr Duration kLongestPause = 1s;
constexpr size_t kMaxLiveAttempts = 256;
constexpr size_t kMaxKeptOutput = 64 << 20;
constexpr std::string_view kCutReason = "its output was too long to keep, and is cut; write it to a file";
constexpr std::string_view kOutputCut = "\n[wick: cut here; the job's logs have the rest]\n";

class Reader {
 public:
  Reader(const Client& client, const Capability& job, const OutputSink& sink, const InputSource& input,
         bool whole = false, EndSink ended = nullptr, StartSink started = nullptr)
      : client_(client),
        loop_(client.session.loop()),
        job_(job),
        sink_(sink),
        input_(input),
        whole_(whole),
        ended_(std::move(ended)),
        started_(std::move(started)),
        writing_(loop_, 1) {}

  Result<void> read_so_far(const proto::Attempt& attempt);
  Result<void> read_ended(const proto::Attempt& attempt);
  Result<proto::JobNews> follow(Instant deadline);
  // Whether some task's last attempt wrote more than was passed on.
  bool cut() const { return !cut_tasks_.empty(); }

 private:
  struct Position {
    explicit Position(Loop& loop) : threads(loop) {}
    std::array<uint64_t, 2> offsets{};
    bool attached = false;
    Threads threads;
  };

  Position& position(const proto::Attempt& attempt) {
    return positions_.try_emplace({attempt.task(), attempt.number()}, loop_).first->second;
  }
  Result<void> emit(const proto::Attempt& attempt, Stream stream, uint64_t offset, std::string_view bytes);
  Result<void> read_live(const proto::Attempt& attempt, bool follow);
  Result<void> read_pieces(const proto::Attempt& attempt);
  Result<void> feed(const Capability& process);
  Result<void> take(const proto::Attempt& attempt);
  bool has_news(const proto::TaskStatus& task) const;
  Result<void> look(const proto::JobStatus& status);
  Result<proto::TaskPage> list(uint32_t first, uint32_t limit, bool attempts);

  Client client_;
  Loop& loop_;
  Capability job_;
  const OutputSink& sink_;
  const InputSource& input_;
  bool whole_;
  EndSink ended_;
  StartSink started_;
  std::set<uint32_t> cut_tasks_;

  std::vector<uint32_t> attempts_read_;  // By task.
  uint32_t first_open_task_ = 0;
  Result<void> sink_state_;
  Semaphore writing_;
  std::map<std::pair<uint32_t, uint32_t>, Position> positions_;
};

Result<void> Reader::emit(const proto::Attempt& attempt, Stream stream, uint64_t offset,
                          std::string_view bytes) {
  const Semaphore::Held turn = writing_.acquire();
  uint64_t& reached = position(attempt).offsets.at(static_cast<size_t>(stream));
  if (!sink_state_ || offset + bytes.size() <= reached) return sink_state_;
  if (offset > reached) {
    WICK_TRY(sink_(attempt, stream, fmt::format("[wick: {} bytes could not be saved]\n", offset - reached)));
    reached = offset;
  }
  sink_state_ = sink_(attempt, stream, bytes.substr(reached - offset));
  reached = offset + bytes.size();
  return sink_state_;
}

Result<void> Reader::read_live(const proto::Attempt& attempt, bool follow) {
  return read_output(
      client_, WICK_TRY(process_of(client_, attempt)), follow,
      [&](Stream stream, uint64_t at, std::string_view bytes) { return emit(attempt, stream, at, bytes); },
      position(attempt).offsets, whole_);
}

Result<void> Reader::read_pieces(const proto::Attempt& attempt) {
  return list_log_pieces(client_, job_, attempt, [&](const proto::LogPiece& piece) -> Result<void> {
    for (const Stream stream : {Stream::out, Stream::err}) {
      const uint64_t reached = position(attempt).offsets.at(static_cast<size_t>(stream));
      WICK_TRY(
          read_log(client_, stream == Stream::out ? piece.out() : piece.err(), reached,
                   [&](uint64_t at, std::string_view bytes) { return emit(attempt, stream, at, bytes); }));
    }
    return {};
  });
}

Result<void> Reader::read_ended(const proto::Attempt& attempt) {
  {
    const Semaphore::Held between_writes = writing_.acquire();
    position(attempt).threads.cancel();
  }
  cut_tasks_.erase(attempt.task());
  if (attempt.ending().cause() == proto::Ending::LOST) WICK_TRY(read_pieces(attempt));
  for (const Stream stream : {Stream::out, Stream::err}) {
    const proto::Log& log = stream == Stream::out ? attempt.ending().out() : attempt.ending().err();
    const uint64_t reached = position(attempt).offsets.at(static_cast<size_t>(stream));
    const bool all_read = whole_ && reached == log.written();
    if (log.written() > kLogLimit && !all_read) cut_tasks_.insert(attempt.task());
    if (whole_ && reached > kLogLimit) continue;
    WICK_TRY(read_log(client_, log, reached,
                      [&](uint64_t at, std::string_view bytes) { return emit(attempt, stream, at, bytes); }));
  }
  positions_.erase({attempt.task(), attempt.number()});
  if (!ended_) return {};
  const Semaphore::Held turn = writing_.acquire();
  return ended_(attempt);
}

Result<void> Reader::read_so_far(const proto::Attempt& attempt) {
  if (attempt.has_ending()) return read_ended(attempt);
  if (attempt.process().empty()) return read_pieces(attempt);
  const Result<void> live = read_live(attempt, false);
  if (live || !sink_state_) return live;
  // An attempt's process is destroyed as soon as its ending has been recorded, so look for that record.
  const proto::TaskPage page = WICK_TRY(list(attempt.task(), 1, true));
  for (const proto::Attempt& later : page.attempts()) {
    if (later.number() == attempt.number() && later.has_ending()) return read_ended(later);
  }
  // The attempt is not yet counted as lost. If its processor is out of reach, the pieces that it has sent to
  // the run service are the log so far. If its order has yet to arrive there, there are none.
  return is_outage(live.error()) || live.error().code == Code::not_found ? read_pieces(attempt) : live;
}

Result<void> Reader::feed(const Capability& process) {
  Threads pulse(loop_);
  pulse.spawn([&] {
    for (;;) {
      loop_.sleep_for(kInputPulse);
      std::ignore =
          proto::ProcessStub(client_.session.kernel()).write_input(process, {}, {loop_.now() + kInputPulse});
    }
  });
  proto::Input input;
  while (!input.last()) {
    input.set_offset(input.offset() + input.data().size());
    input.set_data(WICK_TRY(input_(input.offset())));
    input.set_last(input.data().empty());
    const auto write = [&] {
      return proto::ProcessStub(client_.session.kernel())
          .write_input(process, input, {client_.deadline() + kLongestInputWait});
    };
    std::ignore =
        retry({loop_, kFirstPause, kLongestPause}, write, any_error);  // The attempt's end cancels this.
  }
  return {};
}

Result<void> Reader::take(const proto::Attempt& attempt) {
  if (attempt.number() <= attempts_read_.at(attempt.task())) return {};
  if (attempt.has_ending()) {
    attempts_read_[attempt.task()] = attempt.number();
    return read_ended(attempt);
  }
  if (attempt.process().empty() || (positions_.size() >= kMaxLiveAttempts && !input_)) return {};
  Position& live = position(attempt);
  if (std::exchange(live.attached, true)) return {};
  if (started_) started_(WICK_TRY(process_of(client_, attempt)));
  // The processor may be out of reach for a while, or not have its order yet. The attempt's end cancels this.
  live.threads.spawn([this, attempt] {
    std::ignore = retry(
        {loop_, kFirstPause, kLongestPause}, [&] { return read_live(attempt, true); },
        [this](const Error&) { return sink_state_.has_value(); });
  });
  if (input_) {
    live.threads.spawn([this, process = WICK_TRY(process_of(client_, attempt))] {
      if (Result<void> fed = feed(process); !fed) sink_state_ = std::move(fed);
    });
  }
  return {};
}

Result<proto::TaskPage> Reader::list(uint32_t first, uint32_t limit, bool attempts) {
  proto::TaskRange range;
  range.set_first(first);
  range.set_limit(limit);
  range.set_attempts(attempts);
  proto::TaskPage page = WICK_TRY(list_tasks(client_, job_, range));
  // A reader that follows a job has a place for each of its tasks.
  const size_t tasks = attempts_read_.empty() ? SIZE_MAX : attempts_read_.size();
  if (page.tasks().empty() || page.tasks().rbegin()->index() >= tasks) {
    return fail(Code::corrupt, "the job's tasks differ from what its status says");
  }
  return page;
}

bool Reader::has_news(const proto::TaskStatus& task) const {
  const bool being_read =
      task.state() == proto::RUNNING && positions_.contains({task.index(), task.attempts()});
  return task.attempts() > attempts_read_.at(task.index()) + (being_read ? 1 : 0);
}

Result<void> Reader::look(const proto::JobStatus& status) {
  constexpr uint32_t kTasksAtOnce = 64;
  attempts_read_.resize(status.tasks());
  if (status.tasks() == 1) {
    const proto::TaskPage only = WICK_TRY(list(0, 1, true));
    for (const proto::Attempt& attempt : only.attempts()) WICK_TRY(take(attempt));
    return {};
  }
  // Tasks that were done may have been retried by hand. If the counts do not show that, the last look does.
  if (status.finished() != 0 ||
      status.counts(proto::SUCCEEDED) + status.counts(proto::SKIPPED) < first_open_task_)
    first_open_task_ = 0;
  // The tasks that are waiting are usually the last, and need not be listed.
  int64_t unseen = int64_t{status.tasks()} - status.counts(proto::WAITING) - first_open_task_;
  for (uint32_t next = first_open_task_; next < status.tasks() && unseen > 0;) {
    const proto::TaskPage page = WICK_TRY(list(next, status.tasks(), false));
    // Details cover a task only if they were listed after it was.
    uint32_t detailed = 0;
    for (const proto::TaskStatus& task : page.tasks()) {
      if (task.index() >= detailed && has_news(task)) {
        const proto::TaskPage details = WICK_TRY(list(task.index(), kTasksAtOnce, true));
        for (const proto::Attempt& attempt : details.attempts()) WICK_TRY(take(attempt));
        detailed = task.index() + static_cast<uint32_t>(details.tasks_size());
      }
      const bool done = task.state() == proto::SUCCEEDED || task.state() == proto::SKIPPED;
      if (done && task.index() == first_open_task_) ++first_open_task_;
      if (task.state() != proto::WAITING) --unseen;
      ++next;
    }
  }
  return {};
}

Result<proto::JobNews> Reader::follow(Instant deadline) {
  constexpr Duration kNoticeSinkFailure = 2s;
  proto::JobNews news =
      WICK_TRY(wait_for_news(client_, job_, 0, deadline, input_ ? kQuickJob / 4 : kQuickJob));
  while (!is_final(news)) {
    WICK_TRY(sink_state_);
    WICK_TRY(look(news.status()));
    const uint64_t seen = news.version();
    if (news.status().tasks() > 1) {
      news = WICK_TRY(wait_for_news(client_, job_, 0, deadline, kBetweenLooks));
      if (news.version() != seen) continue;
    }
    while (news.version() == seen && sink_state_) {
      news = WICK_TRY(wait_for_news(client_, job_, seen, deadline, kNoticeSinkFailure));
    }
  }
  if (news.status().tasks() == 1 && news.deciding().number() == 1) {
    if (attempts_read_.empty() || attempts_read_[0] == 0) WICK_TRY(read_ended(news.deciding()));
  } else {
    WICK_TRY(look(news.status()));
  }
  WICK_TRY(sink_state_);
  return news;
}

const proto::TaskStatus& task_of(const proto::TaskPage& page, const proto::Attempt& attempt) {
  return page.tasks(static_cast<int>(attempt.task() - page.tasks(0).index()));
}

Result<proto::JobNews> final_news(const Client& client, const Capability& job, Instant deadline) {
  proto::JobNews news;
  while (!is_final(news)) news = WICK_TRY(wait_for_news(client, job, 0, deadline));
  return news;
}

void add_reason(JobResult& result, std::string_view reason) {
  result.reason.append(result.reason.empty() ? "" : "; ").append(reason);
}

Result<JobResult> result_with_output(const Client& client, const Capability& job,
                                     const proto::JobNews& news) {
  JobResult result = WICK_TRY(result_of(news));
  const OutputSink keep = [&](const proto::Attempt&, Stream stream, std::string_view bytes) -> Result<void> {
    (stream == Stream::out ? result.out : result.err) += bytes;
    return {};
  };
  const InputSource no_input;
  Reader reader(client, job, keep, no_input);
  if (news.status().tasks() == 1) {
    WICK_TRY(reader.read_ended(news.deciding()));
    if (reader.cut()) add_reason(result, kCutReason);
    return result;
  }
  const auto is_full = [&] { return result.out.size() + result.err.size() > kMaxKeptOutput; };
  const Result<void> read = Jobs(client).tasks(job, true, [&](const proto::TaskPage& page) -> Result<void> {
    for (const proto::Attempt& attempt : page.attempts()) {
      if (is_full()) return fail(Code::too_large);
      if (attempt.number() == task_of(page, attempt).attempts()) WICK_TRY(reader.read_ended(attempt));
    }
    return {};
  });
  if (!read && !is_full()) return fail(read.error());
  if (!read) result.out += kOutputCut;
  if (!read || reader.cut()) add_reason(result, kCutReason);
  return result;
}

}  // namespace

Result<JobResult> Jobs::result(const Capability& job, Instant deadline) {
  return result_of(WICK_TRY(final_news(client_, job, deadline)));
}

Result<JobResult> Jobs::wait(const Capability& job, Instant deadline) {
  for (;;) {
    const proto::JobNews news = WICK_TRY(final_news(client_, job, deadline));
    JobResult result = WICK_TRY(result_with_output(client_, job, news));
    if (news.status().tasks() == 1) return result;
    // A task that has been retried meanwhile has no output yet, or one that does not go with this result.
    if (WICK_TRY(status(job)).finished() == news.status().finished()) return result;
  }
}

Result<JobResult> Jobs::follow(const Capability& job, const OutputSink& sink, Instant deadline,
                               const InputSource& input, bool whole, const EndSink& ended,
                               const StartSink& started) {
  Reader reader(client_, job, sink, input, whole, ended, started);
  JobResult result = WICK_TRY(result_of(WICK_TRY(reader.follow(deadline))));
  if (!reader.cut()) return result;
  add_reason(result,
             whole ? "its output was cut: past 16 MiB it must be read within a minute; write it to a file"
                   : kCutReason);
  if (!whole || result.cause != proto::Ending::EXITED) return result;
  proto::Ending ending;
  ending.set_cause(proto::Ending::NOT_SAVED);
  ending.set_status(result.status);
  ending.set_reason(result.reason);
  return JobResult::of(ending, result.node);
}

Result<void> Jobs::logs(const Capability& job, const OutputSink& sink, std::string_view frames) {
  const std::string tidy = frames.empty() ? "" : WICK_TRY(tidy_frames(frames));
  const std::vector<Chunk> wanted = frames.empty() ? std::vector<Chunk>() : WICK_TRY(parse_frames(tidy));
  const InputSource no_input;
  Reader reader(client_, job, sink, no_input);
  return tasks(job, true, [&](const proto::TaskPage& page) -> Result<void> {
    for (const proto::Attempt& attempt : page.attempts()) {
      if (!frames.empty() && attempt.frames().empty()) return fail(Code::invalid, "the job has no frames");
      const proto::TaskStatus& task = task_of(page, attempt);
      const auto [first, end] = overlapping(wanted, {task.first_frame(), task.last_frame()});
      if (frames.empty() || first < end) WICK_TRY(reader.read_so_far(attempt));
    }
    return {};
  });
}

}  // namespace wick
