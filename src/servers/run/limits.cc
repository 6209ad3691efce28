#include "servers/run/limits.h"

#include <fmt/format.h>

#include "protocol/safety_times.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr size_t kMaxLimits = 1000;

}  // namespace

Result<void> Limits::load() {
  WICK_TRY(journal_.scan_all(key(Table::limit), [&](std::string_view, std::string_view bytes) {
    const auto setting = parse_record<proto::LimitSetting>(bytes);
    limits_[setting.name()].count = setting.count();
    limits_[setting.name()].per_machine = setting.per_machine();
  }));
  // An earlier leader's clock is unknown, so the time for which units are withheld starts again.
  return journal_.scan_all(key(Table::withheld), [&](std::string_view stored_at, std::string_view bytes) {
    const auto record = parse_record<stored::Withheld>(bytes);
    take(first_number(stored_at), record.uses());
    enter({first_number(stored_at), last_number(stored_at)}, record.uses());
  });
}

const Limits::Limit& Limits::at(const std::string& name) const {
  static const Limit kLifted;
  const auto found = limits_.find(name);
  return found == limits_.end() ? kLifted : found->second;
}

Result<void> Limits::set(const proto::LimitSetting& setting) {
  const std::string stored_at = key(Table::limit) + setting.name();
  if (!setting.has_count()) {
    if (!at(setting.name()).count) return fail(Code::not_found, "there is no limit " + setting.name());
    limits_[setting.name()].count.reset();
    limits_[setting.name()].per_machine = false;
    if (at(setting.name()).in_use() == 0) limits_.erase(setting.name());
    journal_.erase(stored_at);
    return {};
  }
  if (!limits_.contains(setting.name()) && limits_.size() >= kMaxLimits)
    return fail(Code::no_space, fmt::format("there can be {} limits; lift one first", kMaxLimits));
  limits_[setting.name()].count = setting.count();
  limits_[setting.name()].per_machine = setting.per_machine();
  journal_.put(stored_at, setting);
  return {};
}

bool Limits::admit(const Uses& uses, uint64_t processor) const {
  return std::ranges::all_of(
      uses, [&](const proto::LimitUse& use) { return at(use.name()).admits(use.units(), processor); });
}

void Limits::take(uint64_t processor, const Uses& uses) {
  for (const proto::LimitUse& use : uses) limits_[use.name()].held.add(processor, use.units());
}

void Limits::give_back(uint64_t processor, const Uses& uses) {
  for (const proto::LimitUse& use : uses) {
    Limit& limit = limits_.at(use.name());
    limit.held.remove(processor, use.units());
    if (!limit.count && limit.in_use() == 0) limits_.erase(use.name());
  }
}

void Limits::note_service_lasts(uint64_t processor, const Uses& uses) {
  for (const proto::LimitUse& use : uses) limits_.at(use.name()).held_by_services.add(processor, use.units());
}

void Limits::note_service_ended(uint64_t processor, const Uses& uses) {
  for (const proto::LimitUse& use : uses)
    limits_.at(use.name()).held_by_services.remove(processor, use.units());
}

void Limits::enter(Holder holder, const Uses& uses) {
  withheld_[holder] = {uses, loop_.now()};
  for (const proto::LimitUse& use : uses) limits_.at(use.name()).withheld.add(holder.first, use.units());
}

void Limits::withhold(uint64_t processor, uint64_t epoch, const Uses& uses) {
  if (uses.empty()) return;
  stored::Withheld record;
  *record.mutable_uses() = uses;
  journal_.put(key(Table::withheld, processor, epoch), record);
  enter({processor, epoch}, uses);
}

bool Limits::release_if(WithheldUnits::iterator from, WithheldUnits::iterator to,
                        const std::function<bool(uint64_t, Duration)>& is_over) {
  const size_t before = withheld_.size();
  while (from != to) {
    const auto each = from++;
    const auto& [holder, units] = *each;
    if (!is_over(holder.second, loop_.now() - units.since)) continue;
    for (const proto::LimitUse& use : units.uses)
      limits_.at(use.name()).withheld.remove(holder.first, use.units());
    give_back(holder.first, units.uses);
    journal_.erase(key(Table::withheld, holder.first, holder.second));
    withheld_.erase(each);
  }
  return withheld_.size() < before;
}

bool Limits::hear(uint64_t processor, const proto::Heartbeat& heartbeat) {
  const auto is_over = [&](uint64_t epoch, Duration age) {
    const bool running = std::ranges::count(heartbeat.running(), epoch, &proto::Fence::epoch) > 0;
    return !running && age > kOrderLife;
  };
  return release_if(withheld_.lower_bound({processor, 0}), withheld_.lower_bound({processor + 1, 0}),
                    is_over);
}

void Limits::expire() {
  release_if(withheld_.begin(), withheld_.end(), [](uint64_t, Duration age) { return age > kUnitsWithheld; });
}

}  // namespace wick::run
