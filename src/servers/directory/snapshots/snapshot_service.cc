#include "servers/directory/snapshots/snapshot_service.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/clock_forecast.h"
#include "protocol/frozen.h"
#include "protocol/gates.h"
#include "protocol/request_limits.h"
#include "protocol/snapshot_limits.h"
#include "servers/common/authors.h"
#include "servers/common/callers.h"
#include "servers/directory/history.h"
#include "servers/directory/keys.h"
#include "servers/directory/planner.h"
#include "servers/directory/snapshots/as_of.h"
#include "servers/directory/snapshots/cut_commands.h"
#include "servers/directory/snapshots/cut_links.h"
#include "servers/directory/snapshots/cutter.h"
#include "servers/directory/snapshots/endings.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

using stored::CutCommand;

constexpr RequestLimits kRequestLimits{.bytes = 1 << 20, .fields = 1 << 16};
constexpr uint32_t kModeBits = 07777;
constexpr size_t kSchedulesAtOnce = 64;
constexpr size_t kMostDueInARound = 1024;
// The wall clock may be set meanwhile.
constexpr Duration kLongestSleep = 1min;
constexpr Duration kRestAfterFailure = 10s;

CutCommand command_on(const Call& call) {
  CutCommand command;
  command.set_directory(call.object());
  command.set_generation(call.generation);
  command.set_grant(std::to_underlying(call.capability.grant));
  return command;
}

stored::Cuts only(const stored::Cut& cut) {
  stored::Cuts one;
  *one.add_cuts() = cut;
  return one;
}

Result<proto::Granted> unsealed_top(View& view, const NameGroup& names, const Call& call, uint64_t top,
                                    bool had_the_rights = true) {
  WICK_TRY(load_directory(view, call.object(), call.generation));
  const FrozenForm form = had_the_rights ? FrozenForm::unsealed_with_links : FrozenForm::unsealed;
  const Rights keep = had_the_rights ? kAllRights : kRead;
  const uint64_t generation = WICK_TRY(load_frozen(view, top, form)).generation();
  proto::Granted granted;
  granted.set_capability(
      names.keys().make(top, generation, call.capability.rights & keep, call.capability.grant).wire());
  return granted;
}

// A caller that has come by a link or a capability does not know it, and a schedule's may be out of date.
Result<std::optional<uint32_t>> mode_at_home(NameGroup& names, uint64_t directory) {
  if (directory == kRootDirectory) return std::nullopt;
  proto::InspectRequest request;
  request.set_object(WICK_TRY(names.inspect(directory)).directory().parent());
  request.set_home_of(directory);
  if (request.object() == 0) return std::nullopt;
  const proto::Inspection parent = WICK_TRY(names.inspect(request));
  return parent.has_entry() ? std::optional(parent.entry().mode()) : std::nullopt;
}

// Periods count from 1970, so trees with the same one share their rounds. A clock that has been set back
// gives one snapshot too many, and not none.
bool is_due(const stored::SnapshotSchedule& schedule, int64_t now) {
  return now / schedule.every() != schedule.last() / schedule.every();
}

}  // namespace

Result<void> SnapshotService::verify(Call& call) {
  WICK_TRY(check_request_size(call.message.body, kRequestLimits));
  call.generation = WICK_TRY(names_.read([&](View& view) {
                      if (call.operation == kListEndingsCall || call.operation == kListRemovedSealCall)
                        return open_even_if_removed(view, names_, call.capability);
                      return open_directory(view, names_, call.capability,
                                            call.operation == kRenewCall || call.operation == kGiveBackCall ||
                                                call.operation == kFindTwinCall);
                    })).generation();
  return {};
}

bool SnapshotService::has_holds() const { return is_open(Gate::kinds_of_change, names_.group().version()); }

Result<std::string> SnapshotService::take_named(CutCommand naming, const Call* answers) {
  WICK_TRY(names_.group().require_room());
  const uint64_t root = naming.directory();
  if (!has_holds()) {
    naming.mutable_name()->clear_precedence();
    naming.mutable_name()->clear_due_at();
  }
  const stored::Cut::Precedence precedence = naming.name().precedence();
  WICK_TRY(names_.read([&](View& view) -> Result<bool> {
    WICK_TRY(check_room_on_shelf(view, root, naming.name().name(), precedence));
    return true;
  }));
  if (const auto mode = WICK_TRY(mode_at_home(names_, root))) naming.mutable_name()->set_mode(*mode);
  const stored::Cut cut = WICK_TRY(take_cut(names_, root, false, precedence));
  *naming.mutable_name()->mutable_point() = cut.point();
  return names_.persist([&] { return commit_cut_command(names_, naming, answers); });
}

