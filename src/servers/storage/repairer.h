// Makes this server's copy of a blob whole from other servers' copies, and finds the blobs that need it by
// scrubbing: slowly reading everything, for ever. The first scrub after a start is a hurried one, because a
// disk may have been damaged while its server was down, and the operator waits for it before taking the next
// away.
#pragma once

#include <set>

#include "client/files/holders.h"
#include "servers/common/context.h"
#include "servers/storage/holdings.h"

namespace wick::files {

class Repairer {
 public:
  Repairer(ServerContext& context, Holdings& holdings);

  // Fetches every chunk that is missing or wrong here, from `places` or any other server, and seals the blob.
  Result<proto::Receipt> restore(const BlobSummary& blob, const Places& places, Need need);
  // Has the blob checked and mended soon. Never blocks.
  void report(const BlobId& blob);

  size_t unmended() const { return damaged_.size(); }
  // Whether damage, and what a crash or a rebuilt index may have left incomplete, have been looked for.
  bool has_checked() const {
    return checked_opening_ == holdings_.chunk_store().openings() && !is_hurrying();
  }

 private:
  bool is_hurrying() const { return loop_.now() < hurry_until_; }
  Result<std::vector<Candidate>> sources(const Places& places);
  Result<Bytes> pull(const BlobId& blob, const Hash& hash, std::vector<Candidate>& sources);
  Result<void> mend(const BlobId& blob);
  Result<void> verify(const BlobSummary& blob);
  Result<void> scrub_once();
  void keep_mending();
  void keep_tidying();
  void keep_scrubbing();

  ServerContext& context_;
  Loop& loop_;
  Holdings& holdings_;
  std::set<BlobId> damaged_;
  std::optional<uint64_t> checked_opening_;
  Instant scrubbed_until_{};
  Instant hurry_until_;
  Signal reported_;
  // Recently fetched chunks, each with a blob that has it, so that a file's versions share chunks here as
  // they did elsewhere.
  std::map<Hash, BlobId> lately_pulled_;
  Semaphore pulls_;
  Threads threads_;
};

}  // namespace wick::files
