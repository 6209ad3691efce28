// Makes this server's copy of a blob whole from other servers' copies. A file of one run takes one read
// there, and one write here.
#pragma once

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

 private:
  class Restoration;

  ServerContext& context_;
  Holdings& holdings_;
  RecentChunks recent_;
  // These bound the chunks in memory.
  Semaphore pulls_;
  Semaphore third_pulls_;
  Unearther unearther_{context_.loop(), holdings_.shelves()};
};

}  // namespace wick::files