Result<proto::SnapshotInfo> SnapshotService::create(Call& call, const proto::SnapshotRequest& request) {
  WICK_TRY(check_name(request.name()));
  CutCommand command = command_on(call);
  command.mutable_name()->set_name(request.name());
  command.mutable_name()->set_mode(request.mode() & kModeBits);
  if (request.is_undo()) command.mutable_name()->set_precedence(stored::Cut::UNDO);
  *command.mutable_name()->mutable_by() = author_of(call, request.origin()).value_or(proto::Author());
  auto info = parse_record<proto::SnapshotInfo>(WICK_TRY(take_named(std::move(command), &call)));
  name_users(names_.context(), std::array{info.mutable_by()});
  return info;
}

Result<void> SnapshotService::remove_named(CutCommand removal, const Call* answers) {
  const stored::Cut cut = WICK_TRY(names_.group().query([&](View& view) -> Result<stored::Cut> {
    const stored::Entry entry = WICK_TRY(find_snapshot(view, removal.directory(), removal.remove()));
    return cut_in_slot(view, slot_of(entry.object())).value();
  }));
  WICK_TRY(names_.persist([&] { return commit_cut_command(names_, removal, answers); }));
  drop_everywhere(names_, only(cut));
  return {};
}

Result<proto::Nothing> SnapshotService::remove(Call& call, const proto::SnapshotRequest& request) {
  WICK_TRY(check_name(request.name()));
  CutCommand command = command_on(call);
  command.set_remove(request.name());
  if (is_open(Gate::fenced_removals, names_.group().version()))
    *command.mutable_fences() = fences_of(request.origin());
  WICK_TRY(remove_named(std::move(command), &call));
  return proto::Nothing();
}

Result<proto::SnapshotList> SnapshotService::read_shelf(uint64_t directory, GrantId grant) {
  return names_.read([&](View& view) -> Result<proto::SnapshotList> {
    proto::SnapshotList list;
    const uint64_t shelf = shelf_number(directory);
    std::vector<std::pair<std::string, stored::Entry>> entries;
    WICK_TRY(scan_entries(view, shelf, WICK_TRY(load_directory(view, shelf)), {},
                          [&](std::string_view name, const stored::Entry& entry) {
                            entries.emplace_back(name, entry);
                            return true;
                          }));
    std::ranges::sort(entries, {}, [](const auto& each) { return each.second.serial(); });
    for (const auto& [name, entry] : entries)
      *list.add_snapshots() = describe_snapshot(view, names_.keys(), name, entry, grant);
    if (const auto schedule = schedule_of(view, names_, directory)) {
      list.mutable_schedule()->set_every(schedule->every());
      list.mutable_schedule()->set_keep(schedule->keep());
    }
    return list;
  });
}

Result<proto::SnapshotList> SnapshotService::list(Call& call, const proto::Nothing& /*request*/) {
  if (is_frozen(call.object())) return proto::SnapshotList();
  proto::SnapshotList list = WICK_TRY(read_shelf(call.object(), call.capability.grant));
  std::vector<proto::Author*> authors;
  for (proto::SnapshotInfo& each : *list.mutable_snapshots()) authors.push_back(each.mutable_by());
  name_users(names_.context(), authors);
  return list;
}

Result<proto::NameEntry> SnapshotService::open_shelf(Call& call, const proto::Nothing& /*request*/) {
  if (is_frozen(call.object())) return no_such_name(kShelfName);
  return names_.read([&](View& view) -> Result<proto::NameEntry> {
    stored::Entry entry;
    entry.set_object(shelf_number(call.object()));
    const stored::Directory shelf = WICK_TRY(load_directory(view, entry.object(), call.generation));
    view.observe({entry.object()});
    if (shelf.entries() == 0) return no_such_name(kShelfName);
    entry.set_generation(shelf.generation());
    entry.set_version(shelf.version());
    entry.set_kind(static_cast<uint32_t>(EntryKind::directory));
    entry.set_mode(0555);
    entry.set_changed(shelf.modified());
    proto::NameEntry shown;
    export_entry(names_.keys(), {}, kRead, call.capability.grant, kShelfName, entry, shown);
    return shown;
  });
}

