// Serves the register of grants, and tells the other groups of those that have ended.
#pragma once

#include <functional>

#include "servers/common/context.h"
#include "servers/common/grants.wick.h"
#include "servers/locate/grant_table.h"

namespace wick::locate {

class GrantService final : public proto::GrantsService {
 public:
  // `tell_later` must see to it that `finish_endings` succeeds one day.
  GrantService(const ServerContext& context, std::function<void()> tell_later);

  // Ends all that has been got through the account's logins so far. No other group knows that yet.
  Result<void> end_logins_of(uint64_t account);
  // Blocks until every group and cache knows of all that has ended so far, or up to that index of the log.
  Result<void> finish_endings();
  Result<void> finish_endings(uint64_t through);
  // The same for groups that may know of nothing. It reads every grant's record.
  Result<void> tell_of_all_ended();

 private:
  Result<void> verify(Call& call) override { return context_.keys.require_server(call.capability); }

  Result<proto::GrantNumber> derive(Call& call, const proto::Derivation& wanted) override;
  Result<proto::GrantRecord> describe(Call& call, const proto::GrantNumber& grant) override;
  Result<proto::Nothing> end(Call& call, const proto::Anchor& anchor) override;
  Result<proto::FoundMember> find_member(Call& call, const proto::MemberQuery& query) override;
  Result<proto::ShowMembers> list_members(Call& call, const proto::MemberQuery& query) override;
  Result<proto::Nothing> change_member(Call& call, const proto::MemberChange& change) override;

  class Teller;

  Result<void> commit_end(const proto::Anchor& anchor);
  Result<void> commit_told(proto::ToldLists told);
  Result<void> end_and_tell(const proto::Anchor& anchor);

  const ServerContext& context_;
  Group& group_;
  GrantTable table_;
  std::function<void()> tell_later_;
  Semaphore telling_{context_.loop(), 1};
  int64_t& asked_;
  int64_t& made_;
  int64_t& endings_;
};

}  // namespace wick::locate
