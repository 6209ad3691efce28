// Plans for the calls that name a second directory or object: rename, taking a moved directory back, and
// revoking through an entry.
#include "protocol/crossing.h"
#include "replica/skipped_numbers.h"
#include "servers/common/authors.h"
#include "servers/directory/handovers.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"
#include "servers/directory/sharing.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

using stored::Step;

// A link and a file take each other's place only for a caller that names the version which is to go.
Result<void> check_replaceable(const stored::Entry& source, const stored::Entry& old,
                               const proto::RenameRequest& request) {
  if (request.has_if_version() && !source.home() && !old.home()) return {};
  const std::string& name = request.name();
  const bool moves_directory = kind_of(source) == EntryKind::directory;
  if (moves_directory == (kind_of(old) == EntryKind::directory)) return {};
  return moves_directory ? fail(Code::not_directory, quoted_name(name) + " is not a directory")
                         : fail(Code::is_directory, quoted_name(name) + " is a directory");
}

Step& add_name_step(Plan& plan, uint64_t directory, uint64_t generation, const std::string& name,
                    uint64_t planned) {
  Step& step = plan.add(directory);
  step.set_generation(generation);
  step.set_name(name);
  step.set_planned(planned);
  return step;
}

Result<void> keep_still(NameGroup& names, uint64_t directory, const std::string& name, uint64_t claimant) {
  proto::InspectRequest request;
  request.set_object(directory);
  request.set_name(name);
  request.set_claimant(claimant);
  request.set_for_rename(true);
  WICK_TRY(names.ask(group_of(directory), &proto::DirectoryPeersStub::inspect, request));
  return {};
}

// The link may be the only name that still works, or the only one with some right.
Result<stored::Entry> with_authority_of(NameGroup& names, stored::Entry home, const stored::Entry& link,
                                        uint64_t claimant) {
  if (WICK_TRY(names.inspect(link.object(), {}, claimant)).generation() != link.generation()) return home;
  if (link.grant() != 0)
    return fail(Code::cross_grant, "a link that was got through a share cannot take the place of its home");
  const bool works = home.generation() == link.generation();
  home.set_dropped_rights(works ? home.dropped_rights() & link.dropped_rights() : link.dropped_rights());
  home.set_generation(link.generation());
  return home;
}

}  // namespace

