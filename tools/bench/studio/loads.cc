#include "tools/bench/studio/loads.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <ranges>

#include "client/names/name_calls.h"
#include "tools/bench/name_work.h"
#include "tools/bench/studio/interruption.h"
#include "tools/bench/studio/kinds.h"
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
constexpr Duration kSlowCall = 350ms;
constexpr Duration kCacheUsedEvery = 200ms;

Result<Target> in_show(const Client& user, const PlannedJob& job, const std::string& path) {
  return Names(user).target("/" + job.show + "/" + path);
}

Result<void> save_fresh_inputs(const Client& user, const PlannedJob& job) {
  return parallel_for(
      user.session.loop(), job.fresh.size(), job.fresh.size(), [&](size_t index) -> Result<void> {
        const std::unique_ptr<Draft> draft = Files(user).draft();
        WICK_TRY(draft->write(0, job.fresh[index].bytes));
        WICK_TRY(
            Names(user).save(WICK_TRY(in_show(user, job, job.fresh[index].path)), WICK_TRY(draft->upload())));
        return {};
      });
}

Result<void> check_outputs(const Client& user, const PlannedJob& job) {
  return parallel_for(
      user.session.loop(), job.outputs.size(), kOutputsAtOnce, [&](size_t index) -> Result<void> {
        Bytes bytes;
        const File file =
            WICK_TRY(Names(user).lookup_to_read(WICK_TRY(in_show(user, job, job.outputs[index])), bytes))
                .file();
        if (bytes.empty()) bytes = WICK_TRY(Files(user).read(file, 0, file.size));
        if (hash_of(bytes.view()) == job.output_hashes[index]) return {};
        return fail(Code::corrupt,
                    fmt::format("{} differs from the output of a local run", job.outputs[index]));
      });
}

Result<void> ask_size(const Client& client, const File& file) {
  const proto::Info info =
      WICK_TRY(object::info(client.session.kernel(), file.capability, client.deadline()));
  if (info.size() != file.size) return fail(Code::corrupt, "a call gave a wrong answer");
  return {};
}

Result<void> look_up(const Client& client, const Stage& stage, TreeName name) {
  const std::string file = name.path_in_branch()[1];
  const Entry entry = WICK_TRY(name_calls::fetch_entry(client, stage.archive_leaves[name.leaf], {&file, 1}));
  if (entry.serial != name.serial()) return fail(Code::corrupt, "a call gave a wrong answer");
  return {};
}

// Seven nodes in ten are processors, whose jobs keep using their caches, and so a lease of every group.
void use_caches(const Share& share, const StudioOptions& options, const Stage& stage,
                Measurements& measured) {
  Loop& loop = share.clients.front().session.loop();
  std::map<Port, const File*> in_each_group;
  for (const File& file : stage.files) in_each_group.emplace(file.capability.port, &file);
  Threads threads(loop);
  for (size_t node = 0; node < share.clients.size(); ++node) {
    if ((node * share.stride + share.index) % 10 >= 7) continue;
    for (const File* file : in_each_group | std::views::values) {
      threads.spawn([&, node, file] {
        loop.sleep_until(share.start + Duration(loop.random_below(kCacheUsedEvery.count())));
        for (; loop.now() < share.start + options.duration && !interrupted; loop.sleep_for(kCacheUsedEvery)) {
          const Duration at = loop.now() - share.start;
          if (const Result<Bytes> read = Files(share.clients[node]).read(*file, 0, file->size); !read)
            measured.failed_calls.add(read.error(), share.names[node], at, loop.now() - share.start);
        }
      });
    }
  }
  threads.join();
}

}  // namespace

