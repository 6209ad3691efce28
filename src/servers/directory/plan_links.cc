// Plans that give a file more names.
#include <map>

#include "protocol/crossing.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/guards.h"

namespace wick::directory {
namespace {

using stored::Step;

std::unexpected<Error> not_in_a_batch() {
  return fail(Code::invalid, "a hard link cannot be restored in a batch that changes another of its names");
}

}  // namespace

Result<Plan> Planner::hard_link(const proto::RenameRequest& request) {
  WICK_TRY(check_name(request.from_name()));
  WICK_TRY(check_name(request.name()));
  WICK_TRY(names_.group().require_room());
  WICK_TRY(names_.limits().require_room(call_, call_.object()));
  placement_.count_edits(1);
  const Capability from = WICK_TRY(Capability::from_wire(request.from_directory()));
  if (from.object == call_.object() && request.from_name() == request.name())
    return fail(Code::exists, quoted_name(request.name()) + " exists already");
  const proto::Inspection found =
      WICK_TRY(names_.inspect(from, kRead | kWrite, request.from_name(), claimant_));
  const stored::Entry& source = found.entry();
  if (!found.has_entry() || source.serial() != request.from_serial())
    return no_such_name(request.from_name());
  if (kind_of(source) == EntryKind::directory) return fail(Code::denied, "a directory has no hard links");
  WICK_TRY(check_crossing(from, call_.capability, 0));

  Step first = renewal_of(from.object, request.from_name(), source);
  first.set_generation(found.generation());
  first.set_shown_rights(from.rights);
  heed_guards(names_, from, first);

  proto::NameEdit edit;
  edit.set_name(request.name());
  edit.set_if_version(request.if_version());
  Step::Put& second = add_put_of_stored(edit, kind_of(source));
  *second.mutable_entry() = source;
  second.mutable_entry()->clear_interim();
  second.mutable_entry()->clear_handover();
  second.mutable_entry()->clear_guard();
  restrict_entry(*second.mutable_entry(), WICK_TRY(rights_to_carry(from)));
  if (kind_of(source) == EntryKind::file) claim_file();
  WICK_TRY(claim_remote_files());

  if (source.links() > 1 && !source.has_link()) {
    // An earlier release made its other names, and nothing leads to them.
    second.set_links(source.links() + 1);
    first.mutable_put()->set_links(second.links());
  } else {
    Step joining;
    const stored::Link own = source.has_link() ? source.link() : new_link(names_, {});
    plan_joining(first, own, joining);
    plan_joining(plan_.steps.back(), new_link(names_, own), joining);
    plan_.steps.push_back(std::move(joining));
  }
  plan_.steps.push_back(std::move(first));
  return finish();
}

// A job that links a file before it has been committed sends both names as saves, in one batch.
void Planner::link_saves(const proto::ChangeRequest& request) {
  std::map<uint64_t, size_t> first_steps;  // By serial.
  auto save = saves_.begin();
  for (const proto::NameEdit& edit : request.edits()) {
    if (!edit.has_save()) continue;
    const size_t step = save++->first;
    if (edit.links() != kSeveralNames || edit.has_claim() || edit.unfinished()) continue;
    const auto first = first_steps.extract(edit.serial());
    if (!first) {
      first_steps.emplace(edit.serial(), step);
      continue;
    }
    Step joining;
    const stored::Link link = new_link(names_, {});
    plan_joining(plan_.steps[first.mapped()], link, joining);
    plan_joining(plan_.steps[step], new_link(names_, link), joining);
    plan_.steps.push_back(std::move(joining));
  }
}

// The restored name is linked to any name that the file has now. If there is none, it founds the set again
// for the next to join, though with a new serial: an edit of the last name may have kept the old one.
Result<void> Planner::rejoin(size_t restored, const stored::Link& old) {
  const auto read_members = [&]() -> Result<stored::Links> {
    proto::InspectRequest request;
    request.set_object(link_sets_object(group_of_link_set(old.set())));
    request.set_link_set(old.set());
    return WICK_TRY(names_.inspect(request)).members();
  };
  if (std::ranges::any_of(plan_.steps, [&](const Step& step) {
        return step.has_join() && step.join().links(0).set() == old.set();
      }))
    return not_in_a_batch();
  const stored::Links members = WICK_TRY(read_members());
  Step joining;
  for (const stored::Link& member : members.links()) {
    const proto::Inspection found = WICK_TRY(names_.inspect(member.directory(), member.name(), claimant_));
    const stored::Entry& source = found.entry();
    if (!source.has_link() || source.link().member() != member.member() || found.directory().sealed())
      continue;
    Step& step = plan_.steps[restored];
    Step::Put& put = *step.mutable_put();
    put.clear_rewrite();
    put.mutable_entry()->set_serial(source.serial());
    put.set_mode(source.mode());
    put.set_modified(source.has_modified() ? source.modified() : source.changed());
    const auto changes_source = [&](const Step& each) {
      return each.object() == member.directory() && each.name() == member.name();
    };
    if (changes_source(step)) {
      step.set_planned(source.version());
      put.set_links(source.links());
      *put.mutable_link() = source.link();
      return {};
    }
    if (std::ranges::any_of(plan_.steps, changes_source)) return not_in_a_batch();
    plan_joining(step, new_link(names_, old), joining);
    plan_.steps.push_back(std::move(joining));
    plan_.steps.push_back(renewal_of(member.directory(), member.name(), source));
    plan_.steps.back().mutable_put()->set_links(kSeveralNames);
    plan_.surprises_caller = true;
    return {};
  }
  if (!members.links().empty()) {
    if (WICK_TRY(read_members()).SerializeAsString() != members.SerializeAsString()) return held_up();
    return {};
  }
  plan_joining(plan_.steps[restored], new_link(names_, old), joining);
  plan_.steps[restored].mutable_put()->set_links(1);
  joining.mutable_join()->set_founds(true);
  plan_.steps.push_back(std::move(joining));
  return {};
}

}  // namespace wick::directory
