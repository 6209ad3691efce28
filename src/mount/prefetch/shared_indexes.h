// A processor's shared indexes, one for each root that its jobs have lately had.
#pragma once

#include <list>
#include <memory>

#include "client/leases/leases.h"
#include "mount/prefetch/index_writer.h"

namespace wick {

class SharedIndexes final : public LeasedCache {
 public:
  // `folder` is in memory. It is borrowed, and the session must outlive this.
  SharedIndexes(Session& session, int folder);
  ~SharedIndexes() override;

  // Null if none can be made, which only makes the job slower.
  std::shared_ptr<mount::IndexWriter> for_root(const Capability& root);
  // The same for a workstation's mount, which shares its index with no other.
  static std::shared_ptr<mount::IndexWriter> for_desk(Session& session, const Capability& root);

  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override;
  void renewed(GroupId group, Instant ends) override;

 private:
  struct Kept {
    Capability root;
    std::shared_ptr<mount::IndexWriter> index;
    Instant last_used;
  };

  size_t most_bytes() const;  // For one index, and for all the unused ones together.
  void drop_unused();

  Session& session_;
  int folder_;
  uint64_t made_ = 0;
  std::list<Kept> indexes_;  // The most recently used first.
  Timer sweeper_;
};

}  // namespace wick
