// The `Directory` service of one name group, and the standard operations on its directories.
#pragma once

#include "protocol/directory.wick.h"
#include "servers/directory/planner.h"

namespace wick::directory {

class DirectoryService : public proto::DirectoryService {
 public:
  DirectoryService(NameGroup& names, Coordinator& coordinator);

  Placement& placement() { return placement_; }

  bool owns(uint64_t object) const override { return wick::kind_of(object) == ObjectKind::directory; }
  // The group's `Group::Finisher`.
  Result<void> finish(const Call& call, std::string_view reply);

 private:
  Result<void> verify(Call& call) override;

  Result<proto::Info> info(Call& call) override;
  Result<proto::Granted> restrict(Call& call, const proto::Restriction& restriction) override;
  Result<proto::Granted> revoke(Call& call) override;
  Result<proto::Nothing> destroy(Call& call) override;

  Result<proto::LookupReply> lookup(Call& call, const proto::LookupRequest& request) override;
  Result<proto::ListReply> list(Call& call, const proto::ListRequest& request) override;
  Result<proto::DirectoryInfo> describe(Call& call, const proto::Nothing& request) override;
  Result<proto::HistoryReply> history(Call& call, const proto::HistoryRequest& request) override;
  Result<proto::Changed> change(Call& call, const proto::ChangeRequest& request) override;
  Result<proto::Changed> batch(Call& call, const proto::BatchRequest& request) override;
  Result<proto::ClaimedDirectory> claim_directory(Call& call,
                                                  const proto::ClaimDirectoryRequest& request) override;
  Result<proto::Changed> rename(Call& call, const proto::RenameRequest& request) override;
  Result<proto::Changed> hard_link(Call& call, const proto::RenameRequest& request) override;
  Result<proto::Granted> revoke_entry(Call& call, const proto::RevokeEntryRequest& request) override;
  Result<proto::Nothing> check_fences(Call& call, const proto::ChangeOrigin& origin) override;
  Result<proto::Nothing> raise_fences(Call& call, const proto::Fences& request) override;
  Result<proto::ForgetRequest> mark_history(Call& call, const proto::HistoryRequest& request) override;
  Result<proto::ForgetRequest> forget(Call& call, const proto::ForgetRequest& request) override;
  Result<proto::AuditReply> audit(Call& call, const proto::ListRequest& request) override;
  Result<proto::CensusReply> census(Call& call, const proto::CensusRequest& request) override;

  // Also appends the entries as they are stored, unless `stored_entries` is null.
  Result<proto::ListReply> read_page(View& view, const Call& call, const stored::Directory& directory,
                                     std::string_view after, std::vector<stored::Entry>* stored_entries);
  Result<proto::LookupReply> walk(View& view, const Call& call, const proto::LookupRequest& request);

  template <typename Reply, typename Request>
  Result<Reply> plan_and_commit(Call& call, const Request& request,
                                Result<Plan> (Planner::*make_plan)(const Request&));

  NameGroup& names_;
  Coordinator& coordinator_;
  Placement placement_;
  int64_t& lookups_;
  int64_t& changes_;
};

}  // namespace wick::directory
