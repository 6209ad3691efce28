// Fleets of machines that boot from one image. A fleet is an account whose ticket is not used up. Each name
// that it admits gets an account of its own, and the same pass at every boot, so a boot revokes nothing.
#include <fmt/format.h>

#include <algorithm>

#include "client/connect/admin.h"
#include "client/connect/settings.h"
#include "platform/encoding.h"
#include "protocol/gates.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr uint32_t kMaxMembers = 10'000;
constexpr size_t kRemovedAtOnce = 64;

std::string member_key(uint64_t fleet, const std::string& account) {
  return "e" + big_endian(fleet) + account;
}
std::string ban_key(uint64_t fleet, const std::string& account) { return "y" + big_endian(fleet) + account; }
std::string ban_key(uint64_t fleet, uint32_t ip) { return "z" + big_endian(fleet) + big_endian(ip); }
std::string removed_key(uint64_t fleet) { return "x" + big_endian(fleet); }

AccountRecord record_of(View& view, uint64_t account) {
  return load_account(view, account).value_or(AccountRecord());
}

Result<void> require_within(const AccountRecord& fleet, uint32_t ip) {
  const auto holds = [&](const proto::Network& network) { return (ip & network.mask()) == network.ip(); };
  if (std::ranges::any_of(fleet.networks(), holds)) return {};
  return fail(Code::denied, fmt::format("{} is in none of the fleet's networks", Address{ip}.ip_text()));
}

}  // namespace

bool is_fleet(View& view, uint64_t account) { return !record_of(view, account).networks().empty(); }

Result<uint64_t> check_admission(View& view, uint64_t fleet, const Command::Admit& machine) {
  const AccountRecord record = record_of(view, fleet);
  WICK_TRY(require_within(record, machine.ip()));
  if (const Result<void> valid = check_node_name(machine.name()); !valid)
    return fail(Code::invalid, "a processor's name " + valid.error().message);
  if (view.get(ban_key(fleet, processor_account(machine.name()))))
    return fail(Code::denied, fmt::format("{} has been expelled from this fleet, and needs another ticket",
                                          machine.name()));
  const uint64_t account = account_number(view, processor_account(machine.name())).value_or(0);
  // A machine that the fleet knows may have been given that address since.
  if (account == 0 && view.get(ban_key(fleet, machine.ip())))
    return fail(
        Code::denied,
        fmt::format(
            "a machine at {} has been expelled from this fleet, so a new name there needs another ticket",
            Address{machine.ip()}.ip_text()));
  const proto::ClusterMap map = roster(view);
  const auto has_name = [&](const proto::ServerRecord& server) {
    return server.name() == machine.name() && server.state() != proto::ServerRecord::GONE;
  };
  if ((account != 0 && record_of(view, account).fleet() != fleet) ||
      std::ranges::any_of(map.servers(), has_name))
    return fail(Code::exists,
                fmt::format("the cluster has a node {}, which is not of this fleet", machine.name()));
  if (account == 0 && record.members() >= kMaxMembers)
    return fail(Code::no_space,
                fmt::format("a fleet has at most {} names; expel those out of use", kMaxMembers));
  return account;
}

Result<Capability> admit(Transaction& transaction, const ClusterKeys& keys, uint64_t fleet,
                         const Command::Admit& machine) {
  uint64_t account = WICK_TRY(check_admission(transaction, fleet, machine));
  if (account == 0) {
    proto::AccountRequest request;
    request.set_name(processor_account(machine.name()));
    request.add_kinds(std::to_underlying(ObjectKind::pool_pass));
    account = WICK_TRY(add_account(transaction, keys, request)).number();
    AccountRecord member = record_of(transaction, account);
    member.set_fleet(fleet);
    store_account(transaction, account, member);
    transaction.put(member_key(fleet, request.name()), {});
    AccountRecord whole = record_of(transaction, fleet);
    whole.set_members(whole.members() + 1);
    store_account(transaction, fleet, whole);
  }
  if (is_open(Gate::fleet_bans, transaction.version())) {
    AccountRecord member = record_of(transaction, account);
    member.set_ip(machine.ip());
    store_account(transaction, account, member);
  }
  const uint64_t pass = object_number(kLocateGroup, ObjectKind::pool_pass, account);
  return keys.make(pass, WICK_TRY(pass_generation(transaction, pass)));
}

Result<proto::Standing> standing_of(View& view, const proto::Applicant& applicant) {
  const AccountRecord record = record_of(view, applicant.account());
  proto::Standing standing;
  standing.set_in_fleet(record.fleet() != 0);
  if (!standing.in_fleet()) return standing;
  if (record.name() != processor_account(applicant.name()))
    return fail(Code::denied, "a fleet's processor must keep the name under which it joined");
  WICK_TRY(require_within(record_of(view, record.fleet()), applicant.ip()));
  return standing;
}

void leave_fleet(Transaction& transaction, uint64_t account, const AccountRecord& record) {
  if (record.members() > 0) transaction.put(removed_key(account), {});
  if (record.fleet() == 0) return;
  transaction.erase(member_key(record.fleet(), record.name()));
  if (std::optional<AccountRecord> fleet = load_account(transaction, record.fleet())) {
    if (is_open(Gate::fleet_bans, transaction.version()))
      transaction.put(ban_key(record.fleet(), record.name()), {});
    if (record.ip() != 0) transaction.put(ban_key(record.fleet(), record.ip()), {});
    fleet->set_members(fleet->members() - 1);
    store_account(transaction, record.fleet(), *fleet);
  }
}

uint64_t next_removed_fleet(View& view) {
  uint64_t fleet = 0;
  view.scan(removed_key(0), removed_key(UINT64_MAX), [&](std::string_view key, std::string_view /*value*/) {
    fleet = get_big_endian<uint64_t>(&key[1]);
    return false;
  });
  return fleet;
}

void remove_some_members(Transaction& transaction) {
  const uint64_t fleet = next_removed_fleet(transaction);
  const std::string prefix = member_key(fleet, "");
  std::vector<std::string> names;
  transaction.scan(prefix, member_key(fleet + 1, ""), [&](std::string_view key, std::string_view /*value*/) {
    names.emplace_back(key.substr(prefix.size()));
    return names.size() < kRemovedAtOnce;
  });
  for (const std::string& name : names) WICK_CHECK(remove_account(transaction, name, false).has_value());
  if (names.size() < kRemovedAtOnce) transaction.erase(removed_key(fleet));
}

}  // namespace wick::locate