Result<JobSample> run_job(const Client& client, const Stage& stage, const PlannedJob& job, Instant scheduled,
                          bool foreground) {
  Loop& loop = client.session.loop();
  const Client user = {client.session, stage.users[job.user].login, client.timeout};
  WICK_TRY(save_fresh_inputs(user, job));
  loop.sleep_until(scheduled);

  const Instant launched = loop.now();
  Jobs jobs(user);
  // As `wick run` does it.
  const Capability capability = WICK_TRY(
      jobs.submit({.arguments = job.arguments, .environment = job.environment, .cwd = "/" + job.show},
                  {.foreground = foreground}));
  Result<JobResult> ended = jobs.wait(capability, user.deadline());
  // A job that was left running might write into the stage while that is being cleared.
  if (!ended) std::ignore = jobs.kill(capability);
  const JobResult result = WICK_TRY(std::move(ended));
  if (result.status != 0) {
    return fail(Code::io, fmt::format("a job of kind {} ended with status {} on {}: {}{}", job.kind->name,
                                      result.status, result.node, result.reason, result.err.substr(0, 200)));
  }
  const Instant finished = loop.now();
  WICK_TRY(check_outputs(user, job));
  const Instant read = loop.now();
  return JobSample{.job = &job,
                   .node = result.node,
                   .capability = capability,
                   .late = launched - scheduled,
                   .queue = finished - launched - job.local_time,
                   .read = read - finished,
                   .overhead = read - scheduled - job.local_time};
}

Result<void> split_steps(const Client& client, JobSample& sample) {
  return Jobs(client).tasks(sample.capability, true, [&](const proto::TaskPage& page) -> Result<void> {
    if (page.attempts().empty()) return {};
    const proto::Ending& ending = page.attempts().rbegin()->ending();
    const auto time = [](uint64_t microseconds) { return static_cast<int64_t>(microseconds) * 1us; };
    sample.start = time(ending.started_us());
    sample.run = time(ending.exited_us()) - sample.start - sample.job->local_time;
    sample.settle = time(ending.settled_us()) - time(ending.exited_us());
    sample.queue -= sample.start + sample.run + sample.settle;
    return {};
  });
}

Measurements launch_jobs(const Share& share, const Workload& workload, const Stage& stage,
                         LongTasks& long_tasks) {
  Loop& loop = share.clients.front().session.loop();
  Measurements measured;
  Threads threads(loop);
  for (const PlannedJob& job : workload.jobs) {
    if (job.workstation % share.stride != share.index) continue;
    loop.sleep_until(share.start + job.at - kSaveAhead);
    if (interrupted) break;
    if (threads.size() >= kMaxUnfinished) {
      measured.failed_jobs.add({kNotSent, "too many earlier jobs were unfinished", "", job.at, job.at});
      continue;
    }
    threads.spawn([&] {
      const size_t node = job.workstation / share.stride;
      auto sample = run_job(share.clients[node], stage, job, share.start + job.at);
      if (!sample)
        return measured.failed_jobs.add(sample.error(), share.names[node], job.at, loop.now() - share.start);
      long_tasks.count_job(sample->node);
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
  measured.longest_call_by_tenth.resize(options.duration / 100ms + 1);
  for (const std::string& name : share.names) measured.longest_calls.push_back({name});
  Threads threads(loop);
  if (options.real_shape) threads.spawn([&] { use_caches(share, options, stage, measured); });
  size_t overdue = 0;
  for (Instant at = share.start + gap(); at < share.start + options.duration && !interrupted; at += gap()) {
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
    const size_t chosen = stage.archive ? random.below(options.archived_files) : files.choose(random);
    threads.spawn([&, at, node, chosen] {
      const auto asked = stage.archive ? look_up(share.clients[node], stage, TreeName::numbered(chosen))
                                       : ask_size(share.clients[node], stage.files[chosen]);
      const Instant now = loop.now();
      if (!asked)
        return measured.failed_calls.add(asked.error(), share.names[node], at - share.start,
                                         now - share.start);
      measured.calls.push_back(now - at);
      if (SlowCall& longest = measured.longest_calls[node]; now - at > longest.took) {
        longest.at = at - share.start;
        longest.took = now - at;
      }
      Duration& longest_then = measured.longest_call_by_tenth[(at - share.start) / 100ms];
      longest_then = std::max(longest_then, now - at);
      measured.last_call_end = now - share.start;
      if (now - at > kSlowCall) measured.last_slow_call_end = now - share.start;
    });
  }
  threads.join();
  return measured;
}

}  // namespace wick::bench