Result<Plan> Planner::rename(const proto::RenameRequest& request) {
  WICK_TRY(check_name(request.from_name()));
  WICK_TRY(check_name(request.name()));
  WICK_TRY(names_.group().require_room());
  placement_.count_edits(1);
  const Capability from = WICK_TRY(Capability::from_wire(request.from_directory()));
  proto::Inspection source = WICK_TRY(names_.inspect(from, kWrite, request.from_name(), claimant_));
  if (again_ && source.has_entry() && !source.entry().home()) {
    WICK_TRY(keep_still(names_, from.object, request.from_name(), claimant_));
    source = WICK_TRY(names_.inspect(from, kWrite, request.from_name(), claimant_));
  }
  if (!source.has_entry()) return no_such_name(request.from_name());
  // A symlink has no capability to restrict, so in the caller's own directory it could be read.
  if (kind_of(source.entry()) == EntryKind::symlink && from.object != call_.object() && !from.allows(kRead)) {
    return fail(Code::denied, "moving a symlink out of a directory needs `r` on it as well as `w`");
  }
  if (from.object != call_.object()) {
    const uint64_t mover = author_of(call_, request.origin()).value_or(proto::Author()).account();
    WICK_TRY(check_crossing(from, call_.capability, mover));
  }
  WICK_TRY(names_.limits().require_room(call_, call_.object(), from.object));
  if (from.object != call_.object() && !from.allows(kDestroy))
    WICK_TRY(names_.limits().require_retention(from.object, call_.object()));
  const proto::Inspection old = WICK_TRY(look(request.name()));
  stored::Entry entry = source.entry();
  restrict_entry(entry, WICK_TRY(rights_to_carry(from)));

  const bool conflicts = request.has_if_version() && request.if_version() != old.entry().version();
  if (from.object == call_.object() && request.from_name() == request.name() && !conflicts) {
    proto::Changed unchanged;
    export_entry(names_.keys(), source.directory(), call_.capability.rights,
                 WICK_TRY(grant_through(names_, call_.capability.grant, entry)), request.name(), entry,
                 *unchanged.add_entries());
    if (!call_.capability.allows(kRead)) conceal(*unchanged.mutable_entries(0));
    plan_.reply = unchanged.SerializeAsString();
    return std::move(plan_);
  }
  if (!entry.home()) {
    entry.clear_is_show();  // Taking its member off could not find it any more.
    if (old.directory().guard() == proto::UNGUARDED) entry.clear_guard();
  }
  // A link that is moved onto its directory's home goes, and the home stays.
  const bool onto_own_home = old.entry().home() && old.entry().object() == entry.object();
  const auto make_way = [&]() -> Result<Floor> {
    if (!old.has_entry() || conflicts || onto_own_home) return Floor();
    WICK_TRY(check_replaceable(entry, old.entry(), request));
    return old.entry().home() ? retire(old.entry(), false) : Floor();
  };
  const Result<Floor> floor = make_way();
  if (!floor) {
    // The source is read again. It may have gone since the first read, and may even be the entry that is now
    // in the way.
    const proto::Inspection now = WICK_TRY(names_.inspect(from, kWrite, request.from_name(), claimant_));
    return now.entry().version() == entry.version() ? fail(floor.error()) : held_up();
  }

  // A sealed tree shows only `r`, but its home's own rights say who may erase it or take it back.
  const auto worth = [&](const stored::Entry& one) {
    return one.home() ? rights_of(one) : shown_rights(source.directory(), one);
  };
  bool narrows = worth(entry) != worth(source.entry());
  // If the object has gone or has been revoked, the full entry is worth no more than the narrowed one.
  if (narrows && entry.object() != 0) {
    const proto::Inspection object = WICK_TRY(names_.inspect(entry.object(), {}, claimant_));
    narrows = object.exists() && object.generation() == entry.generation();
  }

  Step& put = add_name_step(plan_, call_.object(), call_.generation, request.name(), old.entry().version());
  // A file replaces any other file, so the plan holds however often the new name is saved meanwhile.
  if (kind_of(entry) != EntryKind::directory && !conflicts) {
    put.clear_planned();
    put.mutable_put()->set_spares_directory_links(!request.has_if_version());
  }
  if (request.has_if_version()) put.set_if_version(request.if_version());
  put.set_shown_rights(call_.capability.rights);
  put.set_conceals(!call_.capability.allows(kRead));
  if (request.has_changed()) put.mutable_put()->set_changed(request.changed());
  use_reservation(*put.mutable_put(), request.reservation());
  put.mutable_put()->set_version_floor(floor->version);
  put.mutable_put()->set_moves_in(true);
  *put.mutable_put()->mutable_entry() =
      onto_own_home ? WICK_TRY(with_authority_of(names_, old.entry(), entry, claimant_)) : entry;
  if (onto_own_home) put.mutable_put()->set_amends(true);
  // The entry that stays in history keeps its reference, so the one that moves needs another.
  if (narrows && kind_of(entry) == EntryKind::file) claim_file();
  WICK_TRY(claim_remote_files());
  const size_t arriving = plan_.steps.size() - 1;
  Step& leaving =
      add_name_step(plan_, from.object, source.generation(), request.from_name(), entry.version());
  leaving.set_grant(std::to_underlying(from.grant));
  heed_guards(names_, from, leaving);
  leaving.mutable_remove()->set_moves(!narrows && !onto_own_home);
  leaving.mutable_remove()->set_narrows(narrows);
  leaving.mutable_remove()->set_renamed(onto_own_home);
  if (from.object == call_.object()) leaving.mutable_remove()->set_moved_to(request.name());
  stored::Entry& moved = *plan_.steps[arriving].mutable_put()->mutable_entry();
  if (!leaving.remove().moves()) {
    moved.clear_handover();
  } else if (group_of(from.object) != names_.id() && is_only_an_entry(moved)) {
    moved.set_handover(handover_of(moved));
  }

  if (entry.home() && from.object != call_.object() &&
      WICK_TRY(names_.inspect(entry.object(), {}, claimant_)).exists()) {
    plan_.add(entry.object()).set_reparent(call_.object());
    plan_.move = {entry.object(), call_.object()};
  }
  return finish();
}

