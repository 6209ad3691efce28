#include "servers/locate/grant_service.h"

#include "protocol/gates.h"
#include "protocol/safety_times.h"
#include "replica/skipped_numbers.h"
#include "servers/common/callers.h"
#include "servers/common/grants.schema.h"
#include "servers/common/silence.h"
#include "servers/locate/grant_lists.h"
#include "servers/locate/member_table.h"

namespace wick::locate {
namespace {

constexpr Duration kLongestWaitToTell = 2s;
constexpr size_t kMarksAtOnce = 512;

}  // namespace

// Gathers marks, so that several short lists cost the groups one command and one lease between them.
class GrantService::Teller {
 public:
  explicit Teller(GrantService& service) : service_(service) {}

  Result<void> add_list(const std::string& list) {
    if (list == kUnlistedLogins) return add_ended_below(first_listed_login);
    for (std::string last;;) {
      const Marks page = WICK_TRY(
          service_.group_.query([&](View& view) -> Result<Marks> { return marks_in(view, list, last); }));
      if (page.empty()) return {};
      service_.endings_ += std::ssize(page);
      WICK_TRY(add(page));
    }
  }

  Result<void> add_ended_below(uint32_t (&end)(View&)) {
    for (uint32_t last = 0;;) {
      const auto page = WICK_TRY(service_.group_.query(
          [&](View& view) -> Result<std::optional<Marks>> { return marks_of_ended(view, last, end(view)); }));
      if (!page) return {};
      WICK_TRY(add(*page));
    }
  }

  // Others may take the turn during the wait, or each ending would wait for the leases of all before it.
  Result<void> finish(Semaphore::Held turn = {}) {
    WICK_TRY(send());
    turn = {};
    // The notices name no directory, so answers that a cache has handed on are left to run out.
    if (has_told_) service_.context_.loop().sleep_for(kCacheLease);
    return {};
  }

 private:
  using Marks = std::vector<uint64_t>;

  Result<void> add(const Marks& page) {
    service_.context_.loop().yield();
    unsent_.insert(unsent_.end(), page.begin(), page.end());
    return unsent_.size() < kMarksAtOnce ? Result<void>() : send();
  }

  Result<void> send() {
    if (unsent_.empty()) return {};
    has_told_ = true;
    return shut_out(service_.context_, std::exchange(unsent_, {}));
  }

  GrantService& service_;
  Marks unsent_;
  bool has_told_ = false;
};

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
  // The asker's group has the version, so this one is about to follow.
  if (wanted.is_share() && !is_open(Gate::queued_endings, group_.version())) return fail(Code::busy);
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

Result<void> GrantService::commit_told(proto::ToldLists told) {
  proto::GrantCommand command;
  *command.mutable_told() = std::move(told);
  WICK_TRY(group_.commit(MachineId::grants, command.SerializeAsString(), {}));
  return {};
}

Result<void> GrantService::end_and_tell(const proto::Anchor& anchor) {
  const bool queues = is_open(Gate::queued_endings, group_.version());
  WICK_TRY(commit_end(anchor));
  if (queues) {
    const bool is_told = WICK_TRY(group_.query([&](View& view) -> Result<bool> {
      return !is_queued(view, list_of(anchor)) && !history_to_tell(view, context_.replicas.era());
    }));
    return is_told ? Result<void>() : finish_endings();
  }
  // A grant whose record was lost may have had this anchor.
  if (WICK_TRY(skipped_numbers(group_)) != 0) return tell_of_all_ended();
  Teller teller(*this);
  WICK_TRY(teller.add_list(list_of(anchor)));
  return teller.finish();
}

Result<proto::Nothing> GrantService::end(Call& /*call*/, const proto::Anchor& anchor) {
  Result<void> told = fail(Code::busy);
  const Finally unless_told([&] {
    if (!told) tell_later_();
  });
  told = end_and_tell(anchor);
  WICK_TRY(busy_if_silent(told));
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
  Teller teller(*this);
  WICK_TRY(teller.add_ended_below(next_number));
  return teller.finish();
}

Result<void> GrantService::finish_endings() { return finish_endings(WICK_TRY(group_.latest_index())); }

Result<void> GrantService::finish_endings(uint64_t through) {
  if (!is_open(Gate::queued_endings, group_.version())) return tell_of_all_ended();
  for (;;) {
    Semaphore::Held turn = telling_.acquire(1, context_.loop().now() + kLongestWaitToTell);
    if (!turn) return fail(Code::busy, "the groups are still being told of the shares that have ended");
    const auto history = WICK_TRY(group_.query([&](View& view) -> Result<std::optional<proto::GrantHistory>> {
      return history_to_tell(view, context_.replicas.era());
    }));
    if (history) {
      WICK_TRY(tell_of_all_ended());
      proto::ToldLists told;
      *told.mutable_all_of() = *history;
      WICK_TRY(commit_told(std::move(told)));
    }
    proto::ToldLists queued = WICK_TRY(
        group_.query([&](View& view) -> Result<proto::ToldLists> { return queued_lists(view, through); }));
    if (queued.lists().empty()) return {};
    Teller teller(*this);
    for (const std::string& list : queued.lists()) WICK_TRY(teller.add_list(list));
    WICK_TRY(teller.finish(std::move(turn)));
    WICK_TRY(commit_told(std::move(queued)));
  }
}

}  // namespace wick::locate
