// Finds the entries that name certain files, while names go on changing.
//
// An entry is a pending version or in a prepared step, then live, then in history, and the keys are read in
// that order. So only a rename can take one back behind the search, and the machine notes those.
#pragma once

#include "servers/common/name_search.wick.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class SearchService : public proto::NameSearchService {
 public:
  explicit SearchService(NameGroup& names) : NameSearchService(names.keys().mint()), names_(names) {}

  // Runs for as long as this server leads the group. Afterwards it might not see every rename.
  void keep_searches();

 private:
  Result<void> verify(Call& call) override { return names_.keys().require_server(call.capability); }
  Result<proto::SearchCursor> begin(Call& call, const proto::WantedFiles& request) override;
  Result<proto::SearchPage> advance(Call& call, const proto::SearchCursor& cursor) override;

  NameGroup& names_;
};

}  // namespace wick::directory
