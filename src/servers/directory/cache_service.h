// Hands names to caches, and records them in the group's lease table in the same read.
#pragma once

#include "protocol/directory_cache.wick.h"
#include "servers/directory/listings.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class CacheService final : public proto::DirectoryCacheService {
 public:
  explicit CacheService(NameGroup& names)
      : DirectoryCacheService(names.keys().mint()),
        names_(names),
        fetches_(names.loop().counter("directory_fetches_total")) {}

 private:
  // `fetch` verifies the capability in the read that it needs anyway.
  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<proto::FetchReply> fetch(Call& call, const proto::FetchRequest& request) override;

  Result<proto::FetchReply> read(View& view, const Capability& capability,
                                 const proto::FetchRequest& request);
  bool fits_whole(uint64_t object, const stored::Directory& directory, uint64_t limit) const;
  Result<Listing> list(View& view, const Capability& capability, const stored::Directory& directory);
  Result<std::string> read_whole(View& view, const Capability& capability, const stored::Directory& directory,
                                 std::vector<Capability>& subdirectories);

  NameGroup& names_;
  int64_t& fetches_;
  Listings listings_;
};

}  // namespace wick::directory
