// Checks uploads on their way into one group, and carries the bytes of small ones.
//
// A writer that is waiting for one small file sends its bytes with the commit, which saves it a round of
// syncs: the group's log is on two disks too. The leader uploads them to holders at the same time, and a
// later commit, shared by many files, names the holders and drops the bytes from the group's store. Until
// then the catalogue serves them, so a carried file is like any other to its readers.
#pragma once

#include <map>

#include "servers/storage/signer.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {

class Carrier {
 public:
  Carrier(ServerContext& context, Group& group, UsageSurvey& survey);

  // Returns what `FileTable::create` needs. May block.
  Result<proto::UploadProof> admit(const proto::UploadProof& proof, const Bytes& bulk);
  // Runs for as long as this server leads the group.
  void run();

 private:
  struct Delivery {
    Instant started;
    std::optional<proto::UploadProof> done = std::nullopt;
  };

  Result<proto::UploadProof> check_receipts(const proto::UploadProof& proof) const;
  std::optional<Places> choose_places();
  Result<proto::UploadProof> upload(const std::string& secret, const Bytes& bytes, const Places& places);
  void deliver_soon(const proto::UploadProof& carried);
  Result<size_t> settle();

  ServerContext& context_;
  Loop& loop_;
  Group& group_;
  UsageSurvey& survey_;
  Signer signer_;
  std::map<std::string, std::shared_ptr<Delivery>> deliveries_;  // By blob.
  size_t waiting_ = 0;   // Files in the group's store, when it was last read.
  uint64_t oldest_ = 0;  // No earlier file is carried. Scans start there, to pass over no erased keys.
  Signal admitted_;
  Threads threads_;
};

}  // namespace wick::files
