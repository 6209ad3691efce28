#include "servers/run/job.h"

#include "servers/run/work_budget.h"

namespace wick::run {

Job::Job(stored::Job from, std::vector<Chunk> chunks)
    : record(std::move(from)), tasks(std::max<uint32_t>(chunks.size(), 1)), chunks_(std::move(chunks)) {}

Progress Job::state() const {
  for (const Progress state :
       {proto::RUNNING, proto::WAITING, proto::FAILED, proto::KILLED, proto::CANCELLED}) {
    if (tasks.count(state) > 0) return state;
  }
  return proto::SUCCEEDED;
}

Verdict Job::verdict() const {
  if (!has_ended(state())) return Verdict::pending;
  return is_done(state()) ? Verdict::done : Verdict::failed;
}

Verdict Job::verdict(Span span) const {
  if (tasks.any(span, {proto::FAILED, proto::KILLED, proto::CANCELLED})) return Verdict::failed;
  return tasks.any(span, {proto::WAITING, proto::RUNNING}) ? Verdict::pending : Verdict::done;
}

size_t Job::startable() const {
  if (has_failed_too_often()) return 0;
  if (record.max_running() == 0) return tasks.ready_count();
  return std::min<size_t>(tasks.ready_count(), record.max_running() - tasks.count(proto::RUNNING));
}

Span Job::matching(const Job& other, Span span) const {
  if (span.empty()) return {};
  const auto [first, end] =
      overlapping(chunks_, {other.chunks_.at(span.first).first, other.chunks_.at(span.end - 1).last});
  return {first, end};
}

uint32_t Job::deciding_task() const {
  // The tasks that were cancelled for those failures say nothing of their own.
  if (has_failed_too_often()) return *tasks.example_of(proto::FAILED);
  const auto first = tasks.first_in(tasks.all(), {proto::FAILED, proto::KILLED, proto::CANCELLED});
  return tasks.example_of(first ? tasks[*first].state : state()).value_or(tasks.size() - 1);
}

void Job::set_state(uint32_t task, Progress state) {
  tasks.set(task, {state, tasks[task].retries, tasks[task].attempts});
  if (has_ended(state)) failed_on.erase(task);
}

Result<std::vector<Chunk>> read_frames(Loop& loop, const std::string& text, uint32_t chunk_size) {
  if (text.empty()) return {};
  Result<std::vector<Chunk>> chunks = parse_frames(text, chunk_size, kSlice);
  if (!chunks && chunks.error().code == Code::too_large)
    loop.offload([&] { chunks = parse_frames(text, chunk_size); });
  return chunks;
}

std::shared_ptr<Job> make_job(Loop& loop, stored::Job record) {
  std::vector<Chunk> chunks = read_frames(loop, record.frames(), record.chunk()).value();
  std::shared_ptr<Job> job;
  const auto make = [&] { job = std::make_shared<Job>(std::move(record), std::move(chunks)); };
  chunks.size() > kSlice ? loop.offload(make) : make();
  return job;
}

}  // namespace wick::run
