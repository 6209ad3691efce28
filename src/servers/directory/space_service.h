// Says what a directory's history keeps on the disks.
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

  NameGroup& names_;
};

}  // namespace wick::directory
