// Compares what this server holds with what the catalogue says it should, at every start and ever after.
// It fetches what is missing and erases what is unwanted: destroyed, moved away, or never committed.
//
// Erasing is safe because of the order. First every group commits a horizon, below which it refuses this
// server's receipts. Then the groups list the server's blobs. A blob whose stamp is below the horizon, and
// which no group lists, can never become part of a file here. That holds even if one upload has been
// committed several times over, so files may share a blob.
//
// A survey of everything is paced, and may take hours. So the groups also say which copies they have dropped,
// and the same steps are taken for those alone.
#pragma once

#include "servers/storage/records.wick.h"
#include "servers/storage/repairer.h"

namespace wick::files {

class Audit {
 public:
  Audit(ServerContext& context, Holdings& holdings, Restorer& restorer, Repairer& repairer);

  // Files that this server should hold and does not.
  uint64_t missing() const { return missing_; }
  bool has_checked() const { return shelves_.is_settled() && checked_changes_ == shelves_.changes(); }
  // Has it compare everything again at once. Never blocks.
  void hurry();
  // Cuts its rest short, and blocks until it has erased all that it can by now.
  void await_round();

 private:
  struct Listing {
    std::map<BlobId, uint64_t> files;
    std::string next;               // Complete up to this blob, or to the end if it is empty.
    uint64_t horizon = UINT64_MAX;  // The lowest that a group had when it gave its part.
  };

  // What a survey leaves to be done.
  struct Findings {
    std::vector<uint64_t> lacking;
    uint64_t missing = 0;            // It counts those that did not fit in `lacking` too.
    std::vector<BlobId> doubled;     // On more than one shelf, as after a disk has come back.
    std::vector<uint64_t> homeless;  // Files on retiring disks, for which no other has room.
  };

  void run();
  void follow_drops();
  Result<void> hear_of_drops(GroupId group);
  Result<void> check_dropped(const proto::CopiesRequest& request);
  void act_on(Findings findings);
  void fetch_meanwhile();
  Result<void> list_lacking(GroupId group, std::vector<uint64_t>& files);
  bool is_hurried() const { return rounds_ended_ < rounds_wanted_; }
  bool is_steady() const;
  uint64_t inherited_time() const;
  void inherit(uint64_t stamp);
  void advance_horizon(bool sparingly);
  Result<void> raise_horizon(uint64_t stamp);
  Result<proto::CopiesPage> page_of(GroupId group, const proto::CopiesRequest& request);
  // From the request's first blob on, or for just those that it names.
  Result<Listing> list(const proto::CopiesRequest& request);
  bool may_be_fresh(const Seal& seal) const;
  // The seal must have been read after the listing.
  Result<void> erase_if_unwanted(Shelf& shelf, const Seal& seal, bool is_listed, uint64_t horizon);
  Result<std::string> compare_page(const std::string& from, Findings& findings);
  Result<Findings> survey();
  Via via(GroupId group) const;

  ServerContext& context_;
  Loop& loop_;
  Holdings& holdings_;
  Shelves& shelves_ = holdings_.shelves();
  Restorer& restorer_;
  Repairer& repairer_;
  proto::LedgerStub ledger_;
  uint64_t horizon_ = 0;                    // Every group has committed at least this.
  uint64_t oldest_unexpired_ = UINT64_MAX;  // Of the stamps that the last survey saw.
  // The newest stamp that follows on from earlier runs, and when it was seen.
  uint64_t inherited_stamp_ = 0;
  Instant inherited_at_{};
  uint64_t missing_ = 0;
  std::optional<uint64_t> checked_changes_;
  uint64_t rounds_begun_ = 0;
  uint64_t rounds_ended_ = 0;
  uint64_t rounds_wanted_ = 0;
  std::map<GroupId, uint64_t> drops_heard_;  // Up to this log index.
  std::map<BlobId, int> dropped_;            // With how often each has been too new to go.
  Signal changed_{loop_};
  Threads threads_;
};

}  // namespace wick::files
