#include "servers/common/callers.h"

#include <algorithm>
#include <deque>
#include <map>

#include "client/leases/permits.h"
#include "protocol/gates.h"
#include "replica/leases/lease_table.h"
#include "servers/common/growth.h"
#include "servers/common/pass_check.h"
#include "servers/common/removals.schema.h"
#include "servers/common/removals.wick.h"

namespace wick {
namespace {

constexpr Duration kPatience = 2s;
constexpr std::string_view kRemovedKeys = "!";

std::string key_of(uint64_t account) { return std::string(kRemovedKeys) + big_endian(account); }

bool is_pass(const Capability& capability) {
  const ObjectKind kind = kind_of(capability.object);
  return group_of(capability.object) == kLocateGroup && kind >= ObjectKind::file_pass &&
         kind <= ObjectKind::server_pass;
}

class GroupRemovals final : public proto::RemovalsService, public StateMachine {
 public:
  GroupRemovals(const ServerContext& context, Group& group)
      : RemovalsService(context.keys.mint()),
        context_(context),
        group_(group),
        removed_(context.session.permits().removed),
        change_ended_(context.loop()) {
    group.add_machine(MachineId::removals, *this, schema_of<proto::Accounts>);
    group.add_service(*this);
    group.set_gate(std::bind_front(&GroupRemovals::serve, this));
  }

 private:
  // A removal or a renewal waits for the changes that were admitted before it. Any other call's answer is
  // withheld if its login or its grant has ended meanwhile.
  Result<Message> serve(Call& call, const Server::Proceed& proceed) {
    const uint64_t account = WICK_TRY(admit_caller(context_, call));
    const Capability pass = call.pass.value_or(call.capability);
    if (!call.id) {
      // Such a pass was judged under the locate group's lease, which no warrant of this group covers.
      if (call.reuse == Request::Reuse::wanted && !is_valid_by_its_hash(context_, *call.pass))
        call.reuse = Request::Reuse::no;
      Result<Message> reply = proceed(call);
      WICK_TRY(require_not_removed(context_, account));
      if (removed_.has_ended(call.capability.grant)) return grant_has_ended();
      if (removed_.doubts(sequence_of(pass.object)) && is_refused(context_, pass))
        return fail(Code::bad_capability, "the login is not valid: it has been replaced");
      return reply;
    }
    const auto change = changing_.emplace_hint(changing_.end(), ++changes_, pass);
    const Finally ended([&] {
      changing_.erase(change);
      change_ended_.notify_all();
    });
    return proceed(call);
  }

  Result<void> verify(Call& call) override { return context_.keys.require_server(call.capability); }

  Result<proto::Nothing> shut_out(Call& /*call*/, const proto::Accounts& accounts) override {
    const auto news = WICK_TRY(group_.query([&](View& view) -> Result<proto::Accounts> {
      proto::Accounts unstored;
      for (const uint64_t account : accounts.numbers()) {
        if (!view.get(key_of(account))) unstored.add_numbers(account);
      }
      return unstored;
    }));
    if (!news.numbers().empty()) WICK_TRY(group_.commit(MachineId::removals, news.SerializeAsString(), {}));
    WICK_TRY(await_changes_of_ended_logins());
    // An earlier call may have committed them, and still be waiting for the caches.
    if (!group_.leases().settle_all(WICK_TRY(group_.latest_index())))
      return fail(Code::not_here, "the group has changed its leader");
    return proto::Nothing();
  }

  Result<void> await_changes_of_ended_logins() {
    const Instant deadline = context_.loop().now() + kPatience;
    for (const auto& change : std::map(changing_)) {
      if (admit_pass(context_, change.second)) continue;
      if (!change_ended_.wait_for([&] { return !changing_.contains(change.first); }, deadline))
        return fail(Code::busy, "a change by the account is still in progress");
    }
    return {};
  }

  Result<std::string> apply(Transaction& transaction, std::string_view command) override {
    const auto accounts = parse_record<proto::Accounts>(command);
    for (const uint64_t account : accounts.numbers()) {
      transaction.put(key_of(account), {});
      // The servers that hold files' bytes learn of it from this, and the account's own leases are waited
      // out.
      transaction.invalidate({object_number(group_.id(), ObjectKind::removed_account, account)});
      removed_.add(account);
    }
    return std::string();
  }

