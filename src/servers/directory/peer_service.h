// A name group's answers to the others.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

class PeerService : public proto::DirectoryPeersService {
 public:
  explicit PeerService(NameGroup& names) : DirectoryPeersService(names.keys().mint()), names_(names) {}

 private:
  Result<void> verify(Call& call) override { return names_.keys().require_server(call.capability); }

  Result<proto::Inspection> inspect(Call& call, const proto::InspectRequest& request) override;
  Result<proto::PrepareReply> prepare(Call& call, const proto::PrepareRequest& request) override;
  Result<proto::Nothing> finish(Call& call, const stored::PartOutcome& outcome) override;
  Result<stored::Transaction> inquire(Call& call, const stored::PartId& id) override;
  Result<proto::Nothing> recall_silent(Call& call, const proto::SilentClaimant& silent) override;
  Result<proto::Nothing> fence_locks(Call& call, const proto::ClaimIds& locks) override;
  Result<stored::DirectoryCounters> read_counters(Call& call, const proto::Nothing& request) override;
  Result<proto::Directories> read_parents(Call& call, const proto::Directories& request) override;
  Result<proto::Nothing> erase_handovers(Call& call, const proto::Handovers& handovers) override;
  Result<proto::Nothing> forget_removed(Call& call, const proto::RemovedDirectory& request) override;

  Result<std::string> await_lock_on_moves(const stored::DirectoryCommand& command);

  NameGroup& names_;
  Semaphore next_to_move_{names_.loop(), 1};
};

}  // namespace wick::directory
