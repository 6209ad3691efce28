// Plans for what happens to a pending version in the commit that names it. The steps are those of the
// separate call, but the entry does not exist yet, so the machine fills it in.
#include <algorithm>

#include "servers/directory/link_sets.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"

namespace wick::directory {

Result<void> Planner::add_sequel(const proto::NameEdit& naming) {
  using Sequel = proto::NameEdit::Sequel;
  const Sequel& sequel = naming.sequel();
  if (group_of(call_.object()) != names_.id() || naming.unfinished() || naming.has_output() ||
      sequel.name() == naming.name() || !Sequel::Kind_IsValid(sequel.kind()))
    return fail(Code::invalid, "that change cannot share a commit with the naming");
  WICK_TRY(require_rights(call_.capability, kRead));
  const std::string& second_name = sequel.kind() == Sequel::REMOVAL ? naming.name() : sequel.name();
  WICK_TRY(check_name(second_name));
  // Its holder may be waiting for this version to be named, and so could not answer a recall.
  if (std::ranges::any_of(names_.claims().in_directory(call_.object(), second_name),
                          [&](const stored::Claim* claim) { return claim->claimant() != claimant_; }))
    return fail(Code::exists, "others are using the name");

  proto::NameEdit first;
  first.set_name(naming.name());
  if (sequel.kind() == Sequel::REMOVAL) {
    add_step(first).mutable_remove();
    return {};
  }
  WICK_TRY(names_.group().require_room());
  proto::NameEdit second;
  second.set_name(second_name);
  if (sequel.kind() != Sequel::RENAME) second.set_if_version(0);
  stored::Step::Put& put = add_put(second, EntryKind::file);
  put.set_follows(true);
  if (sequel.kind() != Sequel::HARD_LINK) {
    stored::Step::Remove& leaving = *add_step(first).mutable_remove();
    leaving.set_moves(true);
    leaving.set_moved_to(second_name);
    return {};
  }
  put.set_add_reference(true);
  put.mutable_entry()->set_reference(names_.loop().random_below(UINT64_MAX) + 1);
  stored::Step joining;
  const stored::Link link = new_link(names_, {});
  plan_joining(plan_.steps.back(), link, joining);
  add_put(first, EntryKind::file).set_set_attributes(true);
  plan_joining(plan_.steps.back(), new_link(names_, link), joining);
  plan_.steps.push_back(std::move(joining));
  return {};
}

}  // namespace wick::directory
