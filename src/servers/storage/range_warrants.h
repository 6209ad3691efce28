// Gives out the keys for a holder's ranges, and keeps its table's warrants in step with this server's leases.
#pragma once

#include "client/leases/leases.h"
#include "servers/common/context.h"
#include "servers/storage/range_table.h"
#include "servers/storage/shelves.h"

namespace wick::files {

class RangeWarrants final : private LeasedCache {
 public:
  RangeWarrants(ServerContext& context, Shelves& shelves, RangeTable& table);
  ~RangeWarrants() override;

  // For a pass and a file that have just been found valid. The same ones always get the same keys.
  RangeKeys issue(const Capability& pass, const RangeTable::SavedFile& file);
  // The same, once they have keys. From then on the shards need not ask, if the verdicts are under a lease.
  void warrant(const RangeKeys& keys, const Capability& pass, const Capability& file);

 private:
  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override { table_.doubt_group(group); }
  void renewed(GroupId group, Instant ends) override { table_.set_lease_end(group, ends); }

  RangeKey key_for(std::string_view purpose, std::string_view fields) const;
  void count_use();

  ServerContext& context_;
  Shelves& shelves_;
  RangeTable& table_;
  Secret secret_;
  uint64_t removed_digest_ = 0;  // Of the removed accounts, when all was last doubted.
  Instant last_used_;
  Timer use_timer_;
};

}  // namespace wick::files
