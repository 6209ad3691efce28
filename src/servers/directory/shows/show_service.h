// The `DirectoryShows` service of one name group.
#pragma once

#include "protocol/show.wick.h"
#include "servers/directory/coordinator.h"

namespace wick::directory {

class ShowService final : public proto::DirectoryShowsService {
 public:
  ShowService(NameGroup& names, Coordinator& coordinator);

 private:
  Result<void> verify(Call& call) override;

  Result<proto::Nothing> found(Call& call, const proto::ShowFounding& request) override;
  Result<proto::Nothing> set_guard(Call& call, const proto::GuardChange& request) override;
  Result<proto::ShowInfo> describe(Call& call, const proto::Nothing& request) override;
  Result<proto::ShowMembers> list_members(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> add_member(Call& call, const proto::ShowMember& member) override;
  Result<proto::Nothing> remove_member(Call& call, const proto::ShowMember& member) override;

  NameGroup& names_;
  Coordinator& coordinator_;
};

}  // namespace wick::directory