  void reload(View& view) override {
    view.scan(kRemovedKeys, prefix_end(kRemovedKeys), [&](std::string_view key, std::string_view /*value*/) {
      removed_.add(get_big_endian<uint64_t>(&key[kRemovedKeys.size()]));
      return true;
    });
  }

  const ServerContext& context_;
  Group& group_;
  RemovedAccounts& removed_;
  uint64_t changes_ = 0;
  std::map<uint64_t, Capability> changing_;  // The pass of each change in progress.
  Signal change_ended_;
};

struct RemovalsServer final : Hosted {
  std::deque<GroupRemovals> groups;
};

}  // namespace

Result<void> require_not_removed(const ServerContext& context, uint64_t account) {
  if (!context.session.permits().removed.contains(account)) return {};
  return fail(Code::bad_capability, "the login is not valid: its account has been removed");
}

bool is_valid_by_its_hash(const ServerContext& context, const Capability& pass) {
  return context.keys.make(pass.object, 0, pass.rights, GrantId::none) == pass &&
         !context.session.permits().removed.doubts(sequence_of(pass.object));
}

Result<uint64_t> admit_pass(const ServerContext& context, const Capability& pass) {
  if (pass == context.keys.server_pass()) return 0;
  // A pass without `w` is refused, since that is what clients show to ports that may be a stranger's.
  if (!is_pass(pass) || !pass.allows(kWrite))
    return fail(Code::bad_capability, "the call shows no login of this cluster");
  if (!is_valid_by_its_hash(context, pass)) {
    WICK_TRY(check_pass(context, pass, kind_of(pass.object), 0));
  }
  WICK_TRY(require_not_removed(context, sequence_of(pass.object)));
  return sequence_of(pass.object);
}

Result<uint64_t> admit_caller(const ServerContext& context, const Call& call) {
  return admit_pass(context, call.pass ? *call.pass : call.capability);
}

bool is_refused(const ServerContext& context, const Capability& pass) {
  const Result<uint64_t> admitted = admit_pass(context, pass);
  return !admitted && admitted.error().code == Code::bad_capability;
}

bool has_ended(const ServerContext& context, GrantId grant) {
  return context.session.permits().removed.has_ended(grant);
}

bool has_ended(View& view, GrantId grant) {
  if (grant == GrantId::none) return false;
  const auto has_mark = [&](int order) { return view.get(key_of(grant_mark(grant, order))).has_value(); };
  return grant == GrantId::ended || has_mark(0) || std::ranges::any_of(kGrantBlockOrders, has_mark);
}

bool has_ended(Transaction& transaction, GrantId grant) {
  if (is_open(Gate::queued_endings, transaction.version()))
    return has_ended(static_cast<View&>(transaction), grant);
  return grant == GrantId::ended || (grant != GrantId::none && transaction.get(key_of(grant_mark(grant))));
}

Result<void> verify_capability(const ServerContext& context, const Capability& capability,
                               uint64_t generation) {
  WICK_TRY(context.keys.mint().verify(capability, generation, capability.grant));
  if (has_ended(context, capability.grant)) return grant_has_ended();
  return {};
}

std::unique_ptr<Hosted> host_removals(ServerContext& context) {
  // Nearly every file is of generation 0.
  context.session.permits().without_grant = [mint = context.keys.mint()](const Capability& shown) {
    return mint.verify(shown, 0, shown.grant) ? mint.make(shown.port, shown.object, 0, shown.rights) : shown;
  };
  auto server = std::make_unique<RemovalsServer>();
  for (GroupId group = kRunGroup; group < kMostGroups; ++group)
    server->groups.emplace_back(context, context.replicas.group(group));
  return server;
}

Result<void> shut_out(const ServerContext& context, std::span<const uint64_t> accounts) {
  proto::Accounts request;
  request.mutable_numbers()->Add(accounts.begin(), accounts.end());
  const auto tell = [&](GroupId group) -> Result<void> {
    const Via via = context.to_group(group, context.loop().now() + kPatience);
    WICK_TRY(proto::RemovalsStub(context.kernel()).shut_out(context.keys.server_pass(), request, via));
    return {};
  };
  return parallel_for(context.loop(), 2, 2, [&](size_t half) {
    return half == 0 ? tell(kRunGroup) : for_each_name_group(context, tell);
  });
}

}  // namespace wick
