#include "servers/run/preemption.h"

#include <algorithm>
#include <ranges>

namespace wick::run {
namespace {

// The rest wait for the next round.
constexpr size_t kMostVictimsAtOnce = 256;

bool is_leaving(const Placement& attempt) { return attempt.stopping() || attempt.has_ended(); }

bool may_be_preempted(const Placement& attempt) {
  const stored::Job& job = attempt.job->record;
  return job.rushed_at() == 0 && !job.service() && !job.foreground();
}

uint64_t units_held(const Placement& attempt, const std::string& limit) {
  const Uses& uses = attempt.job->record.uses();
  const auto use = std::ranges::find(uses, limit, &proto::LimitUse::name);
  return use == uses.end() ? 0 : use->units();
}

// What a processor would have free if some of its attempts were gone.
struct Room {
  int64_t slots = 0;
  int64_t cores = 0;
  __int128_t memory = 0;
  int64_t gpus = 0;

  void add(Need need, int64_t times) {
    slots += need.kind == Need::Kind::task ? times : 0;
    cores += times * need.cores;
    memory += __int128_t{times} * need.memory;
    gpus += times * need.gpus;
  }
  // Takes room for as many as fit, up to `most`, and says how many.
  uint64_t fill(Need need, uint64_t most) {
    uint64_t taken = 0;
    for (; taken < most; ++taken) {
      if ((need.kind == Need::Kind::task && slots < 1) || cores < need.cores || memory < need.memory ||
          gpus < need.gpus)
        break;
      add(need, -1);
    }
    return taken;
  }
};

class Chooser {
 public:
  Chooser(const Job& rushed, const Attempts::Placements& running, Holds held)
      : rushed_(rushed),
        running_(running),
        held_(held),
        wanted_(std::min(rushed.startable(), kMostVictimsAtOnce)) {}

  // No task is stopped for units that the job has no place to use, nor for a place that it has no units for.
  std::vector<uint64_t> choose(Pool& pool, const Limits& limits) {
    std::vector<proto::LimitUse> per_task;
    std::ranges::copy_if(rushed_.record.uses(), std::back_inserter(per_task),
                         [&](const proto::LimitUse& use) { return !limits.at(use.name()).per_machine; });
    for (const proto::LimitUse& use : per_task) limit_to_attainable(use, limits.at(use.name()));
    choose_processors(pool, limits);
    wanted_ = make_room(false);
    for (const proto::LimitUse& use : per_task) free_units(use, limits.at(use.name()));
    make_room(true);
    return {victims_.begin(), victims_.end()};
  }

 private:
  bool is_going(const Placement& attempt) const {
    return is_leaving(attempt) || victims_.contains(attempt.epoch());
  }

  // The units that these attempts hold.
  uint64_t units_of(const std::string& name, const std::function<bool(const Placement&)>& counts) const {
    uint64_t units = 0;
    for (const auto& attempt : running_ | std::views::values)
      units += counts(*attempt) ? units_held(*attempt, name) : 0;
    return units;
  }

  void limit_to_attainable(const proto::LimitUse& use, const Limits::Limit& limit) {
    const auto could_go = [](const Placement& each) { return is_leaving(each) || may_be_preempted(each); };
    wanted_ = std::min(wanted_, limit.free(units_of(use.name(), could_go)) / use.units());
  }

  void free_units(const proto::LimitUse& use, const Limits::Limit& limit) {
    uint64_t going = units_of(use.name(), [&](const Placement& each) { return is_going(each); });
    for (const auto& [epoch, attempt] : running_ | std::views::reverse) {
      if (limit.free(going) >= wanted_ * use.units()) return;
      if (is_going(*attempt) || !may_be_preempted(*attempt) || units_held(*attempt, use.name()) == 0)
        continue;
      victims_.insert(epoch);
      going += units_held(*attempt, use.name());
    }
  }

