#include "servers/directory/custody_service.h"

#include "replica/skipped_numbers.h"
#include "servers/common/pass_check.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/reading.h"
#include "servers/directory/sharing.h"

namespace wick::directory {
namespace {

// The entry keeps its rights and attributes, and leaves nothing in the history.
Plan giving_generation(uint64_t directory, const std::string& name, const stored::Entry& entry,
                       uint64_t generation) {
  Plan plan;
  stored::Step& step = plan.add(directory);
  step.set_name(name);
  step.set_planned(entry.version());
  step.mutable_put()->set_amends(true);
  *step.mutable_put()->mutable_entry() = entry;
  step.mutable_put()->mutable_entry()->set_generation(generation);
  return plan;
}

// A link to a directory stays a share of it.
Result<GrantId> grant_of_own(NameGroup& names, const stored::Entry& entry, uint64_t generation) {
  if (kind_of(entry) != EntryKind::directory) return GrantId::none;
  return grant_for_share(names, GrantId::none, anchor_at(entry.object(), generation));
}

proto::Granted granted(const Capability& capability) {
  proto::Granted reply;
  reply.set_capability(capability.wire());
  return reply;
}

}  // namespace

Result<void> CustodyService::verify(Call& call) {
  if (names_.keys().require_server(call.capability)) return {};
  return check_pass(names_.context(), call.capability, ObjectKind::admin_pass, kAllRights);
}

Result<proto::Inspection> CustodyService::inspect_own(uint64_t object) {
  const ObjectKind kind = wick::kind_of(object);
  if (group_of(object) == names_.id() && (kind == ObjectKind::file || kind == ObjectKind::directory)) {
    proto::Inspection found = WICK_TRY(names_.inspect(object));
    if (found.exists()) return found;
  }
  return fail(Code::not_found, "the file or directory does not exist any more");
}

Result<proto::Granted> CustodyService::present(Call& /*call*/, const proto::ObjectNumber& request) {
  return granted(names_.keys().make(request.object(), WICK_TRY(inspect_own(request.object())).generation()));
}

Result<proto::Granted> CustodyService::revive(Call& call, const proto::DeadEntry& request) {
  WICK_TRY(check_name(request.name()));
  if (wick::kind_of(request.directory()) != ObjectKind::directory ||
      group_of(request.directory()) < kFirstNameGroup)
    return fail(Code::invalid, "that is not a directory");
  return names_.persist([&]() -> Result<proto::Granted> {
    const proto::Inspection found = WICK_TRY(names_.inspect(request.directory(), request.name()));
    if (!found.has_entry()) return no_such_name(request.name());
    stored::Entry entry = found.entry();
    if (entry.object() != request.object())
      return fail(Code::version_conflict, quoted_name(request.name()) + " has just been replaced: try again");
    const uint64_t generation = WICK_TRY(inspect_own(entry.object())).generation();
    const bool has_lost_grant = has_ended(names_.context(), GrantId{entry.grant()});
    if (has_lost_grant)
      entry.set_grant(std::to_underlying(WICK_TRY(grant_of_own(names_, entry, generation))));
    proto::Granted reply = granted(names_.keys().make(
        entry.object(), generation, shown_rights(found.directory(), entry), GrantId{entry.grant()}));
    if (generation == entry.generation() && !has_lost_grant) return reply;
    if (found.directory().sealed()) {
      return fail(Code::denied,
                  "a sealed directory never changes; recover the capability that `wick cap show` prints");
    }
    Plan plan = giving_generation(request.directory(), request.name(), entry, generation);
    plan.reply = reply.SerializeAsString();
    return coordinator_.carry_out<proto::Granted>(std::move(plan), call, {});
  });
}

Result<proto::Nothing> CustodyService::revoke_at_home(Call& call, const proto::HomeRevocation& request) {
  const Capability directory = WICK_TRY(Capability::from_wire(request.directory()));
  if (wick::kind_of(directory.object) != ObjectKind::directory || directory.object == kRootDirectory)
    return fail(Code::invalid, "that is not a directory with a home");
  return names_.persist([&]() -> Result<proto::Nothing> {
    const proto::Inspection found = WICK_TRY(inspect_own(directory.object));
    WICK_TRY(names_.verify(directory, found.generation()));
    proto::InspectRequest search;
    search.set_object(found.directory().parent());
    search.set_home_of(directory.object);
    const proto::Inspection home = WICK_TRY(names_.inspect(search));
    // A home that cannot change is left dead. One that is missing has been renamed during the search.
    const bool is_sealed = home.directory().sealed();
    if (!home.has_entry() && !is_sealed) return held_up();

    const uint64_t skipped = WICK_TRY(skipped_numbers(names_.group()));
    Plan plan = is_sealed ? Plan()
                          : giving_generation(search.object(), home.name(), home.entry(),
                                              next_generation(found.generation(), skipped));
    stored::Step& revoke = plan.add(directory.object);
    revoke.set_generation(found.generation());
    revoke.set_skipped(skipped);
    revoke.mutable_revoke();
    plan.reply.emplace();
    WICK_TRY(carry_out_revocation(names_, coordinator_, std::move(plan), call, {}));
    WICK_TRY(finish_revoking(names_, directory.object));
    return proto::Nothing();
  });
}

Result<proto::Nothing> CustodyService::renumber(Call& call, const proto::Renumbered& request) {
  WICK_TRY(check_name(request.name()));
  const GroupId counter = request.link_set() == 0 ? names_.id() : group_of_link_set(request.link_set());
  if (wick::kind_of(request.directory()) != ObjectKind::directory ||
      group_of(request.directory()) != names_.id() || counter < kFirstNameGroup ||
      counter >= names_.context().replicas.groups() || request.serial() == 0)
    return fail(Code::invalid, "that name cannot be renumbered here");
  return names_.persist([&]() -> Result<proto::Nothing> {
    stored::Entry entry = WICK_TRY(names_.inspect(request.directory(), request.name())).entry();
    if (entry.version() == 0 || entry.version() != request.version() ||
        (kind_of(entry) != EntryKind::file && kind_of(entry) != EntryKind::symlink))
      return fail(Code::version_conflict, quoted_name(request.name()) + " has changed meanwhile");
    entry.set_serial(request.serial());
    entry.clear_links();
    entry.clear_link();
    Plan plan = giving_generation(request.directory(), request.name(), entry, entry.generation());
    if (request.link_set() != 0) {
      stored::Link set;
      set.set_set(request.link_set());
      stored::Step joining;
      plan_joining(plan.steps.back(), new_link(names_, set), joining);
      plan.steps.push_back(std::move(joining));
    }
    plan.reply.emplace();
    return coordinator_.carry_out<proto::Nothing>(std::move(plan), call, {});
  });
}

}  // namespace wick::directory
