// Mends this server's damaged copies, and finds them by scrubbing: slowly reading everything, for ever. The
// first scrub after a start is a hurried one, because a disk may have been damaged while its server was down,
// and the operator waits for it before taking the next away. So is one that the operator asks for.
#pragma once

#include <map>

#include "servers/storage/restorer.h"

namespace wick::files {

class Repairer {
 public:
  Repairer(Loop& loop, Holdings& holdings, Restorer& restorer);

  // Reads the whole blob from the device now. `corrupt` if it is missing or damaged.
  Result<void> check(const BlobSummary& blob);
  // Has the blob checked and mended soon. Never blocks.
  void report(const BlobId& blob);

  // Starts a hurried pass that reads from the device, and returns its number. Never blocks.
  uint64_t request_scrub();
  bool has_scrubbed(uint64_t request) const;

  // Damage counts as one more blob until all that share it have been found.
  size_t unmended() const;
  bool is_damaged(const BlobId& blob) const { return damaged_.contains(blob); }
  // How many of those it keeps failing to mend, for any reason.
  size_t unmendable() const;
  // Says whether any file needs the blob. The other copies of one that none needs may have been erased.
  void note_listing(const BlobId& blob, bool listed);
  // Whether no server that can be reached has what the blob lacks.
  bool is_unmendable(const BlobId& blob) const;
  // Whether damage, and what a crash or a rebuilt index may have left incomplete, have been looked for.
  bool has_checked() const;

 private:
  struct Damage {
    int failures = 0;
    bool has_no_good_copy = false;
    bool reported_again = false;  // Since the last try at mending it began.
    std::optional<bool> listed;   // Until an audit has said, after a failure.

    bool matters() const { return listed != false || !has_no_good_copy; }
  };

  // A pass reads each chunk once, however many blobs share it.
  struct Pass {
    RecentChunks turns;
    ChunkSet sound = {};
  };

  bool is_hurrying(const Shelf& shelf) const;
  Result<void> mend(const BlobId& blob);
  void keep_pace(Shelf& shelf, Instant started, std::span<const Chunk> read);
  Result<void> verify(Shelf& shelf, Pass& pass, const BlobSummary& blob);
  Result<bool> scrub_blob(Shelf& shelf, Pass& pass, const BlobSummary& blob);
  Result<void> scrub_listed(Shelf& shelf, Pass& pass, uint64_t request);
  Result<void> scrub_latecomers(Shelf& shelf, Pass& pass);
  Result<void> scrub_once(Shelf& shelf, uint64_t request);
  void keep_mending();
  void keep_tidying(Shelf& shelf);
  void keep_tracing(Shelf& shelf);
  void keep_scrubbing(Shelf& shelf);

  Loop& loop_;
  Holdings& holdings_;
  Restorer& restorer_;
  std::map<BlobId, Damage> damaged_;
  bool has_dropped_reports_ = false;  // For lack of room. A scrub must find them again.
  uint64_t repeated_request_ = 0;     // The last such scrub.
  uint64_t last_request_ = 0;
  Signal requested_{loop_};
  Signal reported_;
  Threads threads_;
};

}  // namespace wick::files
