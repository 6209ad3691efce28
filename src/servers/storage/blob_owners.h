// Tells whether a blob is a file's. The file's tag proves that with no call. But entries store their tags, so
// those stay under the cluster's first secret. Once that has been replaced, a thief may have it, and the
// file's group must agree.
#pragma once

#include <deque>
#include <map>

#include "servers/common/context.h"
#include "servers/storage/signer.h"

namespace wick::files {

class BlobOwners {
 public:
  explicit BlobOwners(ServerContext& context) : context_(context), signer_(context.keys) {}

  Result<void> require(const BlobId& blob, uint64_t file, std::string_view tag, Instant deadline);

 private:
  Result<BlobId> recorded_blob(uint64_t file, Instant deadline);

  ServerContext& context_;
  Signer signer_;
  // A file's blob never changes, and its number is never used again, so these need no lease.
  std::map<uint64_t, BlobId> recorded_;
  std::deque<uint64_t> oldest_first_;
};

}  // namespace wick::files
