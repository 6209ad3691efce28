#include "cli/bench/loads.h"

#include <fmt/format.h>

#include <cmath>

#include "wick/jobs.h"
#include "wick/service.h"
#include "wick/threads.h"

namespace wick::bench {
namespace {

// Beyond this many on one system thread, the rest count as failed.
constexpr size_t kMaxUnfinished = 4096;
// Enough for all of a thread's calls to wait out a failover.
constexpr size_t kMaxUnfinishedCalls = 16384;
// Catching up in one batch would keep the replies waiting, and need a new stack for every call.
constexpr size_t kMostCallsAtOnce = 32;

Result<uint64_t> read_output(const Client& client, const Target& target, Instant& ended) {
  const File file = WICK_TRY(Names(client).lookup(target)).file();
  const Bytes bytes = WICK_TRY(Files(client).read(file, 0, file.size));
  ended = client.session.loop().now();
  return hash_of(bytes.view());
}

Result<JobSample> run_job(const Client& client, const Stage& stage, const PlannedJob& job,
                          Instant scheduled) {
  Loop& loop = client.session.loop();
  if (!job.source.path.empty()) WICK_TRY(save_input(client, stage, job.source));
  loop.sleep_until(scheduled);

  const Instant launched = loop.now();
  Jobs jobs(client);
  // As `wick run` does it.
  const Capability capability =
      WICK_TRY(jobs.submit({.arguments = job.arguments, .cwd = stage.path}, {.foreground = true}));
  const Instant submitted = loop.now();
  Result<JobResult> ended = jobs.wait(capability, client.deadline());
  if (!ended) std::ignore = jobs.kill(capability);  // Or it might write into the stage as that is cleared.
  const JobResult result = WICK_TRY(std::move(ended));
  if (result.status != 0) {
    return fail(Code::io, fmt::format("{} ended with status {} on {}: {}{}", job.arguments[0], result.status,
                                      result.node, result.reason, result.err.substr(0, 200)));
  }
  const Instant finished = loop.now();
  Instant read = {};
  if (WICK_TRY(read_output(client, WICK_TRY(stage.target(client, job.output)), read)) != job.output_hash) {
    return fail(Code::corrupt, fmt::format("{} differs from the output of a local run", job.output));
  }
  return JobSample{.node = result.node,
                   .late = launched - scheduled,
                   .submit = submitted - launched,
                   .wait = finished - submitted,
                   .read = read - finished,
                   .overhead = read - scheduled - job.local_time};
}

Result<void> ask_size(const Client& client, const File& file) {
  const proto::Info info =
      WICK_TRY(object::info(client.session.kernel(), file.capability, client.deadline()));
  if (info.size() != file.size) return fail(Code::corrupt, "a call gave a wrong answer");
  return {};
}

}  // namespace

Measurements launch_jobs(const Share& share, const Workload& workload, const Stage& stage) {
  Loop& loop = share.clients.front().session.loop();
  Measurements measured;
  Threads threads(loop);
  for (size_t number = 0; number < workload.jobs.size(); ++number) {
    const PlannedJob& job = workload.jobs[number];
    if (job.workstation % share.stride != share.index) continue;
    loop.sleep_until(share.start + job.at - kSaveAhead);
    if (threads.size() >= kMaxUnfinished) {
      measured.failed_jobs.add({kNotSent, "too many earlier jobs were unfinished", "", job.at, job.at});
      continue;
    }
    threads.spawn([&, number] {
      const size_t node = job.workstation / share.stride;
      auto sample = run_job(share.clients[node], stage, job, share.start + job.at);
      if (!sample)
        return measured.failed_jobs.add(sample.error(), share.names[node], job.at, loop.now() - share.start);
      sample->number = number;
      measured.jobs.push_back(*std::move(sample));
      measured.last_job_end = loop.now() - share.start;
    });
  }
  threads.join();
  return measured;
}

Measurements make_calls(const Share& share, const StudioOptions& options, double per_second,
                        const Stage& stage) {
  Loop& loop = share.clients.front().session.loop();
  Random random(options.seed + 1 + share.index);
  const Zipf files(stage.files.size());
  const auto gap = [&] { return Duration(std::llround(-std::log(1 - uniform(random)) * 1e9 / per_second)); };
  Measurements measured;
  measured.calls.reserve(static_cast<size_t>(1.1 * per_second * (options.duration / 1.0s)));
  for (const std::string& name : share.names) measured.longest_calls.push_back({name});
  Threads threads(loop);
  size_t overdue = 0;
  for (Instant at = share.start + gap(); at < share.start + options.duration; at += gap()) {
    if (at > loop.now()) {
      loop.sleep_until(at);
    } else if (++overdue % kMostCallsAtOnce == 0) {
      loop.yield();
    }
    if (threads.size() >= kMaxUnfinishedCalls) {
      measured.failed_calls.add(
          {kNotSent, "too many earlier calls were unanswered", "", at - share.start, at - share.start});
      continue;
    }
    const size_t node = random.below(share.clients.size());
    threads.spawn([&, at, node, file = &stage.files[files.choose(random)]] {
      const auto asked = ask_size(share.clients[node], *file);
      const Instant now = loop.now();
      if (!asked)
        return measured.failed_calls.add(asked.error(), share.names[node], at - share.start,
                                         now - share.start);
      measured.calls.push_back(now - at);
      if (SlowCall& longest = measured.longest_calls[node]; now - at > longest.took) {
        longest.at = at - share.start;
        longest.took = now - at;
      }
      measured.last_call_end = now - share.start;
    });
  }
  threads.join();
  return measured;
}

}  // namespace wick::bench
