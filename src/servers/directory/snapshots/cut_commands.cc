#include "servers/directory/snapshots/cut_commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/frozen.h"
#include "protocol/gates.h"
#include "protocol/snapshot_limits.h"
#include "servers/common/callers.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/as_of.h"
#include "servers/directory/snapshots/keeper.h"
#include "servers/directory/versions.h"

namespace wick::directory {
namespace {

using stored::Cut;
using stored::CutCommand;

constexpr int kMostHolds = 64;

std::unexpected<Error> disturbed() {
  return fail(Code::version_conflict, "names changed while the snapshot was being taken");
}

class CutMachine {
 public:
  CutMachine(NameGroup& names, Transaction& transaction, uint32_t format)
      : names_(names), transaction_(transaction), versions_(transaction, names.id(), format) {}

  Result<void> begin(const stored::Cuts& round) {
    if (find_cut(transaction_, round.cuts(0).point())) return {};
    stored::CutState state = cut_state(transaction_);
    if (round.cuts(0).point().id() <= state.last_id() || has_unfinished_decision(transaction_))
      return disturbed();
    stored::CutIds ids = cut_ids(transaction_);
    for (Cut cut : round.cuts()) {
      if (cut_in_slot(transaction_, slot_of_cut(cut.point().id()))) return disturbed();
      cut.mutable_point()->set_tick(versions_.after(0));
      store_renewed(cut);
      ids.add_ids(cut.point().id());
      *state.mutable_newest() = cut.point();
    }
    state.set_last_id(state.newest().id());
    state.set_is_still(false);
    transaction_.put(key::kCutState, state.SerializeAsString());
    transaction_.put(key::kCutIds, ids.SerializeAsString());
    keep_moving_entries();
    if (is_open(Gate::moves_in_cuts, transaction_.version())) keep_moved_files(round.cuts(0).point().id());
    // This comes last, since the keeper takes any write of a directory for a change.
    state.set_is_still(true);
    transaction_.put(key::kCutState, state.SerializeAsString());
    names_.cuts().begun.raise();
    return {};
  }

  Result<void> confirm(const stored::Cuts& round) {
    stored::CutState state = cut_state(transaction_);
    const bool stood_still = state.is_still() && state.last_id() == round.cuts().rbegin()->point().id();
    for (const Cut& each : round.cuts()) {
      std::optional<Cut> cut = find_cut(transaction_, each.point());
      if (!cut || !(stood_still || cut->whole())) return disturbed();
      cut->set_whole(true);
      store(*cut);
    }
    if (!stood_still) return {};
    state.set_is_still(false);
    transaction_.put(key::kCutState, state.SerializeAsString());
    return {};
  }

  void drop(const stored::Cuts& cuts, bool only_if_expired) {
    stored::CutIds ids = cut_ids(transaction_);
    for (const Cut& each : cuts.cuts()) {
      const std::optional<Cut> cut = find_cut(transaction_, each.point());
      if (!cut || (only_if_expired && !is_past_its_time(*cut, names_.id(), transaction_.time()))) continue;
      transaction_.erase(key::cut(slot_of_cut(cut->point().id())));
      ids.mutable_ids()->erase(std::ranges::lower_bound(ids.ids(), cut->point().id()));
      transaction_.invalidate({whole_slot(names_.id(), slot_of_cut(cut->point().id()))});
      if (!cut->name().empty()) shelve(cut->root(), cut->name(), nullptr);
    }
    // Its slot will be used again.
    names_.listings().clear();
    names_.cuts().dropped.raise();
    names_.cuts().to_release.raise();
    transaction_.put(key::kCutIds, ids.SerializeAsString());
    stored::CutState state = cut_state(transaction_);
    state.clear_newest();
    if (!ids.ids().empty())
      *state.mutable_newest() = cut_in_slot(transaction_, slot_of_cut(*ids.ids().rbegin())).value().point();
    transaction_.put(key::kCutState, state.SerializeAsString());
  }

  Result<void> renew(const stored::CutPoint& point) {
    std::optional<Cut> cut = find_cut(transaction_, point);
    if (!cut) return fail(Code::bad_capability, "the snapshot has ended");
    store_renewed(*cut);
    return {};
  }

