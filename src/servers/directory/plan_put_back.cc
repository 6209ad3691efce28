// Plans that give a name an entry which the servers have stored, for a rollback. Nothing here makes a
// capability, so the entry gives what it gave before, and ends when it would have ended.
#include "protocol/crossing.h"
#include "protocol/frozen.h"
#include "servers/common/authors.h"
#include "servers/directory/history.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/snapshots/stored_entries.h"

namespace wick::directory {
namespace {

constexpr uint32_t kModeBits = 07777;

std::unexpected<Error> revoked() { return fail(Code::bad_capability, "it has been revoked"); }

// The directory's record may have been erased, but the register of grants never forgets a revocation. Only
// the snapshot can tell of one from before there were grants.
Result<void> require_never_revoked(NameGroup& names, const stored::Entry& link, uint64_t stored_in) {
  proto::Derivation wanted;
  *wanted.mutable_anchor() = anchor_at(link.object(), link.generation());
  if (has_ended(names.context(), WICK_TRY(names.grants().derive(wanted)))) return revoked();
  const uint64_t object =
      is_frozen(stored_in) ? frozen_number(link.object(), slot_of(stored_in)) : link.object();
  const proto::Inspection found = WICK_TRY(names.inspect(object));
  const stored::Directory& directory = found.directory();
  if (!found.has_directory() || directory.generation() - directory.as_of().salt() != link.generation())
    return revoked();
  return {};
}

Result<void> redirect(NameGroup& names, stored::Entry& link, uint64_t stored_in,
                      const Capability& directory) {
  if (!is_link_to_directory(link) || wick::kind_of(directory.object) != ObjectKind::directory)
    return fail(Code::not_directory, "only a link to a directory can lead to another");
  WICK_TRY(require_never_revoked(names, link, stored_in));
  // Its grant would not end with the new directories.
  if (link.grant() != 0)
    return fail(Code::denied, "it is a share of a directory that had to be made anew, so share that again");
  const proto::Inspection found = WICK_TRY(names.inspect(directory, 0));
  link.set_object(directory.object);
  link.set_generation(found.generation());
  link.set_sealed(found.directory().sealed());
  restrict_entry(link, directory.rights);
  return {};
}

Result<void> require_working(NameGroup& names, const stored::Entry& link) {
  const proto::Inspection found = WICK_TRY(names.inspect(link.object()));
  if (!found.exists()) return fail(Code::not_found, "it leads to a directory that does not exist any more");
  if (found.generation() != link.generation()) return revoked();
  return {};
}

}  // namespace

void Planner::revive(const stored::Entry& home, const stored::Directory& removed) {
  stored::Step& step = plan_.add(home.object());
  step.set_generation(home.generation());
  step.set_planned(removed.version());
  step.set_revive(call_.object());
  step.set_revived_guard(home.guard());
  // A move into it may have read its old parent before it was removed.
  if (removed.parent() != call_.object()) plan_.move = {home.object(), call_.object()};
}

Result<Plan> Planner::put_back(const proto::PutBackRequest& request) {
  WICK_TRY(check_name(request.name()));
  WICK_TRY(names_.group().require_room());
  proto::NameEdit edit;
  edit.set_name(request.name());
  edit.set_serial(request.serial());
  if (request.has_mode()) edit.set_mode(request.mode() & kModeBits);
  if (request.has_modified()) edit.set_modified(request.modified());
  names_.courtesies().wait_for(call_.object(), edit.name());
  WICK_TRY(put_back(edit, request));
  WICK_TRY(claim_remote_files());
  return finish();
}

Result<void> Planner::put_back(const proto::NameEdit& edit, const proto::PutBackRequest& request) {
  const proto::StoredEntry& wanted = request.from();
  const Capability from = WICK_TRY(Capability::from_wire(wanted.directory()));
  const bool is_redirected = !request.leads_to().empty();
  const Capability source = is_redirected ? WICK_TRY(Capability::from_wire(request.leads_to())) : from;
  const std::optional<proto::Author> caller = author_of(call_, request.origin());
  WICK_TRY(check_crossing(source, call_.capability, caller.value_or(proto::Author()).account()));
  stored::PastEntry past = WICK_TRY(read_stored(names_, wanted));
  // What the history has keeps the rights that a restore and a move would leave it.
  restrict_entry(*past.mutable_entry(),
                 is_frozen(from.object) ? from.rights : WICK_TRY(rights_to_carry(from)));
  if (past.entry().home()) return put_home_back(edit, from, past);

  stored::Entry entry = past.entry();
  if (has_ended(names_.context(), GrantId{entry.grant()})) return grant_has_ended();
  if (is_taken_away(caller, from.rights, past)) return taken_away(edit.name());
  const bool is_own_place = live_number(from.object) == call_.object() && wanted.name() == edit.name();
  // Anybody who can read a directory can borrow a snapshot of it, and must not hand on more than a file.
  if (kind_of(entry) != EntryKind::file && !entry.sealed() && !is_own_place && !is_redirected)
    WICK_TRY(require_rights(from, kWrite));
  if (is_redirected) {
    WICK_TRY(redirect(names_, entry, from.object, source));
  } else if (is_link_to_directory(entry)) {
    WICK_TRY(require_working(names_, entry));
  }
  if (!is_own_place) {
    WICK_TRY(names_.limits().require_room(call_, call_.object()));
    entry.clear_is_show();
  }
  entry.set_serial(edit.serial());
  entry.clear_taken_by();
  entry.clear_guard();
  entry.clear_handover();
  entry.clear_interim();
  entry.clear_links();
  entry.clear_link();
  stored::Step::Put& put = add_put_of_stored(edit, kind_of(entry));
  put.set_spares_directory_links(false);
  *put.mutable_entry() = entry;
  if (kind_of(entry) == EntryKind::file) claim_file();
  return {};
}

Result<void> Planner::put_home_back(const proto::NameEdit& edit, const Capability& from,
                                    const stored::PastEntry& past) {
  stored::Entry entry = past.entry();
  const proto::Inspection here = WICK_TRY(look(edit.name()));
  if (here.entry().home() && here.entry().object() == entry.object()) {
    if (here.entry().generation() != entry.generation()) return revoked();
    stored::Step::Put& put = add_put_of_stored(edit, EntryKind::directory);
    plan_.steps.back().set_planned(here.entry().version());
    put.set_amends(true);
    *put.mutable_entry() = here.entry();
    put.mutable_entry()->set_dropped_rights(here.entry().dropped_rights() & entry.dropped_rights());
    return {};
  }
  const proto::Inspection found = WICK_TRY(names_.inspect(entry.object(), {}, claimant_));
  if (!found.has_directory()) return fail(Code::not_found, "the directory does not exist any more");
  const stored::Directory& directory = found.directory();
  // One that has been elsewhere since has that place's work in its history, and may be restored there.
  if (found.exists() || past.narrowed() || directory.parent() != from.object ||
      (directory.removed_as() != 0 && directory.removed_as() != entry.version()))
    return fail(Code::exists, "the directory has had another name since");
  if (from.object != call_.object() && !from.allows(kDestroy))
    WICK_TRY(names_.limits().require_retention(from.object, call_.object()));
  const bool keeps_guard = here.directory().guard() != proto::UNGUARDED;
  entry.set_guard(
      std::max(guard_for_child_of(here.directory()), keeps_guard ? entry.guard() : proto::UNGUARDED));
  revive(entry, directory);
  *add_put_of_stored(edit, EntryKind::directory).mutable_entry() = entry;
  plan_.steps.back().set_if_version(0);
  return {};
}

}  // namespace wick::directory