Result<proto::Nothing> SnapshotService::schedule(Call& call, const proto::ScheduleRequest& request) {
  CutCommand command = command_on(call);
  stored::SnapshotSchedule& schedule = *command.mutable_schedule();
  if (request.every() != 0) {
    if (Duration(request.every()) < kShortestSchedule)
      return fail(Code::invalid, "snapshots cannot be scheduled more often than once a second");
    if (request.keep() == 0 || request.keep() >= kMostSnapshotsOfATree)
      return fail(Code::invalid,
                  fmt::format("a schedule keeps 1 to {} snapshots", kMostSnapshotsOfATree - 1));
    WICK_TRY(names_.group().require_room());
    WICK_TRY(names_.read([&](View& view) -> Result<bool> {
      WICK_TRY(check_room_on_shelf(view, call.object(), "/", stored::Cut::PLAIN));
      if (std::cmp_greater_equal(cut_ids(view).ids_size(), kMostSnapshots) &&
          !view.get(key::schedule(call.object())))
        return fail(Code::too_large, fmt::format("a cluster can have at most {} snapshots", kMostSnapshots));
      return true;
    }));
    schedule.set_every(request.every());
    schedule.set_keep(request.keep());
    schedule.set_mode(request.mode() & kModeBits);
    *schedule.mutable_by() = author_of(call, request.origin()).value_or(proto::Author());
  }
  WICK_TRY(names_.persist([&] { return commit_cut_command(names_, command, &call); }));
  return proto::Nothing();
}

Result<proto::Granted> SnapshotService::borrow(Call& call, const proto::Nothing& /*request*/) {
  if (is_frozen(call.object())) return fail(Code::invalid, "it is in a snapshot already");
  const stored::Cut cut = WICK_TRY(take_cut(names_, call.object(), true));
  return names_.read([&](View& view) {
    return unsealed_top(view, names_, call, frozen_number(call.object(), slot_of_cut(cut.point().id())));
  });
}

Result<proto::Granted> SnapshotService::unseal(Call& call, const proto::SnapshotRequest& request) {
  WICK_TRY(check_name(request.name()));
  return names_.read([&](View& view) -> Result<proto::Granted> {
    const stored::Entry entry = WICK_TRY(find_snapshot(view, call.object(), request.name()));
    // Anybody else may have come later, and must get no hold on what has been moved out of the tree since.
    const uint64_t caller = author_of(call, request.origin()).value_or(proto::Author()).account();
    const bool had_the_rights = caller == entry.by().account() || caller == kFounderAccount;
    return unsealed_top(view, names_, call, entry.object(), had_the_rights);
  });
}

Result<proto::Granted> SnapshotService::find_twin(Call& call, const proto::SnapshotRequest& request) {
  WICK_TRY(check_name(request.name()));
  stored::CutPoint cut;
  const stored::Entry link = WICK_TRY(names_.read([&](View& view) -> Result<stored::Entry> {
    const stored::Directory directory = WICK_TRY(load_directory(view, call.object(), call.generation));
    const auto entry = WICK_TRY(get_entry(view, call.object(), directory, request.name()));
    if (!directory.has_as_of() || !entry || !is_link_to_directory(*entry) ||
        (rights_of(*entry) & kRead) == 0 || is_taken_away(author_of(call), call.capability.rights, *entry))
      return fail(Code::denied, "that is no link in a snapshot that you can follow");
    cut = directory.as_of();
    return *entry;
  }));
  return names_.persist([&]() -> Result<proto::Granted> {
    if (!WICK_TRY(has_twin(names_, cut, link.object())))
      return fail(Code::not_found, "the snapshot does not have that directory");
    const GrantId grant = WICK_TRY(grant_through(names_, call.capability.grant, link));
    proto::Granted granted;
    granted.set_capability(capability_of(names_.keys(), link_to_twin(link, cut), kRead, grant).wire());
    return granted;
  });
}

Result<proto::Nothing> SnapshotService::hold(Call& call, const proto::SnapshotHoldRequest& request) {
  WICK_TRY(check_name(request.name()));
  // A schedule may yet be followed by a server of 0.5.0, which spares nothing.
  if (!has_holds()) return proto::Nothing();
  CutCommand command = command_on(call);
  command.mutable_hold()->set_name(request.name());
  command.mutable_hold()->set_holder(request.holder());
  command.mutable_hold()->set_lets_go(request.lets_go());
  WICK_TRY(names_.persist([&] { return commit_cut_command(names_, command); }));
  return proto::Nothing();
}

Result<proto::Changed> SnapshotService::put_back(Call& call, const proto::PutBackRequest& request) {
  WICK_TRY(check_forecast(names_.context().kernel(), request.origin()));
  return names_.persist([&]() -> Result<proto::Changed> {
    WICK_TRY(require_not_removed(names_.context(), request.origin().account()));
    Plan plan = WICK_TRY(Planner(names_, placement_, call, request.origin().claimant()).put_back(request));
    return coordinator_.carry_out(std::move(plan), call, request.origin());
  });
}

Result<proto::RemovedSeal> SnapshotService::list_removed_seal(Call& call,
                                                              const proto::RemovedSealRequest& request) {
  return directory::list_removed_seal(names_, call, request);
}

Result<proto::Endings> SnapshotService::list_endings(Call& call, const proto::EndingsRequest& request) {
  return directory::list_endings(names_, call, request);
}

