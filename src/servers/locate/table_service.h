// The locate group's service: checks passes and proofs, then reads or changes the table.
#pragma once

#include "protocol/locate.wick.h"
#include "servers/common/context.h"
#include "servers/locate/finishing_instances.h"
#include "servers/locate/grant_service.h"
#include "servers/locate/root_keeper.h"
#include "servers/locate/table.h"

namespace wick::locate {

class TableService final : public proto::LocateService {
 public:
  explicit TableService(const ServerContext& context)
      : LocateService(context.keys.mint()), context_(context), group_(context.replicas.group(kLocateGroup)) {}

  bool owns(uint64_t object) const override { return group_of(object) == kLocateGroup; }

  // The leader's duty: tells the other groups of removed accounts and revokes their roots, even if whoever
  // removed them has gone.
  void spread_removals();
  // Blocks until every group knows the removed accounts, the grants that have ended, and the servers that
  // have left.
  Result<void> inform_new_groups();

 private:
  Result<void> verify(Call& call) override;
  Result<uint64_t> generation(uint64_t object) override;
  Result<proto::Info> info(Call& call) override;
  Result<proto::Granted> revoke(Call& call) override;
  Result<proto::Nothing> destroy(Call& call) override;

  Result<proto::PortAddress> look_up(Call& call, const proto::PortQuery& query) override;
  Result<proto::TenureState> enlist(Call& call, const proto::Registration& registration) override;
  Result<proto::TenureState> renew(Call& call, const proto::Tenure& tenure) override;
  Result<proto::Nothing> fence_predecessors(Call& call, const proto::Tenure& tenure) override;
  Result<proto::Nothing> release(Call& call, const proto::Tenure& tenure) override;
  Result<proto::Nothing> set_generation(Call& call, const proto::GenerationChange& change) override;
  Result<proto::GenerationPage> get_generations(Call& call, const proto::GenerationQuery& query) override;
  Result<proto::Account> add_account(Call& call, const proto::AccountRequest& request) override;
  Result<proto::Account> repeat_account(Call& call, const proto::AccountRequest& request) override;
  Result<proto::AccountList> name_accounts(Call& call, const proto::AccountList& wanted) override;
  Result<proto::Account> remove_account(Call& call, const proto::AccountRequest& request) override;
  Result<proto::Account> renew_account(Call& call, const proto::AccountRequest& request) override;
  Result<proto::Nothing> finish_removals(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> find_account(Call& call, const proto::Account& account) override;
  Result<proto::AccountList> list_accounts(Call& call, const proto::AccountRequest& request) override;
  Result<proto::Roster> get_roster(Call& call, const proto::Nothing& request) override;
  Result<proto::SharedSettings> get_settings(Call& call, const proto::Nothing& request) override;
  Result<proto::PassGeneration> get_pass_generation(Call& call,
                                                    const proto::PassGeneration& request) override;
  Result<proto::Standing> vet(Call& call, const proto::Applicant& applicant) override;
  Result<proto::Granted> redeem(Call& call, const proto::Redemption& request) override;
  Result<proto::ServerRecord> add_server(Call& call, const proto::ServerRecord& server) override;
  Result<proto::ServerRecord> set_server_state(Call& call, const proto::ServerRecord& server) override;
  Result<proto::NameGroups> add_name_groups(Call& call, const proto::NameGroups& wanted) override;

  Result<proto::ClusterMap> read_roster();
  Result<std::string> proven(const proto::PortProof& proof) const;
  Result<void> require_roster();
  Result<void> check_root(const proto::Root& root);
  Result<proto::Granted> repeat_redemption(uint64_t ticket, const std::string& joiner);
  Result<proto::Granted> admit_to_fleet(Call& call, const std::string& name);
  Result<void> disband_removed_fleets();
  Result<void> shut_out_removed();
  Result<void> end_removed();
  Result<void> announce_departures();
  void spread_soon();
  void mark_as_revoked(uint64_t account);
  template <typename Reply>
  Result<Reply> commit(Call& call, Command& command);

  const ServerContext& context_;
  Group& group_;
  FinishingInstances finishing_;
  uint64_t removals_ = 0;
  Signal removed_{context_.loop()};
  RootRevoker roots_{context_};
  GrantService grants_{context_, [this] { spread_soon(); }};
};

}  // namespace wick::locate
