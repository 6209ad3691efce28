// Says what a tree takes of the disks, and sets its limits.
#pragma once

#include "protocol/space.wick.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class SpaceService : public proto::DirectorySpaceService {
 public:
  explicit SpaceService(NameGroup& names) : DirectorySpaceService(names.keys().mint()), names_(names) {}

 private:
  Result<void> verify(Call& call) override;
  Result<proto::KeptPage> list_kept(Call& call, const proto::KeptRequest& request) override;
  Result<proto::TreeSpace> measure(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> set_limits(Call& call, const proto::LimitsChange& change) override;

  NameGroup& names_;
};

}  // namespace wick::directory
