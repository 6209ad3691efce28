// What a plan needs so that nothing which it stores or shows outlasts its grant.
#include "servers/directory/keys.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/viewer.h"

namespace wick::directory {

Result<GrantId> Planner::grant_to_store(GrantId linked, const stored::Entry& entry) {
  const GrantId own = call_.capability.grant;
  if (linked == own) return GrantId::none;
  if (own == GrantId::none || (linked == GrantId::none && !is_link_to_directory(entry))) return linked;
  proto::Derivation wanted;
  if (linked == GrantId::none) {
    // It comes from outside the grant. A caller with no grant, such as a job, must see that too.
    *wanted.mutable_anchor() = anchor_at(entry.object(), entry.generation());
  } else {
    wanted.set_inner(std::to_underlying(linked));
    wanted.set_stored_under(std::to_underlying(own));
  }
  const GrantId stored = WICK_TRY(names_.grants().derive(wanted));
  if (stored == GrantId::ended) return grant_has_ended();
  return stored;
}

Result<void> Planner::check_link_for_shows(GrantId linked, const stored::Entry& entry) {
  const Capability& directory = call_.capability;
  if (linked == directory.grant || call_.pass == names_.keys().server_pass()) return {};
  Grants& grants = names_.grants();
  // Whoever has the original could destroy it, or end it with their login, after a lead had reserved it.
  const bool is_from_outside = linked == GrantId::none || entry.grant() != 0;
  if (is_from_outside && !directory.allows(kDestroy) &&
      WICK_TRY(grants.has_anchor(directory.grant, proto::Anchor::SHOW)))
    return fail(Code::cross_grant, "only a lead can link something from outside into a show; copy it");
  // A job has the grant of all the members, which would outlast its own user's.
  if (entry.grant() != 0 && Viewer(names_, call_).kind() == Viewer::Kind::processor &&
      WICK_TRY(grants.has_anchor(linked, proto::Anchor::SHOW)) &&
      !WICK_TRY(grants.has_anchor(linked, proto::Anchor::MEMBER)))
    return fail(Code::cross_grant, "a job cannot make a link that leads into a show");
  return {};
}

// Otherwise a lead could never reserve, or forget the history of, what an artist has once moved.
Result<Rights> Planner::rights_to_carry(const Capability& from) {
  const Capability& to = call_.capability;
  if (from.object == to.object || from.rights == kAllRights) return kAllRights;
  const bool stays_in_show = from.grant == to.grant && from.allows(to.rights) &&
                             WICK_TRY(names_.grants().has_anchor(from.grant, proto::Anchor::SHOW));
  return stays_in_show ? kAllRights : from.rights;
}

Result<Plan> Planner::finish() {
  for (stored::Step& step : plan_.steps) heed_guards(names_, call_.capability, step);
  const GrantId own = call_.capability.grant;
  const Viewer viewer(names_, call_);
  if (own == GrantId::none && viewer.kind() == Viewer::Kind::desk) return std::move(plan_);
  for (stored::Step& step : plan_.steps) {
    if (step.grant() == 0) step.set_grant(std::to_underlying(own));
    if (!step.has_shown_rights()) continue;
    stored::Entry present;
    if (step.put().set_attributes() && group_of(step.object()) == names_.id()) {
      present = WICK_TRY(names_.group().query([&](View& view) -> Result<stored::Entry> {
        return get_record<stored::Entry>(view, key::entry(step.object(), step.name())).value_or(present);
      }));
    }
    const stored::Entry& shown = present.version() != 0 ? present : step.put().entry();
    const std::optional<GrantId> grant = WICK_TRY(viewer.ask_for_grant(call_.capability, shown));
    if (!grant) continue;
    if (present.version() != 0) step.set_planned(present.version());
    step.set_shown_grant(std::to_underlying(*grant));
  }
  return std::move(plan_);
}

}  // namespace wick::directory
