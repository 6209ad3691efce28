#include "servers/locate/root_keeper.h"

#include "client/connect/admin.h"
#include "client/names/custody.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr Duration kPatience = 2s;
constexpr size_t kRootsAtOnce = 16;
constexpr std::array kAbsences{Code::not_found, Code::not_directory, Code::bad_capability, Code::denied};

Result<void> commit(const ServerContext& context, Command& command) {
  command.set_format(kFormat);
  WICK_TRY(context.replicas.group(kLocateGroup).commit(MachineId::locate, command.SerializeAsString(), {}));
  return {};
}

Result<Capability> present(const ServerContext& context, uint64_t directory) {
  return present_capability(context.session, context.keys.server_pass(), directory,
                            context.loop().now() + kPatience);
}

Result<void> adopt_root(const ServerContext& context, const proto::Account& account) {
  const Client client{context.session, {.root = WICK_TRY(present(context, kRootDirectory))}, kPatience};
  const Result<Entry> found = Names(client).lookup(usual_root(client, account.name()));
  if (!found && !std::ranges::count(kAbsences, found.error().code)) return fail(found.error());
  Command command;
  command.mutable_adopt_root()->set_number(account.number());
  *command.mutable_adopt_root()->mutable_root() = found ? root_at(*found) : proto::Root();
  return commit(context, command);
}

Result<bool> is_still_abandoned(const ServerContext& context, uint64_t root) {
  return context.replicas.group(kLocateGroup).query([&](View& view) -> Result<bool> {
    return is_abandoned(view, root);
  });
}

Result<void> revoke(const ServerContext& context, uint64_t root) {
  const Result<Capability> capability = present(context, root);
  if (!capability)
    return capability.error().code == Code::not_found ? Result<void>() : fail(capability.error());
  // If a later leader has finished this meanwhile, the capability may already be a new user's.
  if (!WICK_TRY(is_still_abandoned(context, root))) return {};
  return revoke_at_home(context.session, context.keys.server_pass(), *capability,
                        context.loop().now() + kPatience);
}

}  // namespace

Result<void> adopt_roots(const ServerContext& context) {
  for (std::string after;; context.loop().yield()) {
    const auto page =
        WICK_TRY(context.replicas.group(kLocateGroup).query([&](View& view) -> Result<proto::AccountList> {
          return accounts_after(view, after);
        }));
    if (page.accounts().empty()) return {};
    for (const proto::Account& account : page.accounts()) {
      // An administrator's root is the top, so whatever /users has at that name is not theirs to lose.
      if (!account.has_root() && is_user(account) && !is_administrator(account))
        WICK_TRY(adopt_root(context, account));
      after = account.name();
    }
  }
}

Result<void> RootRevoker::revoke_in_turn(uint64_t root) {
  turn_ended_.wait_for([&] { return !in_hand_.contains(root); });
  in_hand_.insert(root);
  const Finally end_turn([&] {
    in_hand_.erase(root);
    turn_ended_.notify_all();
  });
  if (!WICK_TRY(is_still_abandoned(context_, root))) return {};
  if (const Result<void> revoked = revoke(context_, root); !revoked)
    return revoked.error().code == Code::bad_capability ? fail(Code::busy) : revoked;
  Command command;
  command.set_root_revoked(root);
  return commit(context_, command);
}

Result<void> RootRevoker::revoke_abandoned() {
  using Roots = std::vector<uint64_t>;
  for (;;) {
    const Roots roots = WICK_TRY(context_.replicas.group(kLocateGroup).query([](View& view) -> Result<Roots> {
      return abandoned_roots(view, kRootsAtOnce);
    }));
    WICK_TRY(parallel_for(context_.loop(), roots.size(), kRootsAtOnce,
                          [&](size_t index) { return revoke_in_turn(roots[index]); }));
    if (roots.size() < kRootsAtOnce) return {};
  }
}

}  // namespace wick::locate
