// The counts of files' hard links, cached under the leases of their link sets' groups.
#pragma once

#include <unordered_map>

#include "client/leases/leases.h"

namespace wick {

class LinkCounts final : public LeasedCache {
 public:
  explicit LinkCounts(Session& session);

  // Blocks only on a miss.
  Result<uint32_t> get(uint64_t set, Instant deadline);

  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override;

 private:
  Session& session_;
  Leases& leases_;
  std::unordered_map<uint64_t, uint32_t> counts_;  // By set.
};

}  // namespace wick
