// Changes are not stored as such. They are read from a directory's entries and history: each entry began with
// one, and each record of the history says how one ended.
#pragma once

#include "protocol/changes.wick.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class ChangeService : public proto::DirectoryChangesService {
 public:
  explicit ChangeService(NameGroup& names) : DirectoryChangesService(names.keys().mint()), names_(names) {}

 private:
  Result<void> verify(Call& call) override;
  Result<proto::ChangesPage> read(Call& call, const proto::ChangesRequest& request) override;
  Result<proto::RecentDirectories> list_recent(Call& call, const proto::RecentPlace& place) override;

  NameGroup& names_;
};

}  // namespace wick::directory
