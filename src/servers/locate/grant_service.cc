#include "servers/locate/grant_service.h"

#include "protocol/gates.h"
#include "protocol/safety_times.h"
#include "replica/skipped_numbers.h"
#include "servers/common/callers.h"
#include "servers/common/grants.schema.h"
#include "servers/common/silence.h"
#include "servers/locate/member_table.h"

namespace wick::locate {

GrantService::GrantService(const ServerContext& context, std::function<void()> tell_later)
    : GrantsService(context.keys.mint()),
      context_(context),
      group_(context.replicas.group(kLocateGroup)),
      tell_later_(std::move(tell_later)),
      asked_(context.loop().counter("grants_asked_total")),
      made_(context.loop().counter("grants_made_total")),
      endings_(context.loop().counter("grants_ended_total")) {
  group_.add_machine(MachineId::grants, table_, schema_of<proto::GrantCommand>);
  group_.add_service(*this);
}

Result<proto::GrantNumber> GrantService::derive(Call& /*call*/, const proto::Derivation& wanted) {
  ++asked_;
  const auto known = WICK_TRY(
      group_.query([&](View& view) -> Result<std::optional<GrantId>> { return find_grant(view, wanted); }));
  if (known) {
    proto::GrantNumber reply;
    reply.set_number(std::to_underlying(*known));
    return reply;
  }
  ++made_;
  proto::GrantCommand command;
  *command.mutable_derive() = wanted;
  return group_.change<proto::GrantNumber>(MachineId::grants, command);
}

Result<proto::GrantRecord> GrantService::describe(Call& /*call*/, const proto::GrantNumber& grant) {
  return group_.query(
      [&](View& view) -> Result<proto::GrantRecord> { return record_of(view, GrantId{grant.number()}); });
}

Result<void> GrantService::commit_end(const proto::Anchor& anchor) {
  proto::GrantCommand command;
  *command.mutable_end() = anchor;
  WICK_TRY(group_.commit(MachineId::grants, command.SerializeAsString(), {}));
  return {};
}

Result<proto::Nothing> GrantService::end(Call& /*call*/, const proto::Anchor& anchor) {
  WICK_TRY(commit_end(anchor));
  Result<void> told = tell([&](View& view, uint32_t& last) {
    Marks marks = marks_of_anchored(view, anchor, last);
    if (marks) endings_ += std::ssize(*marks);
    return marks;
  });
  // A grant whose record was lost may have had this anchor.
  if (told && WICK_TRY(skipped_numbers(group_)) != told_of_skipped_) told = tell_of_all_ended();
  if (!told) tell_later_();
  WICK_TRY(busy_if_silent(std::move(told)));
  return proto::Nothing();
}

Result<proto::FoundMember> GrantService::find_member(Call& /*call*/, const proto::MemberQuery& query) {
  return group_.query([&](View& view) { return locate::find_member(view, query); });
}

Result<proto::ShowMembers> GrantService::list_members(Call& /*call*/, const proto::MemberQuery& query) {
  return group_.query(
      [&](View& view) -> Result<proto::ShowMembers> { return members_of(view, query.show()); });
}

Result<proto::Nothing> GrantService::change_member(Call& /*call*/, const proto::MemberChange& change) {
  if (!is_open(Gate::shows, group_.version())) return fail(Code::busy);
  proto::GrantCommand command;
  *command.mutable_change_member() = change;
  WICK_TRY(group_.commit(MachineId::grants, command.SerializeAsString(), {}));
  return proto::Nothing();
}

Result<void> GrantService::end_logins_of(uint64_t account) {
  proto::Anchor anchor;
  anchor.set_account(account);
  return commit_end(anchor);
}

Result<void> GrantService::tell_of_all_ended() {
  const uint64_t skipped = WICK_TRY(skipped_numbers(group_));
  WICK_TRY(tell(marks_of_ended));
  told_of_skipped_ = skipped;
  return {};
}

Result<void> GrantService::tell(const std::function<Marks(View&, uint32_t& last)>& next_page) {
  bool has_told = false;
  for (uint32_t last = 0;; context_.loop().yield()) {
    const Marks page =
        WICK_TRY(group_.query([&](View& view) -> Result<Marks> { return next_page(view, last); }));
    if (!page) break;
    if (page->empty()) continue;
    WICK_TRY(shut_out(context_, *page));
    has_told = true;
  }
  // The notices name no directory, so answers that a cache has handed on are left to run out.
  if (has_told) context_.loop().sleep_for(kCacheLease);
  return {};
}

}  // namespace wick::locate
