#include "client/jobs/jobs_calls.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "client/jobs/frames.h"
#include "client/jobs/stops.h"
#include "client/locate/locator.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "wick/files.h"

namespace wick {
namespace {

constexpr int kWickFailed = 125;
constexpr int kKilled = 128 + SIGKILL;
constexpr uint32_t kOutputPollMs = 10'000;

std::unexpected<Error> malformed() { return fail(Code::corrupt, "the run service's reply is malformed"); }

std::string reason_or_status(const JobResult& result) {
  return result.reason.empty() ? fmt::format("exit status {}", result.status) : result.reason;
}

}  // namespace

Result<Via> via_run_group(const Client& client) {
  const Instant deadline = client.deadline();
  return Via{deadline, WICK_TRY(client.session.locator().group_port(kRunGroup, deadline))};
}

Result<void> check_status(const proto::JobStatus& status) {
  if (status.counts_size() < proto::Progress_ARRAYSIZE || status.tasks() > kMaxFrames) return malformed();
  return {};
}

Result<proto::TaskPage> list_tasks(const Client& client, const Capability& job,
                                   const proto::TaskRange& range) {
  auto page = WICK_TRY(despite_stops(client.session.loop(), [&] {
    return proto::RunStub(client.session.kernel()).list_tasks(job, range, {client.deadline()});
  }));
  uint32_t end = range.first();
  for (const proto::TaskStatus& task : page.tasks()) {
    if (task.index() != end++) return malformed();
  }
  for (const proto::Attempt& attempt : page.attempts()) {
    if (attempt.task() < range.first() || attempt.task() >= end) return malformed();
  }
  return page;
}

Result<proto::JobNews> wait_for_news(const Client& client, const Capability& job, uint64_t seen,
                                     Instant deadline, Duration at_most) {
  // Even a wait with a timeout of 0 gets this long, so that it learns of a job that has ended.
  constexpr Duration kTimeToAnswer = 250ms;
  if (kind_of(job.object) != ObjectKind::job) return fail(Code::invalid, "that capability is not for a job");
  Loop& loop = client.session.loop();
  Instant held_until;
  proto::JobNews news = WICK_TRY(despite_stops(loop, [&] {
    const Duration hold = std::clamp<Duration>(deadline - loop.now(), 0s, at_most);
    proto::WaitRequest request;
    request.set_seen(seen);
    request.set_wait_ms(static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(hold).count()));
    const Instant give_up =
        deadline == kNever ? client.deadline() + hold : std::max(deadline, loop.now()) + kTimeToAnswer;
    held_until = loop.now() + hold;
    return proto::RunStub(client.session.kernel()).wait(job, request, {give_up});
  }));
  WICK_TRY(check_status(news.status()));
  // A run service with too many waiters answers at once.
  if (!is_final(news) && (seen == 0 || seen == news.version()) && loop.now() < held_until)
    loop.sleep_until(held_until);
  if (!is_final(news) && loop.now() >= deadline) {
    return fail(Code::timeout,
                fmt::format("job {} has not ended yet; wait for it again", news.status().id()));
  }
  return news;
}

JobResult JobResult::of(const proto::Ending& ending, std::string node) {
  using Ending = proto::Ending;
  JobResult result{ending.cause(), ending.status(), ending.reason(), std::move(node)};
  result.unfinished = ending.unfinished();
  result.input_read = ending.input_read();
  const bool never_ran = result.cause == Ending::REFUSED || result.cause == Ending::NOT_STARTED;
  if (never_ran || (result.cause != Ending::EXITED && result.status == 0)) result.status = kWickFailed;
  return result;
}