  // Nothing is stopped for the sake of units that are shared by machine. So it can use the processors that
  // hold those, and as many others as the free ones cover.
  void choose_processors(Pool& pool, const Limits& limits) {
    std::map<std::string, uint64_t> taken;
    for (const auto& [id, each] : pool.all()) {
      if (!held_.admit(rushed_.record, each) || each.state() != proto::ProcessorStatus::UP ||
          !each.can_run(rushed_.record) || (rushed_.record.service() && each.services >= kMaxServices))
        continue;
      std::map<std::string, uint64_t> with_it = taken;
      const auto is_covered = [&](const proto::LimitUse& use) {
        const Limits::Limit& limit = limits.at(use.name());
        if (!limit.per_machine) return true;
        with_it[use.name()] += use.units() - std::min(use.units(), limit.held.shared_on(id));
        return limit.admits(use.units(), id) && with_it[use.name()] <= limit.free();
      };
      if (!std::ranges::all_of(rushed_.record.uses(), is_covered)) continue;
      taken = std::move(with_it);
      processors_.push_back(&each);
    }
  }

  // Returns for how many of the wanted tasks there can be room. Only with `commit` does it choose the
  // victims.
  uint64_t make_room(bool commit) {
    const Need need = need_of(rushed_);
    std::map<uint64_t, Room> rooms;
    for (const Processor* each : processors_) {
      rooms[each->id()] = {int64_t{each->boot().slots()} - each->slots_in_use(),
                           int64_t{each->boot().cores()} - each->reserved.cores,
                           __int128_t{each->boot().memory()} - each->reserved.memory,
                           int64_t{each->boot().gpus()} - each->reserved.gpus};
    }
    for (const auto& attempt : running_ | std::views::values) {
      if (is_going(*attempt) && rooms.contains(attempt->processor()))
        rooms[attempt->processor()].add(attempt->need, 1);
    }
    uint64_t found = 0;
    for (Room& room : rooms | std::views::values) found += room.fill(need, wanted_ - found);

    // A processor's candidates are stopped only once they add up to room for a task.
    std::map<uint64_t, std::vector<uint64_t>> candidates;
    for (const auto& [epoch, attempt] : running_ | std::views::reverse) {
      if (found == wanted_) break;
      const auto room = rooms.find(attempt->processor());
      if (room == rooms.end() || is_going(*attempt) || !may_be_preempted(*attempt)) continue;
      room->second.add(attempt->need, 1);
      std::vector<uint64_t>& theirs = candidates[attempt->processor()];
      theirs.push_back(epoch);
      const uint64_t fitting = room->second.fill(need, wanted_ - found);
      if (fitting == 0) continue;
      found += fitting;
      std::vector<uint64_t> spared = spare(theirs, room->second);
      if (commit) victims_.insert(theirs.begin(), theirs.end());
      theirs = std::move(spared);
    }
    return found;
  }

  // The search passes younger tasks that hold nothing which is needed. This takes out the
  // candidates that still fit in the room that is left.
  std::vector<uint64_t> spare(std::vector<uint64_t>& candidates, Room left) const {
    std::vector<uint64_t> spared;
    std::ranges::sort(candidates);
    for (const uint64_t epoch : std::exchange(candidates, {}))
      (left.fill(running_.at(epoch)->need, 1) == 1 ? spared : candidates).push_back(epoch);
    return spared;
  }

  const Job& rushed_;
  const Attempts::Placements& running_;
  Holds held_;
  uint64_t wanted_;
  std::vector<const Processor*> processors_;
  std::set<uint64_t> victims_;
};

}  // namespace

std::vector<uint64_t> choose_victims(const Job& rushed, const Attempts::Placements& running, Pool& pool,
                                     const Limits& limits, const KeptBack& ahead) {
  const auto is_awaited = [&](const proto::LimitUse& use) { return ahead.limits.contains(use.name()); };
  if (std::ranges::any_of(rushed.record.uses(), is_awaited)) return {};
  return Chooser(rushed, running, ahead.processors).choose(pool, limits);
}

void KeptBack::add(const Job& waiting, Pool& pool, const Limits& counted) {
  const proto::LimitUse* lacking = lacking_limit(waiting, pool, counted);
  if (lacking == nullptr && waiting.held_processor != 0)
    processors.add(waiting.record, pool.at(waiting.held_processor));
  if (lacking != nullptr && could_ever_start(waiting, pool, counted)) limits.insert(lacking->name());
}

}  // namespace wick::run
