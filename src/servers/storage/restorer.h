// Makes this server's copy of a blob whole from other servers' copies. A file of one run takes one read
// there, and one write here.
#pragma once

#include <map>

#include "servers/common/context.h"
#include "servers/storage/holdings.h"
#include "servers/storage/unearthing.h"

namespace wick::files {

class Restorer {
 public:
  Restorer(ServerContext& context, Holdings& holdings);

  // Fetches every chunk that is missing or wrong here, from `places` or any other server, and seals the blob.
  // Chunks that the `lender` has here are borrowed instead.
  Result<proto::Receipt> restore(const BlobSummary& blob, const Places& places, Need need,
                                 const std::optional<BlobId>& lender = std::nullopt);

  // Whether it is waiting for bytes from other servers, or has lately had some.
  bool is_fetching() const;

 private:
  class Restoration;

  // A new leader asks again for the third copies that its predecessor asked for.
  Result<proto::Receipt> once_for_all(const BlobId& blob, const std::function<Result<proto::Receipt>()>& run);
  // Saves and repairs go first on a full way in.
  void await_spare_capacity();

  ServerContext& context_;
  Holdings& holdings_;
  RecentChunks recent_;
  // These bound the chunks in memory.
  Semaphore pulls_;
  Semaphore third_pulls_;
  std::map<BlobId, std::shared_ptr<Result<proto::Receipt>>> thirds_;  // Those that are being made.
  Signal third_ended_{context_.loop()};
  Semaphore yielding_{context_.loop(), 1};
  Instant last_full_ = Instant::min();
  size_t pulls_under_way_ = 0;
  Instant last_pulled_ = Instant::min();
  Unearther unearther_{context_.loop(), holdings_.shelves()};
};

}  // namespace wick::files