Result<JobResult> result_of(const proto::JobNews& news) {
  const proto::JobStatus& job = news.status();
  JobResult result = JobResult::of(news.deciding().ending(), news.deciding().node());
  const std::string others =
      job.counts(proto::FAILED) == 0
          ? ""
          : fmt::format("; {} of {} tasks also failed", job.counts(proto::FAILED), job.tasks());
  // A failure would say that the old versions have stayed.
  if (news.doubtful_attempt() != 0) {
    const proto::TaskStatus& task = news.deciding_task();
    return fail(
        Code::outcome_unknown,
        fmt::format(
            "attempt {}{} was lost, and may have changed its declared outputs first; attempt {}: {}",
            news.doubtful_attempt(),
            job.frames().empty() ? "" : " of frame " + chunk_text({task.first_frame(), task.last_frame()}),
            task.attempts(), reason_or_status(result)));
  }
  switch (job.state() == proto::SUCCEEDED ? job.state() : news.deciding_task().state()) {
    case proto::SUCCEEDED:
      if (result.cause == proto::Ending::EXITED && result.status == 0) return result;
      return JobResult{proto::Ending::EXITED, 0, "", result.node};
    case proto::KILLED:
      // It may have succeeded, and changed its outputs, before its processor fell silent.
      if (result.cause == proto::Ending::LOST && !job.service())
        return fail(Code::outcome_unknown, "it was killed, but may have finished first: " + result.reason);
      result.cause = proto::Ending::KILLED;
      result.status = kKilled;
      result.reason = (job.why().empty() ? "killed" : job.why()) + others;
      if (!result.unfinished.empty()) result.reason += ". " + result.unfinished;
      return result;
    case proto::CANCELLED:
      return JobResult{proto::Ending::REFUSED, kWickFailed, job.why() + others, result.node};
    default:
      break;
  }
  if (job.service()) {
    const std::string last = reason_or_status(result);
    return JobResult{result.cause, result.status == 0 ? kWickFailed : result.status,
                     "the service kept ending: " + last, result.node};
  }
  if (!job.frames().empty()) {
    const proto::TaskStatus& task = news.deciding_task();
    result.reason =
        fmt::format("{} of {} tasks failed; frame {}: {}", job.counts(proto::FAILED), job.tasks(),
                    chunk_text({task.first_frame(), task.last_frame()}), reason_or_status(result));
  }
  if (result.cause == proto::Ending::LOST) return fail(Code::outcome_unknown, result.reason);
  return result;
}

Result<void> read_log(const Client& client, const proto::Log& log, uint64_t offset,
                      const std::function<Result<void>(uint64_t, std::string_view)>& sink) {
  if (offset >= log.size()) return {};
  if (log.file().empty()) return sink(log.size() - std::min(log.size(), log.text().size()), log.text());
  Files files(client);
  const Capability capability = WICK_TRY(Capability::from_wire(log.file()));
  offset = std::max(offset, log.file_offset());
  return despite_stops(client.session.loop(), [&]() -> Result<void> {
    const File file = WICK_TRY(files.open(capability));
    return files.stream(file, offset - log.file_offset(), log.size() - offset, [&](const Bytes& piece) {
      return sink(std::exchange(offset, offset + piece.size()), piece.view());
    });
  });
}

Result<void> list_log_pieces(const Client& client, const Capability& job, const proto::Attempt& attempt,
                             const std::function<Result<void>(const proto::LogPiece&)>& visit) {
  proto::LogPieceQuery query;
  query.set_epoch(attempt.epoch());
  for (;;) {
    const auto page = WICK_TRY(despite_stops(client.session.loop(), [&] {
      return proto::RunStub(client.session.kernel()).list_log_pieces(job, query, {client.deadline()});
    }));
    if (page.pieces().empty()) return {};
    for (const proto::LogPiece& piece : page.pieces()) {
      const uint64_t end = piece.out().size() + piece.err().size();
      if (end <= query.after()) return fail(Code::corrupt, "the pieces of a log are out of order");
      query.set_after(end);
      WICK_TRY(visit(piece));
    }
  }
}

Result<void> read_output(const Client& client, const Capability& process, bool follow,
                         const std::function<Result<void>(Stream, uint64_t, std::string_view)>& sink,
                         std::array<uint64_t, 2> offsets, bool whole) {
  proto::OutputRequest request;
  request.set_whole(whole);
  request.set_out_offset(offsets[0]);
  request.set_err_offset(offsets[1]);
  request.set_wait_ms(follow ? kOutputPollMs : 0);
  for (;;) {
    const proto::Output output = WICK_TRY(despite_stops(client.session.loop(), [&] {
      return proto::ProcessStub(client.session.kernel())
          .read_output(process, request, {client.deadline() + request.wait_ms() * 1ms});
    }));
    WICK_TRY(sink(Stream::out, request.out_offset(), output.out()));
    WICK_TRY(sink(Stream::err, request.err_offset(), output.err()));
    // A command that keeps printing never lets a reply be empty.
    const bool is_all_so_far = std::max(output.out().size(), output.err().size()) < kMostOutputAtOnce;
    if (output.ended() || (!follow && is_all_so_far)) return {};
    request.set_out_offset(request.out_offset() + output.out().size());
    request.set_err_offset(request.err_offset() + output.err().size());
  }
}

Result<Capability> process_of(const Client& client, const proto::Attempt& attempt) {
  const Capability process = WICK_TRY(Capability::from_wire(attempt.process()));
  client.session.kernel().hint(process.port, Address::unpack(attempt.address()));
  return process;
}

}  // namespace wick
