// What the parts of the jobs client share.
#pragma once

#include <array>

#include "protocol/run.wick.h"
#include "wick/jobs.h"

namespace wick {

// For a call that presents a pass to the run group.
Result<Via> via_run_group(const Client& client);

// These two refuse a malformed reply, so that callers may use a reply's numbers as indexes.
Result<void> check_status(const proto::JobStatus& status);
Result<proto::TaskPage> list_tasks(const Client& client, const Capability& job,
                                   const proto::TaskRange& range);

// One long poll, short enough to keep showing the run service that it is not cut off.
// `seen` is as in `WaitRequest`; `timeout` if the deadline passes with the job unfinished.
Result<proto::JobNews> wait_for_news(const Client& client, const Capability& job, uint64_t seen,
                                     Instant deadline, Duration at_most = 2s);
inline bool is_final(const proto::JobNews& news) { return news.has_deciding_task(); }
// The result of a job that has ended, without its output.
Result<JobResult> result_of(const proto::JobNews& news);

// Hands over a log from `offset` on, each piece with its own offset.
Result<void> read_log(const Client& client, const proto::Log& log, uint64_t offset,
                      const std::function<Result<void>(uint64_t, std::string_view)>& sink);
// The pieces of its log that an attempt's processor has sent to the run service, in order.
Result<void> list_log_pieces(const Client& client, const Capability& job, const proto::Attempt& attempt,
                             const std::function<Result<void>(const proto::LogPiece&)>& visit);
// Hands over what a process writes until it ends or, without `follow`, what it has written so far.
// `offsets` say where to start in each `Stream`.
Result<void> read_output(const Client& client, const Capability& process, bool follow,
                         const std::function<Result<void>(Stream, uint64_t, std::string_view)>& sink,
                         std::array<uint64_t, 2> offsets = {}, bool whole = false);

// The capability of a running attempt's process. This also tells the kernel where its processor is.
Result<Capability> process_of(const Client& client, const proto::Attempt& attempt);

}  // namespace wick
