// Hands names to caches, and records them in the group's lease table in the same read.
#pragma once

#include "protocol/directory_cache.wick.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class CacheService final : public proto::DirectoryCacheService {
 public:
  explicit CacheService(NameGroup& names)
      : DirectoryCacheService(names.keys().mint()),
        names_(names),
        fetches_(names.loop().counter("directory_fetches_total")) {}

 private:
  // Capabilities are verified later, in the read that is needed anyway.
  Result<void> verify(Call& call) override;
  Result<proto::FetchReply> fetch(Call& call, const proto::FetchRequest& request) override;
  Result<proto::PathsReply> fetch_paths(Call& call, const proto::PathsRequest& request) override;
  Result<proto::LinkCount> count_links(Call& call, const proto::LinkCountRequest& request) override;
  Result<proto::AwaitReply> await_output(Call& call, const proto::AwaitRequest& request) override;

  NameGroup& names_;
  int64_t& fetches_;
};

}  // namespace wick::directory