Result<stored::Cut> SnapshotService::borrowed_cut(const Call& call) {
  return names_.read([&](View& view) -> Result<stored::Cut> {
    const stored::Directory top = WICK_TRY(load_directory(view, call.object(), call.generation));
    const auto cut = top.has_as_of() ? cut_in_slot(view, slot_of(call.object())) : std::nullopt;
    if (cut && cut->borrowed() && cut->root() == live_number(call.object())) return *cut;
    return fail(Code::denied, "that is not the top of a snapshot without a name");
  });
}

Result<proto::Nothing> SnapshotService::renew(Call& call, const proto::Nothing& /*request*/) {
  CutCommand command;
  *command.mutable_renew() = WICK_TRY(borrowed_cut(call)).point();
  WICK_TRY(commit_cut_command(names_, std::move(command)));
  return proto::Nothing();
}

Result<proto::Nothing> SnapshotService::give_back(Call& call, const proto::Nothing& /*request*/) {
  drop_everywhere(names_, only(WICK_TRY(borrowed_cut(call))));
  return proto::Nothing();
}

Result<void> SnapshotService::follow(uint64_t directory, const stored::SnapshotSchedule& schedule) {
  CutCommand command;
  command.set_directory(directory);
  const auto record =
      WICK_TRY(names_.group().query([&](View& view) -> Result<std::optional<stored::Directory>> {
        return find_directory(view, directory);
      }));
  if (!record || record->sealed()) {
    command.mutable_schedule();
    WICK_TRY(commit_cut_command(names_, std::move(command)));
    return {};
  }
  if (record->removed()) return {};
  const auto list_scheduled = [&]() -> Result<std::vector<std::string>> {
    std::vector<std::string> names;
    const proto::SnapshotList shelf = WICK_TRY(read_shelf(directory, GrantId::none));
    for (const proto::SnapshotInfo& each : shelf.snapshots()) {
      if (each.scheduled()) names.push_back(each.entry().name());
    }
    return names;
  };
  const bool is_full = WICK_TRY(list_scheduled()).size() >= schedule.keep();
  const int64_t now = names_.loop().wall_time();
  CutCommand::Naming& naming = *command.mutable_name();
  naming.set_name(
      fmt::format("auto-{:%Y-%m-%d-%H%M%S}", fmt::gmtime(static_cast<std::time_t>(now / std::nano::den))));
  naming.set_mode(schedule.mode());
  *naming.mutable_by() = schedule.by();
  naming.set_scheduled(true);
  naming.set_due_at(now);
  naming.set_precedence(is_full ? stored::Cut::ROTATION : stored::Cut::SCHEDULED);
  // The old ones go only once there is a new one, or a long failure would leave none.
  WICK_TRY(take_named(command, nullptr));
  const std::vector<std::string> scheduled = WICK_TRY(list_scheduled());
  command.set_spares_held(has_holds());
  for (size_t index = 0; index + schedule.keep() < scheduled.size(); ++index) {
    command.set_remove(scheduled[index]);
    const Result<void> removed = remove_named(command, nullptr);
    if (!removed && removed.error().code != Code::exists) return removed;
  }
  return {};
}

void SnapshotService::follow_schedules() {
  Loop& loop = names_.loop();
  for (;;) {
    const uint64_t seen = names_.cuts().scheduled.count();
    std::vector<std::pair<uint64_t, stored::SnapshotSchedule>> due;
    Instant next = kNever;
    const auto look = [&](std::string_view key, std::string_view value) {
      auto schedule = parse_record<stored::SnapshotSchedule>(value);
      if (!is_in_force(names_, schedule)) return true;
      const int64_t now = loop.wall_time();
      const Duration left(schedule.every() - now % schedule.every());
      next = std::min(next, loop.now() + std::min(left, kLongestSleep));
      if (is_due(schedule, now)) due.emplace_back(key::directory_in(key, names_.id()), std::move(schedule));
      return due.size() < kMostDueInARound;
    };
    bool has_failed = !names_.scan_in_turns(
        std::string(key::kSchedules), prefix_end(key::kSchedules), [](View&) { return Result<void>(); },
        look);
    std::ignore = parallel_for(loop, due.size(), kSchedulesAtOnce, [&](size_t index) {
      if (const Result<void> done = follow(due[index].first, due[index].second); !done) {
        has_failed = true;
        ++loop.counter("snapshot_schedule_failures_total");
        if (done.error().code != Code::busy)
          spdlog::warn("a scheduled snapshot failed: {}", done.error().message);
      }
      return Result<void>();
    });
    if (has_failed) next = std::min(next, loop.now() + kRestAfterFailure);
    names_.cuts().scheduled.wait_past(seen, next);
  }
}

}  // namespace wick::directory
