// The locate group's state. Keys, with numbers big-endian:
//
//   m                   the roster: a ClusterMap
//   p PORT              a PortRecord
//   g PORT OBJECT       the generation of an object of a user's service
//   b ACCOUNT NAME      the port of a node's present boot
//   a ACCOUNT           an AccountRecord
//   w ACCOUNT           the name of a user who has been removed
//   n NAME              an account's number
//   r ROOT ACCOUNT      empty: that directory is the account's root
//   v ROOT              empty: a removed user's root that is still to be revoked
//   e FLEET NAME        empty: the fleet's ticket admitted the account of that name
//   x FLEET             empty: a removed fleet whose members are still to be removed
//   y FLEET NAME        empty: the account of that name has been expelled from the fleet
//   z FLEET IP          empty: so has a machine at that address
//   f GROUP             the Founders of a group that is not open yet
//   c                   the last account number
#pragma once

#include <functional>
#include <optional>

#include "protocol/locate.pb.h"
#include "protocol/record.h"
#include "replica/group.h"
#include "servers/locate/table.pb.h"

namespace wick::locate {

// Of the commands and records that this release writes.
inline constexpr uint32_t kFormat = 2;

// Ports.
Result<proto::PortAddress> address_of(View& view, std::string_view port);
Result<proto::TenureState> tenure_of(View& view, std::string_view port, uint64_t epoch);
// `fenced` if a successor no longer waits for that instance.
Result<void> require_awaited(View& view, std::string_view port, uint64_t epoch);
proto::GenerationPage generations_of(View& view, std::string_view port, uint64_t first_object,
                                     uint32_t limit);
bool was_enlisted(View& view, uint64_t account, const Command::Enlist& command);
Result<proto::TenureState> enlist(Transaction& transaction, uint64_t account, const Command::Enlist& command,
                                  uint64_t skipped);
Result<proto::TenureState> move_port(Transaction& transaction, const Command::Move& command);
void release(Transaction& transaction, const Command::Release& command);
Result<void> set_generation(Transaction& transaction, const Command::SetGeneration& command);

// Accounts.
std::optional<AccountRecord> load_account(View& view, uint64_t account);
void store_account(Transaction& transaction, uint64_t account, const AccountRecord& record);
// Of any account but the founder's.
Result<uint64_t> account_number(View& view, std::string_view name);
Result<uint64_t> pass_generation(View& view, uint64_t pass);
// The passes under which jobs run for this one, and for those that it has replaced.
Result<std::vector<Capability>> job_passes(View& view, const ClusterKeys& keys, uint64_t pass);
// Those and the pass itself.
Result<std::vector<Capability>> valid_passes(View& view, const ClusterKeys& keys, uint64_t pass);
proto::AccountList accounts_after(View& view, std::string_view name);
// Those of the next few numbers after `last` whose accounts have been removed, and the `revocation_mark` of
// those that have had a pass revoked, and a `loss_mark` where numbers were skipped. Moves `last` on; nothing
// at the end.
std::optional<std::vector<uint64_t>> removed_after(View& view, uint64_t& last);
Result<proto::Account> add_account(Transaction& transaction, const ClusterKeys& keys,
                                   const proto::AccountRequest& request);
Result<proto::Account> repeat_account(View& view, const ClusterKeys& keys,
                                      const proto::AccountRequest& request);
// Ends the ticket, and gives its account's pool pass.
Capability redeem(Transaction& transaction, const ClusterKeys& keys, const Command& command);
// Also that of a removed user. Nothing if there is no record of it.
std::optional<std::string> account_name(View& view, uint64_t account);
Result<proto::Account> remove_account(Transaction& transaction, std::string_view name, bool spares_root);
Result<proto::Account> renew_account(Transaction& transaction, const ClusterKeys& keys,
                                     const Command::Renew& command);
Result<void> adopt_root(Transaction& transaction, const proto::Account& account);
// With no generation, the pass is destroyed. Either way, its jobs end.
void set_pass_generation(Transaction& transaction, uint64_t pass, std::optional<uint64_t> generation);

// Fleets.
bool is_fleet(View& view, uint64_t account);
// The account that the machine has had since an earlier boot, or 0.
Result<uint64_t> check_admission(View& view, uint64_t fleet, const Command::Admit& machine);
// Gives the machine's pool pass.
Result<Capability> admit(Transaction& transaction, const ClusterKeys& keys, uint64_t fleet,
                         const Command::Admit& machine);
Result<proto::Standing> standing_of(View& view, const proto::Applicant& applicant);
// For any account that is being removed.
void leave_fleet(Transaction& transaction, uint64_t account, const AccountRecord& record);
// 0 once every removed fleet's members have been removed.
uint64_t next_removed_fleet(View& view);
void remove_some_members(Transaction& transaction);

// Roots.
Result<void> take_root(Transaction& transaction, uint64_t account, const proto::Root& root);
void leave_root(Transaction& transaction, uint64_t account, const proto::Root& root, bool spares);
bool is_abandoned(View& view, uint64_t root);
std::vector<uint64_t> abandoned_roots(View& view, size_t most);
void note_root_revoked(Transaction& transaction, uint64_t root);

// Servers.
// As it is stored. Only `roster_in_force` may be used to reach a server.
proto::ClusterMap roster(View& view);
// Has no port that dates from an earlier secret.
proto::ClusterMap roster_in_force(View& view, const ClusterKeys& keys);
void record_addresses(Transaction& transaction, const proto::ClusterMap& news);
Result<proto::ServerRecord> add_server(Transaction& transaction, proto::ServerRecord server);
Result<proto::ServerRecord> set_server_state(Transaction& transaction, const proto::ServerRecord& change);

// Groups.
Result<Founders> founders_of(View& view, GroupId group);
void begin_groups(Transaction& transaction, const Command::BeginGroups& command);
void mark_groups_open(Transaction& transaction, GroupId groups);

class Table final : public StateMachine {
 public:
  // `on_roster` hears of each version of the roster that this member applies or loads.
  Table(const ClusterKeys& keys, std::function<void(const proto::ClusterMap&)> on_roster)
      : keys_(keys), on_roster_(std::move(on_roster)) {}

  Result<std::string> apply(Transaction& transaction, std::string_view bytes) override;
  void reload(View& view) override { on_roster_(roster_in_force(view, keys_)); }

 private:
  Result<std::string> change_roster(Transaction& transaction, const Command& command);

  const ClusterKeys& keys_;
  std::function<void(const proto::ClusterMap&)> on_roster_;
};

}  // namespace wick::locate
