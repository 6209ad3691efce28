#include "servers/run/steering.h"

namespace wick::run {
namespace {

using Order = stored::Order;

// Whether the order can undo a failure, and so make finished jobs unfinished again.
bool revives(const Order& order) { return order.action() != Order::KILL; }

bool runs_again(const Order& order) {
  return order.action() == Order::RETRY || order.action() == Order::REDO;
}

bool changes_needs(const Order& order) {
  return order.has_cores() || order.has_memory() || order.has_time_limit_ms();
}

void queue_again(Job& job, uint32_t task, bool by_lead) {
  job.tasks.set_led(task, by_lead);
  job.tasks.set(task, {.state = proto::WAITING, .attempts = job.tasks[task].attempts});
}

}  // namespace

bool Steering::Pass::names(const Job& job, uint32_t task) const {
  if (frames.empty()) return true;
  const auto [first, end] = overlapping(frames, job.chunks()[task]);
  return first < end;
}

std::optional<Progress> Steering::Pass::outcome(const Job& job, const Prerequisites& parents,
                                                uint32_t task) const {
  if (!names(job, task)) return std::nullopt;
  // It would be cancelled at once, even if it had succeeded.
  if (runs_again(order) && parents.of(task).verdict == Verdict::failed) return std::nullopt;
  const Progress state = job.tasks[task].state;
  const auto when = [](bool holds, Progress next) { return holds ? std::optional(next) : std::nullopt; };
  switch (order.action()) {
    case Order::KILL:
      return when(!has_ended(state) || state == proto::CANCELLED, proto::KILLED);
    case Order::SKIP:
      return when(!is_done(state), proto::SKIPPED);
    case Order::RETRY:
      return when(has_ended(state) && !is_done(state), proto::WAITING);
    default:
      return when(has_ended(state), proto::WAITING);
  }
}

void Steering::resume(const std::vector<std::shared_ptr<Job>>& jobs) {
  for (const std::shared_ptr<Job>& job : jobs) start_thread(job, job->tasks.all());
}

void Steering::close() {
  threads_.cancel();
  ended_.notify_all();
}

Result<uint32_t> Steering::kill(const std::shared_ptr<Job>& job, std::string why, uint64_t by_attempt) {
  Order order;
  order.set_action(Order::KILL);
  order.set_why(std::move(why));
  return begin(job, order, by_attempt);
}

Result<uint32_t> Steering::count(const Job& job, const Job::Parents& parents, const Pass& pass) {
  uint32_t changed = 0;
  uint32_t failures_left = 0;
  for (Span rest = job.tasks.all(); !rest.empty();) {
    WICK_TRY(journal_.pace());
    const Prerequisites prerequisites(job, parents);
    const Span slice = take_slice(rest, pass, prerequisites);
    journal_.charge(kJobCost);
    for (uint32_t task = slice.first; task < slice.end; ++task) {
      if (pass.outcome(job, prerequisites, task)) {
        ++changed;
      } else if (job.tasks[task].state == proto::FAILED) {
        ++failures_left;
      }
    }
  }
  const bool stays_stopped = job.record.max_failures() != 0 && failures_left >= job.record.max_failures();
  return runs_again(pass.order) && stays_stopped ? 0 : changed;
}

Span Steering::take_slice(Span& rest, const Pass& pass, const Prerequisites& parents) {
  const uint32_t cost = runs_again(pass.order) ? parents.cost() : 1;
  const Span slice = rest.take(std::max(kSlice / cost, 1U));
  journal_.charge(uint64_t{slice.end - slice.first} * cost);
  return slice;
}

Result<uint32_t> Steering::begin(const std::shared_ptr<Job>& job, const Order& order, uint64_t by_attempt) {
  if (!order.frames().empty() && job->chunks().empty()) return fail(Code::invalid, "the job has no frames");
  const Pass pass{order, WICK_TRY(read_frames(loop_, order.frames(), UINT32_MAX))};
  const Job::Parents parents = WICK_TRY(jobs_.find_parents(job->record));
  uint32_t changed = 0;
  do {
    wait_until_settled(*job);
    changed = WICK_TRY(count(*job, parents, pass));
  } while (job->record.has_order());
  if (job->record.forgotten()) return no_such_job();
  WICK_TRY(attempts_.admit_caller(by_attempt));
  if (changed == 0 && (job->finished() || !changes_needs(order))) return 0;

  Span rest = changed == 0 ? Span() : job->tasks.all();
  jobs_.amend(*job, parents, [&] {
    *job->record.mutable_order() = order;
    if (order.action() != Order::SKIP && changed > 0) job->record.set_why(order.why());
    if (job->record.service() && runs_again(order) && changed > 0)
      job->record.set_revivals(job->record.revivals() + 1);
    if (!order.leads_root().empty() && changed > 0) job->record.set_leads_root(order.leads_root());
    if (order.has_cores()) job->record.set_cores(order.cores());
    if (order.has_memory()) job->record.set_memory(order.memory());
    if (order.has_time_limit_ms()) job->record.set_time_limit_ms(order.time_limit_ms());
    job->record_changed = true;
  });
  apply(*job, pass, rest);
  if (changed == 0 || (rest.empty() && !revives(order))) {
    end(*job);
  } else {
    start_thread(job, rest);
  }
  return changed;
}

void Steering::apply(Job& job, const Pass& pass, Span& rest) {
  const Prerequisites parents(job, job.parents);
  const Span slice = take_slice(rest, pass, parents);
  for (uint32_t task = slice.first; task < slice.end; ++task) {
    const std::optional<Progress> next = pass.outcome(job, parents, task);
    if (!next) continue;
    if (job.tasks[task].state == proto::RUNNING) {
      attempts_.stop(job.running.at(task), *next);
    } else if (next == proto::WAITING) {
      queue_again(job, task, !pass.order.leads_root().empty());
    } else {
      job.set_state(task, *next);
    }
  }
  jobs_.review(job, slice);
}

void Steering::start_thread(const std::shared_ptr<Job>& job, Span rest) {
  if (revives(job->record.order())) reviving_[job->id()] = ++begun_;
  threads_.spawn([this, job, rest] {
    // It fails only if this server has stopped leading, and then the next reign must take the order over.
    if (!carry_out(*job, rest)) return journal_.close();
    end(*job);
    std::ignore = journal_.flush();
  });
}

Result<void> Steering::carry_out(Job& job, Span rest) {
  const Order& order = job.record.order();
  const Pass pass{order, WICK_TRY(read_frames(loop_, order.frames(), UINT32_MAX))};
  while (!rest.empty()) {
    WICK_TRY(journal_.pace());
    apply(job, pass, rest);
  }
  if (!revives(order)) return {};
  // Undoing a failure may bring back tasks in slices that have been passed, and the descendants must see
  // that.
  while (job.record.max_failures() != 0 && !job.unreviewed.empty()) {
    WICK_TRY(journal_.pace());
    jobs_.review(job, std::exchange(job.unreviewed, {}));
  }
  StaleTasks stale;
  if (order.dependants()) WICK_TRY(find_stale(job, pass, stale));
  WICK_TRY(review_descendants(job, stale));
  if (stale.jobs() > kSlice) loop_.offload([&] { stale = {}; });
  return {};
}

// The job starts no task meanwhile, so a new leader finds the same ones.
Result<void> Steering::find_stale(const Job& job, const Pass& pass, StaleTasks& stale) {
  for (Span rest = job.tasks.all(); !rest.empty();) {
    WICK_TRY(journal_.pace());
    const Span slice = rest.take(kSlice);
    journal_.charge(slice.end - slice.first);
    for (uint32_t task = slice.first; task < slice.end; ++task) {
      const Progress state = job.tasks[task].state;
      if (pass.names(job, task) && (!has_ended(state) || state == proto::CANCELLED)) stale.add(job, task);
    }
  }
  return {};
}

// A parent's id is always lower than its child's, so in this order each is reviewed once, after its parents.
// Jobs that do not change are passed through too: an earlier leader may have got only as far as them.
Result<void> Steering::review_descendants(const Job& job, StaleTasks& stale) {
  std::set<uint64_t> pending;
  const auto note = [&](uint64_t child) { pending.insert(child); };
  WICK_TRY(jobs_.list_children(job, note));
  while (!pending.empty()) {
    WICK_TRY(journal_.pace());
    const Result<std::shared_ptr<Job>> found = jobs_.find(pending.extract(pending.begin()).value());
    if (!found && found.error().code == Code::not_found) continue;
    const std::shared_ptr<Job> descendant = WICK_TRY(found);
    WICK_TRY(review_descendant(*descendant, job.record.order(), stale));
    WICK_TRY(jobs_.list_children(*descendant, note));
  }
  return {};
}

Result<void> Steering::review_descendant(Job& job, const Order& order, StaleTasks& stale) {
  const bool redo = order.dependants() && (order.account() == 0 || order.account() == job.record.account());
  if (job.finished() && job.tasks.count(proto::CANCELLED) == 0 && !redo) return {};
  const Job::Parents parents = WICK_TRY(jobs_.find_parents(job.record));
  for (Span rest = job.tasks.all(); !rest.empty();) {
    WICK_TRY(journal_.pace());
    if (job.record.forgotten()) return {};
    jobs_.amend(job, parents, [&] {
      const uint32_t first = rest.first;
      journal_.charge(review_slice(job, rest));
      if (!order.dependants()) return;
      Span slice{first, rest.first};
      follow_stale(job, slice, redo, stale);
      // A task that has just been queued again is cancelled if another of its parents has failed.
      while (!slice.empty()) journal_.charge(review_slice(job, slice));
    });
    attempts_.dispatch();
  }
  return {};
}

// A task that is left as it is passes nothing on, since what was made from it is still current.
void Steering::follow_stale(Job& job, Span slice, bool redo, StaleTasks& stale) {
  const Prerequisites prerequisites(job);
  for (const uint32_t task : prerequisites.made_from(stale, slice)) {
    const Progress state = job.tasks[task].state;
    const bool has_run = state == proto::RUNNING || state == proto::SUCCEEDED || state == proto::FAILED;
    const bool again = redo && has_run && prerequisites.of(task).verdict != Verdict::done;
    if (again || state == proto::WAITING || state == proto::CANCELLED) stale.add(job, task);
    if (!again) continue;
    if (state != proto::RUNNING) {
      queue_again(job, task, /*by_lead=*/false);
      continue;
    }
    stored::Placement& running = attempts_.find(job.running.at(task))->record;
    running.clear_preempted_for();
    running.set_outdated(true);
    attempts_.stop(job.running.at(task), proto::WAITING);
  }
}

void Steering::end(Job& job) {
  reviving_.erase(job.id());
  job.record.clear_order();
  job.record_changed = true;
  jobs_.changed(job);
  attempts_.dispatch();
  ended_.notify_all();
}

void Steering::wait_until_settled(const Job& job) {
  const auto unsettled = [&, begun = begun_] {
    if (journal_.closed()) return false;
    if (job.record.has_order()) return true;
    // Other jobs may seem to be waiting for a moment too long, but an ending that is taken back would
    // mislead.
    if (job.record.parents().empty() || (!job.finished() && job.tasks.count(proto::CANCELLED) == 0))
      return false;
    return std::any_of(reviving_.begin(), reviving_.lower_bound(job.id()),
                       [&](const auto& each) { return each.second <= begun; });
  };
  ended_.wait_for([&] { return !unsettled(); });
}

}  // namespace wick::run