// If the restored entry has the owner's rights it becomes the home again, and the mover's becomes a link. Any
// other entry comes back as a link.
Result<void> Planner::take_back(const proto::NameEdit& edit, stored::Entry entry,
                                const proto::Inspection& moved) {
  if (moved.generation() != entry.generation())
    return fail(Code::bad_capability, "the directory's capability has been revoked");
  const uint64_t parent = moved.directory().parent();
  proto::InspectRequest request;
  request.set_object(parent);
  request.set_home_of(entry.object());
  const proto::Inspection home = WICK_TRY(names_.inspect(request));
  entry.set_sealed(moved.directory().sealed());
  if (moved.directory().guard() != entry.guard())
    return fail(Code::denied, "either the folder or the one that it would come back to is reserved; copy it");
  const bool in_place = parent == call_.object() && home.name() == edit.name();
  const bool movable = home.has_entry() && !home.directory().sealed() && (rights_of(entry) & kOwn) != 0;
  entry.set_home(in_place || movable);

  Step::Put& put = add_put_of_stored(edit, EntryKind::directory);
  *put.mutable_entry() = entry;
  if (in_place) {
    put.set_amends(true);
    plan_.steps.back().set_planned(home.entry().version());
    return {};
  }
  plan_.steps.back().set_if_version(0);
  if (!movable) return {};
  Step::Put& link =
      *add_name_step(plan_, parent, home.generation(), home.name(), home.entry().version()).mutable_put();
  link.set_amends(true);
  *link.mutable_entry() = home.entry();
  link.mutable_entry()->set_home(false);
  plan_.surprises_caller = true;
  plan_.add(entry.object()).set_reparent(call_.object());
  plan_.move = {entry.object(), call_.object()};
  return {};
}

Result<Plan> Planner::revoke_entry(const proto::RevokeEntryRequest& request) {
  WICK_TRY(check_name(request.name()));
  const proto::Inspection found = WICK_TRY(names_.inspect(call_.capability, kRead | kOwn, request.name()));
  if (!found.has_entry()) return no_such_name(request.name());
  stored::Entry entry = found.entry();
  if (entry.object() == 0 || group_of(entry.object()) != names_.id()) {
    return fail(Code::version_conflict, quoted_name(request.name()) + " has just been replaced: try again");
  }
  if ((shown_rights(found.directory(), entry) & kOwn) == 0) {
    return fail(Code::denied, "revoking needs the right `o`");
  }

  const GrantId shown = WICK_TRY(grant_through(names_, call_.capability.grant, entry));
  if (has_ended(names_.context(), shown)) return grant_has_ended();

  Step revoke;
  revoke.set_object(entry.object());
  revoke.set_generation(entry.generation());
  revoke.set_skipped(WICK_TRY(skipped_numbers(names_.group())));
  revoke.mutable_revoke();
  const GrantId grant = WICK_TRY(grant_after_revoking(names_, shown, revoke));
  revoke.set_grant(std::to_underlying(grant));
  entry.set_grant(std::to_underlying(WICK_TRY(grant_after_revoking(names_, GrantId{entry.grant()}, revoke))));
  entry.set_generation(next_generation(revoke.generation(), revoke.skipped()));
  Step& update = add_name_step(plan_, call_.object(), found.generation(), request.name(), entry.version());
  update.mutable_put()->set_amends(true);
  update.mutable_put()->set_revokes(true);
  *update.mutable_put()->mutable_entry() = entry;
  plan_.steps.push_back(std::move(revoke));

  proto::Granted granted;
  granted.set_capability(capability_of(names_.keys(), entry, call_.capability.rights, grant).wire());
  plan_.reply = granted.SerializeAsString();
  return std::move(plan_);
}

}  // namespace wick::directory
