// Compares what this server holds with what the catalogue says it should, at every start and ever after.
// It fetches what is missing and erases what is unwanted: destroyed, moved away, or never committed.
//
// Erasing is safe because of the order. First every group commits a horizon, below which it refuses this
// server's receipts. Then the groups list the server's blobs. A blob whose stamp is below the horizon, and
// which no group lists, can never become part of a file here. That holds even if one upload has been
// committed several times over, so files may share a blob.
#pragma once

#include "servers/file/mender.h"
#include "servers/file/records.wick.h"

namespace wick::files {

// How long after an upload its commit is sure to be accepted.
inline constexpr Duration kReceiptLife = 30s;

class Audit {
 public:
  Audit(ServerContext& context, Holdings& holdings, Mender& mender);

  // Files that this server should hold and does not.
  uint64_t missing() const { return missing_; }
  bool has_checked() const { return checked_opening_ == holdings_.shelf().openings(); }

 private:
  struct Listing {
    std::map<BlobId, uint64_t> files;
    std::string next;  // Complete up to this blob, or to the end if it is empty.
  };

  void run();
  Result<void> raise_horizon();
  Result<proto::CopiesPage> page_of(GroupId group, const proto::CopiesRequest& request);
  Result<Listing> list_from(const std::string& from);
  Result<std::string> compare_page(const std::string& from, std::vector<uint64_t>& lacking, uint64_t& count);
  Result<std::vector<uint64_t>> survey();
  Result<void> fetch(uint64_t file);
  Via via(GroupId group) const;

  ServerContext& context_;
  Loop& loop_;
  Holdings& holdings_;
  Mender& mender_;
  proto::LedgerStub ledger_;
  uint64_t horizon_ = 0;  // Every group has committed at least this.
  uint64_t missing_ = 0;
  std::optional<uint64_t> checked_opening_;
  Threads threads_;
};

}  // namespace wick::files
