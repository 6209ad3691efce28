#include "servers/run/scheduler.h"

#include <algorithm>
#include <ranges>

namespace wick::run {
namespace {

// After this many failures in a row a processor is doubtful, though the jobs may be to blame.
constexpr uint32_t kDoubtfulAfter = 3;

}  // namespace

bool could_ever_start(const Job& job, const Pool& pool, const Limits& limits) {
  const auto attainable = [&](const proto::LimitUse& use) {
    const Limits::Limit& limit = limits.at(use.name());
    return !limit.count || *limit.count >= limit.held_by_services.total(limit.per_machine) + use.units();
  };
  return std::ranges::all_of(job.record.uses(), attainable) &&
         pool.any_up([&](const Processor& each) { return each.can_run_when_empty(job.record); });
}

const proto::LimitUse* lacking_limit(const Job& job, Pool& pool, const Limits& limits) {
  const Uses& uses = job.record.uses();
  for (const proto::LimitUse& use : uses) {
    const Limits::Limit& limit = limits.at(use.name());
    const auto can_share = [&](uint64_t id) {
      const Processor& holder = pool.at(id);
      return holder.state() == proto::ProcessorStatus::UP && holder.can_run_when_empty(job.record) &&
             limits.admit(uses, id);
    };
    if (limit.free() < use.units() &&
        (!limit.per_machine || std::ranges::none_of(limit.held.by_processor() | std::views::keys, can_share)))
      return &use;
  }
  return nullptr;
}

bool Scheduler::may_run(const Job& job, const Processor& processor) const {
  return processor.can_run(job.record) && limits_.admit(job.record.uses(), processor.id());
}

// Tasks that can share their units fill one processor before they take more for another. Otherwise a few of
// them would hold every unit, on whichever processors happened to be idle.
Processor* Scheduler::idlest_sharing(const Job& job, const Pool::Filter& fits) {
  Processor* best = nullptr;
  for (const proto::LimitUse& use : job.record.uses()) {
    const Limits::Limit& limit = limits_.at(use.name());
    if (!limit.per_machine) continue;
    for (const uint64_t id : limit.held.by_processor() | std::views::keys) {
      Processor& holder = pool_.at(id);
      if (fits(holder) && (best == nullptr || holder.slots_in_use() < best->slots_in_use())) best = &holder;
    }
  }
  return best;
}

// A warm cache only breaks ties, because sharing a processor while another idles costs more than a cold
// start. Only a job that reads much takes a somewhat busier machine, whose link it then hardly needs.
Processor* Scheduler::place(const Job& job, const Pool::Filter& suits) {
  const auto fits = [&](const Processor& processor) {
    if (!processor.cleared_for.empty() && job.record.rushed_at() == 0) return false;
    return processor.has_room(need_of(job)) && may_run(job, processor) && suits(processor);
  };
  if (Processor* sharing = idlest_sharing(job, fits)) return sharing;
  Processor* idlest = pool_.idlest(fits);
  if (idlest == nullptr) return nullptr;
  if (warmth_.is_hungry(job.record.similarity())) {
    Processor* best = nullptr;
    for (const uint64_t id : warmth_.processors_that_ran(job.record.similarity())) {
      Processor& processor = pool_.at(id);
      if (fits(processor) && !pool_.is_much_busier(processor, *idlest) &&
          (best == nullptr || pool_.is_busier(*best, processor)))
        best = &processor;
    }
    if (best != nullptr) return best;
  }
  for (const uint64_t id : warmth_.processors_for(job.record.similarity())) {
    Processor& processor = pool_.at(id);
    if (fits(processor) && !pool_.is_busier(processor, *idlest)) return &processor;
  }
  return idlest;
}

// A job of many tasks warms every processor that it can use by itself.
std::vector<const Processor*> Scheduler::choose_understudies(const Job& job) {
  const uint64_t similarity = job.record.similarity();
  if (job.chunks().size() > 1 || job.record.service() || !warmth_.recurs(similarity)) return {};
  Processor* first = place(job, [](const Processor&) { return true; });
  Processor* second = place(job, [&](const Processor& each) { return &each != first; });
  const std::vector<uint64_t> warm = warmth_.processors_for(similarity);
  std::vector<const Processor*> chosen;
  for (Processor* next : {first, second}) {
    if (next == nullptr || std::ranges::count(warm, next->id()) > 0) continue;
    warmth_.note_understudy(similarity, next->id());
    // Otherwise every program would get the same ones.
    pool_.note_use(*next);
    chosen.push_back(next);
  }
  return chosen;
}

// Services are spread out, so that the loss of one processor interrupts few. One that keeps
// restarting would always find the held processor the emptiest, so that comes last.
Processor* Scheduler::place_service(const Job& job) {
  pool_.end_promise(job.id());
  const auto load = [&](const Processor& each) {
    return std::tuple(each.id() == last_held_, each.services, each.slots_in_use(), each.last_used);
  };
  Processor* best = nullptr;
  for (auto& [id, each] : pool_.all()) {
    if (!each.has_room(need_of(job)) || !may_run(job, each)) continue;
    if (best == nullptr || load(each) < load(*best)) best = &each;
  }
  return best;
}

// A processor that fails at once is always free, so left alone it would use up every task's retries. A retry
// therefore waits for a better one: for a while, or for as long as the job is seen to run well there.
Processor* Scheduler::place_again(Job& job, uint32_t task, Holds held) {
  const auto untried = [&](const Processor& each) {
    return std::ranges::count(job.failed_on.at(task), each.id(), &Job::Failure::processor) == 0;
  };
  // A task that has not even started has nothing to gain from a doubtful processor, however long it waits.
  const auto sound = [&](const Processor& each) {
    return untried(each) && each.failures_in_a_row < kDoubtfulAfter && may_run(job, each);
  };
  if (job.failed_on.at(task).back().cause == proto::Ending::NOT_STARTED && !job.record.preempts() &&
      pool_.any_up(sound)) {
    return place(job, [&](const Processor& each) { return held.admit(job.record, each) && sound(each); });
  }
  const auto clean = [&](const Processor& each) { return untried(each) && each.failures_in_a_row == 0; };
  const auto runs_job = [&](const Processor& each) { return each.tasks_by_job.contains(job.id()); };
  const std::array<std::pair<Pool::Filter, Duration>, 2> preferences = {{{clean, 10s}, {untried, 1min}}};
  for (const auto& [suits, patience] : preferences) {
    Processor* found =
        place(job, [&](const Processor& each) { return held.admit(job.record, each) && suits(each); });
    if (found != nullptr) return found;
    const bool worth_waiting = pool_.any_up([&](const Processor& each) {
      const bool patient = job.retry_waiting_since > loop_.now() - patience;
      return may_run(job, each) && suits(each) && (patient || runs_job(each));
    });
    // A pre-empting job takes any processor. Room is made for it anywhere, and would be made again and again
    // if it declined.
    if (!worth_waiting || job.record.preempts()) continue;
    job.retry_waiting_since = std::min(job.retry_waiting_since, loop_.now());
    return nullptr;
  }
  return place(job, [&](const Processor& each) { return held.admit(job.record, each); });
}

// If there is none, the task is better refused, which says why, than left to wait.
bool Scheduler::needs_new_processor(const Job& job, uint32_t task) const {
  return job.tasks.is_led(task) &&
         pool_.any_up([&](const Processor& each) { return !each.is_old && may_run(job, each); });
}

std::optional<Scheduler::Choice> Scheduler::choose(Job& job, Holds held) {
  const std::optional<uint32_t> again = job.tasks.first_after_failure();
  if (!again) job.retry_waiting_since = kNever;
  held.bars_old = again && needs_new_processor(job, *again);
  if (Processor* processor = again ? place_again(job, *again, held) : nullptr)
    return Choice{&job, *again, processor};
  const std::optional<uint32_t> fresh = job.tasks.first_fresh();
  if (!fresh) return std::nullopt;
  held.bars_old = needs_new_processor(job, *fresh);
  const auto suits = [&](const Processor& each) {
    return held.admit(job.record, each) && (!again || each.failures_in_a_row < kDoubtfulAfter);
  };
  Processor* processor = job.record.service() ? place_service(job) : place(job, suits);
  if (processor == nullptr) return std::nullopt;
  return Choice{&job, *fresh, processor};
}

std::optional<Scheduler::Choice> Scheduler::choose_extra(Job& job) {
  const auto failures = job.failed_on.find(0);
  const auto untried = [&](const Processor& each) {
    return failures == job.failed_on.end() ||
           std::ranges::count(failures->second, each.id(), &Job::Failure::processor) == 0;
  };
  Processor* processor = pool_.with_extra_slot(job.record, untried);
  // A command that has at least started there is better tried again than left to wait for a frame.
  if (processor == nullptr && failures != job.failed_on.end() &&
      failures->second.back().cause != proto::Ending::NOT_STARTED && !pool_.any_open())
    processor = pool_.with_extra_slot(job.record, [](const Processor&) { return true; });
  if (processor == nullptr) return std::nullopt;
  return Choice{&job, 0, processor, true};
}

// Chooses the processor that is left to empty for the job. Returns 0 if none would then have room.
uint64_t Scheduler::hold_for(Job& job) {
  const auto able = [&](const Processor& processor) {
    return processor.state() == proto::ProcessorStatus::UP && processor.can_run_when_empty(job.record) &&
           limits_.admit(job.record.uses(), processor.id());
  };
  if (job.held_processor != 0 && able(pool_.at(job.held_processor))) return job.held_processor;
  const auto load = [&](const Processor& each) {
    return std::pair(!each.has_free_gpus(job.record), each.epochs.size());
  };
  const Processor* emptiest = nullptr;
  for (const auto& [id, processor] : pool_.all()) {
    if (able(processor) && (emptiest == nullptr || load(processor) < load(*emptiest))) {
      emptiest = &processor;
    }
  }
  job.held_processor = emptiest == nullptr ? 0 : emptiest->id();
  return job.held_processor;
}

// Tasks that take one unit would keep one that takes four waiting for ever, so the units that a job ahead is
// waiting for are left to add up. Those that a processor's tasks share come free only if no more start there.
bool Scheduler::lacks_units(const Job& job, std::set<std::string_view>& awaited) const {
  const Uses& uses = job.record.uses();
  if (const proto::LimitUse* lacking = lacking_limit(job, pool_, limits_)) {
    const Limits::Limit& limit = limits_.at(lacking->name());
    if ((limit.free() > 0 || limit.per_machine) && could_ever_start(job, pool_, limits_))
      awaited.insert(lacking->name());
    return true;
  }
  return std::ranges::any_of(uses, [&](const proto::LimitUse& use) {
    return awaited.contains(use.name()) || (!pool_.promises().contains(job.id()) && is_promised(use));
  });
}

// A service that is about to start again keeps its units, as it keeps its room.
bool Scheduler::is_promised(const proto::LimitUse& wanted) const {
  uint64_t promised = 0;
  for (const Pool::Promise& promise : pool_.promises() | std::views::values) {
    for (const proto::LimitUse& use : promise.job->record.uses())
      promised += promise.job->running.empty() && use.name() == wanted.name() ? use.units() : 0;
  }
  return promised > 0 && limits_.at(wanted.name()).free() < promised + wanted.units();
}

std::optional<Scheduler::Choice> Scheduler::next() {
  std::optional<Choice> choice;
  Holds held;
  std::set<std::string_view> awaited;
  const auto take = [&](Job& job) {
    if (job.record.service() && loop_.now() < job.not_before) return Backlog::Answer::lane_waits;
    const bool lacks = lacks_units(job, awaited);
    if (!lacks) choice = choose(job, held);
    if (choice) return Backlog::Answer::taken;
    // The units that its victims leave are kept for it, as their slots are.
    const auto is_cleared = [&](const Processor& each) { return each.cleared_for.contains(job.id()); };
    if (job.record.preempts() && !job.record.uses().empty() && pool_.any_up(is_cleared)) {
      for (const proto::LimitUse& use : job.record.uses()) awaited.insert(use.name());
    }
    if (lacks) return Backlog::Answer::lane_waits;
    if (held.has_place_for(job.record) && hold_for(job) != 0)
      held.add(job.record, pool_.at(job.held_processor));
    if (held.whole != 0) last_held_ = held.whole;
    return job.tasks.first_after_failure() ? Backlog::Answer::job_waits : Backlog::Answer::lane_waits;
  };
  pool_.any_open() ? backlog_.offer(take) : backlog_.offer_urgent(take);
  if (!choice)
    backlog_.extras().offer(pool_.count_up(),
                            [&](Job& job) { return (choice = choose_extra(job)).has_value(); });
  if (choice) {
    if (std::exchange(choice->job->held_processor, 0) == last_held_) last_held_ = 0;
    warmth_.note(choice->job->record.similarity(), choice->processor->id());
  }
  return choice;
}

}  // namespace wick::run
