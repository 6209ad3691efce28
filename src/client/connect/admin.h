// Accounts and the roster of servers.
#pragma once

#include <initializer_list>
#include <string_view>
#include <vector>

#include "protocol/cluster.h"
#include "protocol/locate.pb.h"
#include "protocol/server_settings.h"
#include "wick/names.h"

namespace wick {

// `denied` if the login has none.
Result<Capability> admin_pass_of(const Client& client);

// The passes do not tell, since their holder can destroy them. A processor's account has a name that no user
// can.
bool is_user(const proto::Account& account);
bool is_administrator(const proto::Account& account);
inline std::string processor_account(const std::string& name) { return "processor:" + name; }
inline std::string fleet_account(const std::string& name) { return "fleet:" + name; }

// Where a new user's root is made, for a client whose own is the top.
inline Target usual_root(const Client& client, const std::string& user) {
  return {client.login.root, {"users", user}};
}
proto::Root root_at(const Entry& entry);

class Admin {
 public:
  // `denied` if the login has no admin pass.
  static Result<Admin> of(const Client& client);
  // With the server pass, only `accounts` is allowed.
  Admin(Session& session, const Capability& pass, Duration timeout)
      : session_(session), pass_(pass), timeout_(timeout) {}

  // For when an earlier try may have added the account. Adding it again then gives the same passes, unless
  // they have been replaced or used up.
  Admin& repeating(bool is_second_try) {
    is_second_try_ = is_second_try;
    return *this;
  }
  // One pass for each kind, in that order. `exists` if the name is taken.
  Result<std::vector<Capability>> add_account(std::string_view name, const std::vector<ObjectKind>& kinds,
                                              const proto::Root& root = {});
  // Gives a ticket that admits any number of processors from these networks. Removing the fleet's account
  // removes theirs.
  Result<Capability> add_fleet(const std::string& name, const std::vector<proto::Network>& networks);
  // Gives a user a new file pass and run pass. Once it returns, the old ones admit no call. Give the new
  // login's root if it is not the one on record.
  enum class OldJobs : uint8_t { end, go_on };
  Result<std::vector<Capability>> renew_account(std::string_view name, OldJobs jobs,
                                                const std::optional<proto::Root>& root = std::nullopt);
  // Once it returns, the account can use no capability or cache, its jobs have ended, and its own root has
  // been revoked.
  Result<void> remove_account(std::string_view name, bool spares_root = false);
  // Waits until that is true of every removal, also of one that was cut short. The servers finish those
  // anyway.
  Result<void> finish_removals();
  Result<std::vector<proto::Account>> accounts();

  // As it is committed now. A map may be older.
  Result<proto::Roster> roster();
  // Those with which the roster's leader runs.
  Result<ServerSettings> server_settings();

  // Takes name, port, address and machine; returns the record with its id.
  Result<proto::ServerRecord> add_server(const proto::ServerRecord& server);
  // Refuses to leave fewer than three active servers, or to bring back one that is gone.
  Result<void> set_server_state(std::string_view name, proto::ServerRecord::State state);
  // Blocks until the cluster has `count` name groups. `invalid` if it has more, since none is ever taken
  // away.
  Result<void> grow_to(uint32_t count);

 private:
  Instant deadline() const { return session_.loop().now() + timeout_; }
  Result<std::vector<Capability>> add(const proto::AccountRequest& request);

  Session& session_;
  Capability pass_;
  Duration timeout_;
  bool is_second_try_ = false;
};

}  // namespace wick
