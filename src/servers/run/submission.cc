#include "servers/run/submission.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/jobs/frame_tokens.h"
#include "protocol/descriptor.h"
#include "protocol/job_pass.h"
#include "servers/common/callers.h"
#include "servers/common/first_generation.h"
#include "servers/common/shared_settings.h"
#include "servers/run/job_root.h"
#include "servers/run/shares.h"
#include "servers/run/warmth.h"

namespace wick::run {
namespace {

constexpr size_t kMaxSubmissionSize = 1 << 20;
constexpr size_t kMaxNameSize = 255;
constexpr int kMaxParents = 1000;
// This bounds the review of one task, which may have all these among its prerequisites.
constexpr size_t kMaxTasksReviewed = 2'000'000;
constexpr int kMaxLabels = 16;
constexpr size_t kMaxLabelSize = 63;
constexpr uint32_t kMaxRetries = 100;

Result<void> check_process(const proto::Descriptor& process, const ServerSettings& settings) {
  WICK_TRY(check_descriptor(process));
  WICK_TRY(Capability::from_wire(process.root()));
  WICK_TRY(Capability::from_wire(process.file_pass()));
  if (!process.segments().empty()) return fail(Code::invalid, "only a spawned process can be given segments");
  if (process.network() && !settings.jobs_may_use_network) {
    return fail(Code::denied, "this site does not let jobs use the network; ask its administrator");
  }
  return {};
}

Result<void> check_limits(const proto::Submission& submission) {
  if (submission.ByteSizeLong() > kMaxSubmissionSize) return descriptor_too_large();
  if (submission.frames().size() > kMaxFramesText) return frames_too_long();
  if (submission.name().size() > kMaxNameSize)
    return fail(Code::too_large, "a job's name takes at most 255 bytes");
  if (!submission.show().empty()) WICK_TRY(check_show(submission.show()));
  if (submission.after_size() > kMaxParents) {
    return fail(Code::too_large, fmt::format("a job can depend on at most {} others", kMaxParents));
  }
  uint64_t outputs = 0;
  uint64_t output_bytes = 0;
  for (const std::string& pattern : submission.process().outputs()) {
    const uint64_t paths = is_for_each_frame(pattern) ? submission.chunk() : 1;
    outputs += paths;
    output_bytes += paths * pattern.size();
  }
  if (outputs > kMaxOutputs || output_bytes > kMaxSubmissionSize) {
    return fail(Code::too_large, "a task can have at most 1000 declared outputs; use smaller chunks");
  }
  if (submission.service() && (!submission.frames().empty() || submission.retries() != 0))
    return fail(Code::invalid, "a service has no frames, and needs no retries: it is always started again");
  if (submission.service() && outputs > 0)
    return fail(Code::invalid, "a service never succeeds, so its declared outputs would never be saved");
  if (submission.retries() > kMaxRetries) {
    return fail(Code::invalid, fmt::format("a task can be retried at most {} times", kMaxRetries));
  }
  return {};
}

Result<void> check_room(Farm& farm, const Job& job) {
  WICK_TRY(farm.context.replicas.group(kRunGroup).require_room());
  WICK_TRY(farm.jobs.require_room(job.record.account(), job.tasks.size()));
  return check_fit(farm.pool, need_of(job));
}

Result<Job::Parent> find_parent(Farm& farm, const proto::Dependency& dependency, bool has_frames) {
  const Capability capability = WICK_TRY(Capability::from_wire(dependency.job()));
  if (kind_of(capability.object) != ObjectKind::job || group_of(capability.object) != kRunGroup) {
    return fail(Code::invalid, "a job can only depend on another job");
  }
  std::shared_ptr<Job> job = WICK_TRY(farm.jobs.find(sequence_of(capability.object)));
  WICK_TRY(verify_capability(farm.context, capability, job->record.generation()));
  WICK_TRY(require_rights(capability, kRead));
  if (dependency.frame_by_frame() && (!has_frames || job->chunks().empty())) {
    return fail(Code::invalid, "to depend frame by frame, both jobs need frames");
  }
  return Job::Parent{std::move(job), dependency.frame_by_frame()};
}

Result<void> add_tags_and_uses(const proto::Submission& submission, const Limits& limits,
                               stored::Job& record) {
  if (submission.tags_size() > kMaxLabels || submission.uses_size() > kMaxLabels)
    return fail(Code::too_large,
                fmt::format("a job can ask for at most {0} tags and {0} limits", kMaxLabels));
  for (const std::string& tag : std::set(submission.tags().begin(), submission.tags().end())) {
    WICK_TRY(check_label(tag));
    record.add_tags(tag);
  }
  std::map<std::string, proto::LimitUse> uses;
  for (const proto::LimitUse& use : submission.uses()) {
    WICK_TRY(check_label(use.name()));
    if (!limits.at(use.name()).count)
      return fail(Code::not_found, fmt::format("there is no limit {}; `wick limit` lists them", use.name()));
    if (use.units() == 0 || !uses.emplace(use.name(), use).second)
      return fail(Code::invalid, fmt::format("ask for {} once, and for at least 1 unit", use.name()));
  }
  for (const auto& [name, use] : uses) *record.add_uses() = use;
  return {};
}

std::string default_name(const proto::Descriptor& process) {
  constexpr size_t kSize = 80;
  std::string name;
  for (const std::string& argument : process.arguments()) {
    if (name.size() < kSize) name += (name.empty() ? "" : " ") + argument.substr(0, kSize);
  }
  return name.substr(0, kSize);
}

}  // namespace

std::unexpected<Error> frames_too_long() {
  return fail(Code::too_large, "a list of frames takes at most 64 KiB; use ranges");
}

Result<void> check_label(std::string_view label) {
  const auto allowed = [](unsigned char each) {
    return std::isalnum(each) != 0 || each == '-' || each == '_' || each == '.';
  };
  if (!label.empty() && label.size() <= kMaxLabelSize && std::ranges::all_of(label, allowed)) return {};
  return fail(Code::invalid,
              fmt::format("the name of a tag or a limit is 1 to {} letters, digits, '-', '_' and '.'",
                          kMaxLabelSize));
}

Result<void> check_fit(Pool& pool, Need need) {
  const auto able = [&](const auto& each) { return each.second.is_large_enough(need); };
  if (!pool.all().empty() && std::ranges::none_of(pool.all(), able)) {
    if (need.gpus != 0) {
      return fail(
          Code::invalid,
          fmt::format(
              "no processor has {} GPU{}{}; see `wick pool`", need.gpus, need.gpus == 1 ? "" : "s",
              need.cores == 0 && need.memory == 0 ? "" : " with that many cores and that much memory"));
    }
    return fail(Code::invalid, "no processor has that many cores and that much memory; see `wick pool`");
  }
  return {};
}

Result<std::shared_ptr<Job>> submit(Farm& farm, const Call& call, const proto::Submission& submission) {
  proto::Descriptor process = submission.process();
  process.clear_run_pass();
  WICK_TRY(check_limits(submission));
  WICK_TRY(check_process(process, known_settings(farm.context)));
  // The group has verified the pass that the call shows, and no other file pass.
  if (call.pass && kind_of(call.pass->object) == ObjectKind::file_pass &&
      call.pass->wire() == process.file_pass())
    process.set_file_pass(job_pass(farm.context.keys, *call.pass).wire());
  const Capability root = WICK_TRY(Capability::from_wire(process.root()));
  process.set_root(
      WICK_TRY(root_for_job(farm.context, farm.grants, root, sequence_of(call.object()))).wire());
  const bool has_frames = !submission.frames().empty();
  farm.journal.budget().wait();
  const size_t tasks = std::max<size_t>(
      WICK_TRY(read_frames(farm.context.loop(), submission.frames(), submission.chunk())).size(), 1);

  stored::Job record;
  std::vector<Job::Parent> parents;
  size_t reviewed = 0;
  for (const proto::Dependency& dependency : submission.after()) {
    parents.push_back(WICK_TRY(find_parent(farm, dependency, has_frames)));
    stored::Parent& parent = *record.add_parents();
    parent.set_job(parents.back().job->id());
    parent.set_frame_by_frame(dependency.frame_by_frame());
    if (dependency.frame_by_frame()) reviewed += tasks + parents.back().job->tasks.size();
  }
  if (reviewed > kMaxTasksReviewed) {
    return fail(Code::too_large, "frame-by-frame dependencies join at most 2 million tasks; use chunks");
  }

  record.set_run_pass(job_pass(farm.context.keys, call.capability).wire());
  record.set_account(sequence_of(call.object()));
  record.set_generation(first_generation(farm.journal.skipped()));
  record.set_name(submission.name().empty() ? default_name(process) : submission.name());
  record.set_frames(submission.frames());
  record.set_all_spellings(true);
  record.set_chunk(submission.chunk());
  record.set_priority(submission.priority());
  record.set_retries(submission.retries());
  record.set_max_running(submission.max_running());
  record.set_has_outputs(!submission.process().outputs().empty());
  record.set_max_failures(submission.max_failures());
  record.set_show(submission.show());
  record.set_cores(process.cores());
  record.set_memory(process.memory());
  record.set_gpus(process.gpus());
  record.set_foreground(submission.foreground() && !submission.service());
  record.set_service(submission.service());
  WICK_TRY(add_tags_and_uses(submission, farm.limits, record));
  record.set_paused(submission.paused());
  record.set_submitted(farm.context.loop().wall_time());
  record.set_similarity(similarity_of(record.account(), process));

  std::shared_ptr<Job> job = make_job(farm.context.loop(), std::move(record));
  if (tasks > kSlice) farm.journal.budget().wait();
  WICK_TRY(check_room(farm, *job));
  if (std::ranges::any_of(parents, [](const Job::Parent& each) { return each.job->record.forgotten(); }))
    return no_such_job();
  WICK_TRY(farm.attempts.admit_caller(call.attempt));
  farm.jobs.add(job, std::move(process), std::move(parents));
  farm.attempts.dispatch();
  // With a long queue, a waiting job's descriptor is kept only on disk.
  if (job->running.empty() && farm.jobs.unfinished().size() > 1000) job->descriptor.reset();
  ++farm.context.loop().counter("run_jobs_total");
  return job;
}

}  // namespace wick::run
