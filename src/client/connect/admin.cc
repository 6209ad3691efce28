#include "client/connect/admin.h"

#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "protocol/outage.h"
#include "protocol/run.wick.h"

namespace wick {
namespace {

constexpr Duration kGrowthPollPeriod = 100ms;

proto::AccountRequest account_named(std::string_view name) {
  proto::AccountRequest request;
  request.set_name(std::string(name));
  return request;
}

Result<std::vector<Capability>> passes_of(const proto::Account& account, int count) {
  if (account.passes_size() != count) return fail(Code::corrupt, "the reply is malformed");
  std::vector<Capability> passes;
  for (const std::string& pass : account.passes()) passes.push_back(WICK_TRY(Capability::from_wire(pass)));
  return passes;
}

}  // namespace

Result<Capability> admin_pass_of(const Client& client) {
  if (!client.login.admin_pass) return fail(Code::denied, "this needs an administrator's login");
  return *client.login.admin_pass;
}

bool is_user(const proto::Account& account) { return check_node_name(account.name()).has_value(); }

bool is_administrator(const proto::Account& account) {
  return std::ranges::count(account.kinds(), std::to_underlying(ObjectKind::admin_pass)) != 0;
}

proto::Root root_at(const Entry& entry) {
  proto::Root root;
  if (entry.kind != EntryKind::directory) return root;
  root.set_directory(entry.capability.object);
  root.set_own(entry.home);
  return root;
}

Result<Admin> Admin::of(const Client& client) {
  return Admin(client.session, WICK_TRY(admin_pass_of(client)),
               client.deadline() - client.session.loop().now());
}

Result<std::vector<Capability>> Admin::add_account(std::string_view name,
                                                   const std::vector<ObjectKind>& kinds,
                                                   const proto::Root& root) {
  proto::AccountRequest request = account_named(name);
  *request.mutable_root() = root;
  for (const ObjectKind kind : kinds) request.add_kinds(static_cast<uint32_t>(kind));
  return add(request);
}

Result<std::vector<Capability>> Admin::add(const proto::AccountRequest& request) {
  const proto::LocateStub locate(session_.kernel());
  Result<proto::Account> account = locate.add_account(pass_, request, {deadline()});
  if (is_second_try_ && !account && account.error().code == Code::exists)
    account = locate.repeat_account(pass_, request, {deadline()});
  return passes_of(WICK_TRY(std::move(account)), request.kinds_size());
}

Result<Capability> Admin::add_fleet(const std::string& name, const std::vector<proto::Network>& networks) {
  if (networks.empty()) return fail(Code::invalid, "a fleet needs a network");
  proto::AccountRequest request = account_named(fleet_account(name));
  request.add_kinds(std::to_underlying(ObjectKind::ticket));
  request.mutable_networks()->Add(networks.begin(), networks.end());
  return WICK_TRY(add(request)).front();
}

Result<std::vector<Capability>> Admin::renew_account(std::string_view name, OldJobs jobs,
                                                     const std::optional<proto::Root>& root) {
  proto::AccountRequest request = account_named(name);
  if (root) *request.mutable_root() = *root;
  request.set_ends_grants(jobs == OldJobs::end);
  const proto::LocateStub locate(session_.kernel());
  auto passes = WICK_TRY(passes_of(WICK_TRY(locate.renew_account(pass_, request, {deadline()})), 2));
  const auto finish = [&]() -> Result<void> {
    if (jobs == OldJobs::go_on) {
      WICK_TRY(locate.finish_removals(pass_, {}, {deadline()}));
      return {};
    }
    // Revoking a pass also ends the jobs of all those that it has replaced.
    for (Capability& pass : passes) pass = WICK_TRY(object::revoke(session_.kernel(), pass, deadline()));
    return finish_removals();
  };
  if (const Result<void> finished = finish(); !finished) {
    return fail(Code::outcome_unknown, "not every server has shut the old login out yet (" +
                                           finished.error().message + "); give the command again");
  }
  return passes;
}

Result<void> Admin::remove_account(std::string_view name, bool spares_root) {
  proto::AccountRequest request = account_named(name);
  request.set_spares_root(spares_root);
  WICK_TRY(proto::LocateStub(session_.kernel()).remove_account(pass_, request, {deadline()}));
  const Result<void> finished = finish_removals();
  if (finished) return {};
  return fail(Code::outcome_unknown, "the account is gone, but not every server has shut it out yet (" +
                                         finished.error().message +
                                         "); give the command again to wait for that");
}

Result<void> Admin::finish_removals() {
  WICK_TRY(proto::LocateStub(session_.kernel()).finish_removals(pass_, {}, {deadline()}));
  const Port run_group = WICK_TRY(session_.locator().group_port(kRunGroup, deadline()));
  WICK_TRY(proto::RunStub(session_.kernel()).end_removed(pass_, {}, {deadline(), run_group}));
  return {};
}

Result<std::vector<proto::Account>> Admin::accounts() {
  std::vector<proto::Account> accounts;
  while (true) {
    const auto after = account_named(accounts.empty() ? std::string() : accounts.back().name());
    const auto page =
        WICK_TRY(proto::LocateStub(session_.kernel()).list_accounts(pass_, after, {deadline()}));
    if (page.accounts().empty()) return accounts;
    accounts.insert(accounts.end(), page.accounts().begin(), page.accounts().end());
  }
}

Result<proto::Roster> Admin::roster() {
  auto roster = WICK_TRY(proto::LocateStub(session_.kernel()).get_roster(pass_, {}, {deadline()}));
  session_.locator().learn(roster.map());
  return roster;
}

Result<ServerSettings> Admin::server_settings() {
  return ServerSettings::of(
      WICK_TRY(proto::LocateStub(session_.kernel()).get_settings(pass_, {}, {deadline()})));
}

Result<proto::ServerRecord> Admin::add_server(const proto::ServerRecord& server) {
  return proto::LocateStub(session_.kernel()).add_server(pass_, server, {deadline()});
}

Result<void> Admin::set_server_state(std::string_view name, proto::ServerRecord::State state) {
  proto::ServerRecord server;
  server.set_name(std::string(name));
  server.set_state(state);
  WICK_TRY(proto::LocateStub(session_.kernel()).set_server_state(pass_, server, {deadline()}));
  return {};
}

Result<void> Admin::grow_to(uint32_t count) {
  const Instant give_up = deadline();
  proto::NameGroups wanted;
  wanted.set_count(count);
  const auto ask = [&] {
    return proto::LocateStub(session_.kernel()).add_name_groups(pass_, wanted, {give_up});
  };
  // An idempotent call that gets no answer does not say whether it ran, so the servers must first be in
  // reach.
  WICK_TRY(roster());
  Result<proto::NameGroups> open = ask();
  if (!open && !is_outage(open.error())) return fail(open.error());
  while (open && open->count() < count && session_.loop().now() + kGrowthPollPeriod < give_up) {
    session_.loop().sleep_for(kGrowthPollPeriod);
    open = ask();
  }
  if (open && open->count() >= count) return {};
  return fail(Code::outcome_unknown,
              "the new groups are not open yet, and the servers carry on with any that they have begun; see "
              "`wick status`, or give the command again to wait");
}

}  // namespace wick