  Result<std::string> name(uint64_t root, const CutCommand::Naming& naming, GrantId grant) {
    WICK_TRY(check_room_on_shelf(transaction_, root, naming.name(), naming.precedence()));
    std::optional<Cut> cut = find_cut(transaction_, naming.point());
    if (!cut || cut->root() != root || !cut->name().empty()) return held_up();
    stored::Entry entry;
    entry.set_object(frozen_number(root, slot_of_cut(cut->point().id())));
    entry.set_generation(WICK_TRY(load_frozen(transaction_, entry.object())).generation());
    entry.set_version(versions_.after(0));
    entry.set_kind(static_cast<uint32_t>(EntryKind::directory));
    entry.set_mode(naming.mode());
    entry.set_changed(cut->wall_time());
    entry.set_home(true);
    entry.set_sealed(true);
    entry.set_serial(cut->point().id());
    *entry.mutable_by() = naming.by();
    cut->set_name(naming.name());
    cut->set_scheduled(naming.scheduled());
    store(*cut);
    shelve(root, naming.name(), &entry);
    auto schedule = get_record<stored::SnapshotSchedule>(transaction_, key::schedule(root));
    if (schedule && naming.scheduled()) {
      schedule->set_last(naming.due_at() != 0 ? naming.due_at() : cut->wall_time());
      transaction_.put(key::schedule(root), schedule->SerializeAsString());
    }
    return describe_snapshot(transaction_, names_.keys(), naming.name(), entry, grant).SerializeAsString();
  }

  Result<void> remove(uint64_t root, const std::string& name, bool spares_held) {
    stored::Cuts one;
    *one.add_cuts() = WICK_TRY(named_cut(root, name));
    if (spares_held && std::ranges::any_of(one.cuts(0).holds(), std::bind_front(&CutMachine::lasts, this)))
      return fail(Code::exists, "the snapshot is held");
    drop(one, false);
    return {};
  }

  Result<void> hold(uint64_t root, const CutCommand::Holding& holding) {
    Cut cut = WICK_TRY(named_cut(root, holding.name()));
    for (const Cut::Hold& each : std::exchange(*cut.mutable_holds(), {})) {
      if (lasts(each) && each.holder() != holding.holder()) *cut.add_holds() = each;
    }
    if (!holding.lets_go()) {
      if (cut.holds_size() == kMostHolds) cut.mutable_holds()->DeleteSubrange(0, 1);
      Cut::Hold& added = *cut.add_holds();
      added.set_holder(holding.holder());
      added.set_until((transaction_.time() + kSnapshotHold).count());
    }
    store(cut);
    return {};
  }

  void schedule(uint64_t root, stored::SnapshotSchedule schedule) {
    names_.cuts().scheduled.raise();
    if (schedule.every() == 0) return transaction_.erase(key::schedule(root));
    if (const auto old = get_record<stored::SnapshotSchedule>(transaction_, key::schedule(root)))
      schedule.set_last(old->last());
    transaction_.put(key::schedule(root), schedule.SerializeAsString());
  }

 private:
  Result<Cut> named_cut(uint64_t root, const std::string& name) {
    return cut_in_slot(transaction_, slot_of(WICK_TRY(find_snapshot(transaction_, root, name)).object()))
        .value();
  }

  bool lasts(const Cut::Hold& hold) const { return Duration(hold.until()) > transaction_.time(); }

  void store(const Cut& cut) {
    transaction_.put(key::cut(slot_of_cut(cut.point().id())), cut.SerializeAsString());
  }

  void store_renewed(Cut& cut) {
    cut.set_expires((transaction_.time() + kSnapshotLoan).count());
    store(cut);
  }

  void keep_moving_entries() {
    std::vector<stored::Step> held;
    transaction_.scan(key::kParts, prefix_end(key::kParts), [&](std::string_view, std::string_view value) {
      held.push_back(parse_record<stored::PreparedPart>(value).step());
      return true;
    });
    Keeper keeper(names_, transaction_);
    for (const stored::Step& step : held) keeper.keep_if_moving(step);
  }

  void keep_moved_files(uint64_t first_cut) {
    std::vector<stored::MovedFile> all;
    transaction_.scan(key::kMovedFiles, prefix_end(key::kMovedFiles),
                      [&](std::string_view, std::string_view value) {
                        all.push_back(parse_record<stored::MovedFile>(value));
                        return true;
                      });
    // Of several from one name, the first is the one that the task had not made.
    std::ranges::stable_sort(all, {}, &stored::MovedFile::version);
    Keeper keeper(names_, transaction_);
    for (const stored::MovedFile& moved : all) keeper.keep_moved_file(moved, first_cut);
  }

  // With no entry, it takes the name off the shelf.
  void shelve(uint64_t root, const std::string& name, const stored::Entry* entry) {
    auto shelf =
        get_record<stored::Directory>(transaction_, key::shelved(root, {})).value_or(stored::Directory());
    shelf.set_entries(entry != nullptr ? shelf.entries() + 1 : shelf.entries() - 1);
    shelf.set_version(versions_.after(0));
    shelf.set_modified(transaction_.wall_time());
    entry != nullptr ? transaction_.put(key::shelved(root, name), entry->SerializeAsString())
                     : transaction_.erase(key::shelved(root, name));
    shelf.entries() > 0 ? transaction_.put(key::shelved(root, {}), shelf.SerializeAsString())
                        : transaction_.erase(key::shelved(root, {}));
    transaction_.invalidate({shelf_number(root)});
    names_.listings().forget(shelf_number(root), {});
  }

