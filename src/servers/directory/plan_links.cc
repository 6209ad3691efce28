// Plans that give a file more names.
#include <map>

#include "servers/directory/link_sets.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"

namespace wick::directory {

using stored::Step;

Result<Plan> Planner::hard_link(const proto::RenameRequest& request) {
  WICK_TRY(check_name(request.from_name()));
  WICK_TRY(check_name(request.name()));
  WICK_TRY(names_.group().require_room());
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

  // The first name gets a new version too, so that no save or change of mode can miss the second.
  Step first;
  first.set_object(from.object);
  first.set_generation(found.generation());
  first.set_name(request.from_name());
  first.set_planned(source.version());
  first.mutable_put()->set_set_attributes(true);

  proto::NameEdit edit;
  edit.set_name(request.name());
  edit.set_if_version(request.if_version());
  Step::Put& second = add_put_of_stored(edit, kind_of(source));
  *second.mutable_entry() = source;
  second.mutable_entry()->clear_interim();
  if (from.object != call_.object()) restrict_entry(*second.mutable_entry(), from.rights);
  if (kind_of(source) == EntryKind::file) claim_file();
  WICK_TRY(claim_remote_files());

  if (source.links() > 1 && !source.has_link()) {
    // An earlier release made its other names, and nothing leads to them.
    second.set_links(source.links() + 1);
    first.mutable_put()->set_links(second.links());
  } else {
    Step joining;
    const stored::Link own = source.has_link() ? source.link() : new_link(names_, {});
    plan_joining(*first.mutable_put(), own, joining);
    plan_joining(second, new_link(names_, own), joining);
    plan_.steps.push_back(std::move(joining));
  }
  plan_.steps.push_back(std::move(first));
  return std::move(plan_);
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
    plan_joining(*plan_.steps[first.mapped()].mutable_put(), link, joining);
    plan_joining(*plan_.steps[step].mutable_put(), new_link(names_, link), joining);
    plan_.steps.push_back(std::move(joining));
  }
}

}  // namespace wick::directory
