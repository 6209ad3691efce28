#include "servers/directory/shows/show_service.h"

#include "protocol/frozen.h"
#include "protocol/gates.h"
#include "protocol/request_limits.h"
#include "servers/common/pass_check.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/members.h"

namespace wick::directory {
namespace {

using proto::GuardChange;

constexpr RequestLimits kRequestLimits{.bytes = 64 << 10, .fields = 4096};

// The name goes on standing for the same thing. A home's directory gets a step too, with no action yet.
Plan amending(const Call& call, const std::string& name, const stored::Entry& entry) {
  Plan plan;
  plan.reply.emplace();
  stored::Step& step = plan.add(call.object());
  step.set_generation(call.generation);
  step.set_grant(std::to_underlying(call.capability.grant));
  step.set_name(name);
  step.set_planned(entry.version());
  step.mutable_put()->set_amends(true);
  *step.mutable_put()->mutable_entry() = entry;
  if (entry.home()) plan.add(entry.object()).set_generation(entry.generation());
  return plan;
}

// `child` is the directory of a home.
Result<proto::Guard> next_guard(GuardChange::Action action, const proto::Inspection& found,
                                const stored::Directory& child) {
  const proto::Guard present = found.entry().guard();
  const proto::Guard above = found.directory().guard();
  const bool is_home = found.entry().home();
  if (action == GuardChange::UNPIN)
    return present == proto::PINNED && child.guarded_names() == 0 ? proto::UNGUARDED : present;
  if (action == GuardChange::RELEASE) {
    if (above == proto::RESERVED) return fail(Code::denied, "the folder above it is reserved; release that");
    if (present != proto::RESERVED) return present;
    return is_home ? proto::PINNED : proto::UNGUARDED;
  }
  if (above == proto::UNGUARDED || !child.show().empty() || (action == GuardChange::PIN && !is_home))
    return fail(Code::invalid,
                "only what is inside a show can be reserved, by its own path under /shows/SHOW");
  return action == GuardChange::RESERVE ? proto::RESERVED : std::max(present, proto::PINNED);
}

}  // namespace

ShowService::ShowService(NameGroup& names, Coordinator& coordinator)
    : DirectoryShowsService(names.keys().mint()), names_(names), coordinator_(coordinator) {}

Result<void> ShowService::verify(Call& call) {
  WICK_TRY(check_request_size(call.message.body, kRequestLimits));
  call.generation = WICK_TRY(names_.read([&](View& view) {
                      return open_directory(view, names_, call.capability);
                    })).generation();
  if (is_frozen(call.object())) return fail(Code::denied, "a snapshot never changes, and has no members");
  if (is_open(Gate::shows, names_.group().version())) return {};
  return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
}

Result<proto::Nothing> ShowService::found(Call& call, const proto::ShowFounding& request) {
  WICK_TRY(check_name(request.name()));
  const Capability pass = WICK_TRY(Capability::from_wire(request.admin_pass()));
  WICK_TRY(check_pass(names_.context(), pass, ObjectKind::admin_pass, kWrite));
  return names_.persist([&]() -> Result<proto::Nothing> {
    stored::Entry entry = WICK_TRY(names_.inspect(call.object(), request.name())).entry();
    if (entry.version() == 0) return no_such_name(request.name());
    if (!entry.home() || rights_of(entry) != kAllRights || entry.sealed())
      return fail(Code::exists, quoted_name(request.name()) + " exists, and is not an ordinary folder");
    if (entry.is_show() && WICK_TRY(names_.inspect(entry.object())).directory().show() == request.name())
      return proto::Nothing();
    entry.set_is_show(true);
    Plan plan = amending(call, request.name(), entry);
    plan.steps.back().set_make_show(request.name());
    return coordinator_.carry_out<proto::Nothing>(std::move(plan), call, request.origin());
  });
}

Result<proto::Nothing> ShowService::set_guard(Call& call, const GuardChange& request) {
  WICK_TRY(check_name(request.name()));
  if (!GuardChange::Action_IsValid(request.action())) return fail(Code::invalid, "there is no such guard");
  return names_.persist([&]() -> Result<proto::Nothing> {
    const proto::Inspection found = WICK_TRY(names_.inspect(call.object(), request.name()));
    if (!found.has_entry()) return no_such_name(request.name());
    stored::Entry entry = found.entry();
    const stored::Directory child =
        entry.home() ? WICK_TRY(names_.inspect(entry.object())).directory() : stored::Directory();
    const proto::Guard guard = WICK_TRY(next_guard(request.action(), found, child));
    // A move by an artist, before the folder was a show, has left the home with their rights alone.
    const bool widens = entry.home() && guard != proto::UNGUARDED && rights_of(entry) == (kRead | kWrite);
    if (guard == entry.guard() && !widens) return proto::Nothing();
    if (widens) entry.set_dropped_rights(entry.dropped_rights() & ~kDestroy);
    entry.set_guard(guard);
    Plan plan = amending(call, request.name(), entry);
    if (entry.home()) plan.steps.back().set_set_guard(guard);
    return coordinator_.carry_out<proto::Nothing>(std::move(plan), call, request.origin());
  });
}

Result<proto::ShowInfo> ShowService::describe(Call& call, const proto::Nothing& /*request*/) {
  proto::ShowInfo info;
  info.set_name(WICK_TRY(names_.inspect(call.object())).directory().show());
  if (info.name().empty()) return fail(Code::not_found, "that folder is no show; see `wick show create`");
  return info;
}

Result<proto::ShowMembers> ShowService::list_members(Call& call, const proto::Nothing& /*request*/) {
  return Members(names_, coordinator_, call, WICK_TRY(describe(call, {})).name()).list();
}

Result<proto::Nothing> ShowService::add_member(Call& call, const proto::ShowMember& member) {
  WICK_TRY(Members(names_, coordinator_, call, WICK_TRY(describe(call, {})).name()).admit(member));
  ++names_.loop().counter("show_members_admitted_total");
  return proto::Nothing();
}

Result<proto::Nothing> ShowService::remove_member(Call& call, const proto::ShowMember& member) {
  WICK_TRY(Members(names_, coordinator_, call, WICK_TRY(describe(call, {})).name()).dismiss(member.user()));
  return proto::Nothing();
}

}  // namespace wick::directory
