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
    for (const proto::LimitUse& use : rushed_.record.uses()) limit_to_attainable(use, limits.at(use.name()));
    wanted_ = make_room(pool, false);
    for (const proto::LimitUse& use : rushed_.record.uses()) free_units(use, limits.at(use.name()));
    make_room(pool, true);
    return {victims_.begin(), victims_.end()};
  }

 private:
  bool is_going(const Placement& attempt) const {
    return is_leaving(attempt) || victims_.contains(attempt.epoch());
  }

  // The units that would be free if these attempts were gone.
  uint64_t free_without(const std::string& name, const Limits::Limit& limit,
                        const std::function<bool(const Placement&)>& gone) const {
    Limits::Limit after = limit;
    for (const auto& attempt : running_ | std::views::values)
      after.in_use -= gone(*attempt) ? units_held(*attempt, name) : 0;
    return after.free();
  }

  void limit_to_attainable(const proto::LimitUse& use, const Limits::Limit& limit) {
    const auto could_go = [](const Placement& each) { return is_leaving(each) || may_be_preempted(each); };
    wanted_ = std::min(wanted_, free_without(use.name(), limit, could_go) / use.units());
  }

  void free_units(const proto::LimitUse& use, Limits::Limit limit) {
    for (const auto& attempt : running_ | std::views::values)
      limit.in_use -= is_going(*attempt) ? units_held(*attempt, use.name()) : 0;
    for (const auto& [epoch, attempt] : running_ | std::views::reverse) {
      if (limit.free() >= wanted_ * use.units()) return;
      if (is_going(*attempt) || !may_be_preempted(*attempt) || units_held(*attempt, use.name()) == 0)
        continue;
      victims_.insert(epoch);
      limit.in_use -= units_held(*attempt, use.name());
    }
  }

  // Returns for how many of the wanted tasks there can be room. Only with `commit` does it choose the
  // victims.
  uint64_t make_room(Pool& pool, bool commit) {
    const Need need = need_of(rushed_);
    std::map<uint64_t, Room> rooms;
    for (const auto& [id, each] : pool.all()) {
      if (!held_.admit(rushed_.record, each) || each.state() != proto::ProcessorStatus::UP ||
          !each.can_run(rushed_.record))
        continue;
      if (need.kind == Need::Kind::service && each.services >= kMaxServices) continue;
      rooms[id] = {int64_t{each.boot().slots()} - each.slots_in_use(),
                   int64_t{each.boot().cores()} - each.reserved.cores,
                   __int128_t{each.boot().memory()} - each.reserved.memory,
                   int64_t{each.boot().gpus()} - each.reserved.gpus};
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
  const proto::LimitUse* lacking = counted.lacking(waiting.record.uses());
  if (lacking == nullptr && waiting.held_processor != 0)
    processors.add(waiting.record, pool.at(waiting.held_processor));
  if (lacking != nullptr && could_ever_start(waiting, pool, counted)) limits.insert(lacking->name());
}

}  // namespace wick::run