  NameGroup& names_;
  Transaction& transaction_;
  Versions versions_;
};

}  // namespace

Result<std::string> apply_cut_command(NameGroup& names, Transaction& transaction, const CutCommand& command,
                                      uint32_t format) {
  if (has_ended(transaction, GrantId{command.grant()})) return grant_has_ended();
  WICK_TRY(check_fences(transaction, command.fences()));
  if (command.has_generation())
    WICK_TRY(load_directory(transaction, command.directory(), command.generation()));
  CutMachine machine(names, transaction, format);
  switch (command.action_case()) {
    case CutCommand::kBegin:
      WICK_TRY(machine.begin(command.begin()));
      break;
    case CutCommand::kConfirm:
      WICK_TRY(machine.confirm(command.confirm()));
      break;
    case CutCommand::kDrop:
      machine.drop(command.drop(), false);
      break;
    case CutCommand::kLapse:
      machine.drop(command.lapse(), true);
      break;
    case CutCommand::kRenew:
      WICK_TRY(machine.renew(command.renew()));
      break;
    case CutCommand::kName:
      return machine.name(command.directory(), command.name(), GrantId{command.grant()});
    case CutCommand::kRemove:
      WICK_TRY(machine.remove(command.directory(), command.remove(), command.spares_held()));
      break;
    case CutCommand::kHold:
      WICK_TRY(machine.hold(command.directory(), command.hold()));
      break;
    case CutCommand::kSchedule:
      machine.schedule(command.directory(), command.schedule());
      break;
    case CutCommand::ACTION_NOT_SET:
      break;
  }
  return std::string();
}

Result<std::string> commit_cut_command(NameGroup& names, CutCommand command, const Call* answers) {
  stored::DirectoryCommand whole;
  *whole.mutable_cut() = std::move(command);
  return names.commit(std::move(whole), {.answers = answers});
}

bool has_unfinished_decision(View& view) {
  bool found = false;
  view.scan(key::kTransactions, prefix_end(key::kTransactions),
            [&](std::string_view, std::string_view value) {
              found = parse_record<stored::Transaction>(value).state() != stored::Transaction::UNDECIDED;
              return !found;
            });
  return found;
}

bool is_past_its_time(const Cut& cut, GroupId group, Duration log_time) {
  const bool lasts = group_of(cut.root()) == group ? !cut.name().empty() : cut.whole();
  return !lasts && Duration(cut.expires()) <= log_time;
}

Result<stored::Entry> find_snapshot(View& view, uint64_t directory, std::string_view name) {
  if (auto entry = get_record<stored::Entry>(view, key::shelved(directory, name))) return *std::move(entry);
  return fail(Code::not_found, "there is no snapshot " + quoted_name(name));
}

Result<void> check_room_on_shelf(View& view, uint64_t directory, std::string_view name,
                                 Cut::Precedence precedence) {
  if (WICK_TRY(load_directory(view, directory)).sealed())
    return fail(Code::invalid, "the directory is sealed, so it needs no snapshot");
  // Nobody would hear a schedule's refusal, and a rollback needs its way back. Theirs are only hidden.
  if (precedence == Cut::PLAIN && view.get(key::entry(directory, kShelfName)))
    return fail(Code::exists,
                fmt::format("its own {} would hide the snapshot: rename that", quoted_name(kShelfName)));
  if (view.get(key::shelved(directory, name)))
    return fail(Code::exists, fmt::format("the snapshot {} exists already", quoted_name(name)));
  const auto shelf = get_record<stored::Directory>(view, key::shelved(directory, {}));
  if (shelf && shelf->entries() >= with_precedence(kMostSnapshotsOfATree, precedence))
    return fail(Code::too_large,
                fmt::format("a directory can have at most {} snapshots", kMostSnapshotsOfATree));
  return {};
}

bool is_in_force(const NameGroup& names, const stored::SnapshotSchedule& schedule) {
  return require_not_removed(names.context(), schedule.by().account()).has_value();
}

std::optional<stored::SnapshotSchedule> schedule_of(View& view, const NameGroup& names, uint64_t directory) {
  auto schedule = get_record<stored::SnapshotSchedule>(view, key::schedule(directory));
  return schedule && is_in_force(names, *schedule) ? schedule : std::nullopt;
}

proto::SnapshotInfo describe_snapshot(View& view, const ClusterKeys& keys, std::string_view name,
                                      const stored::Entry& entry, GrantId grant) {
  proto::SnapshotInfo info;
  export_entry(keys, {}, kRead, grant, name, entry, *info.mutable_entry());
  *info.mutable_by() = entry.by();
  info.set_scheduled(cut_in_slot(view, slot_of(entry.object())).value().scheduled());
  return info;
}

}  // namespace wick::directory
