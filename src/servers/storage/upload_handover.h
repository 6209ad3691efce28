// A writer that is awake keeps two copies of its own unfinished upload. For one that is silent, each holder
// sees to it that another server has the chunks too, where the writer will find them if it wakes. It checks
// that again whenever any server may have lost something.
#pragma once

#include <set>

#include "servers/common/context.h"
#include "servers/storage/holdings.h"
#include "servers/storage/records.wick.h"

namespace wick::files {

class UploadHandover : public proto::AdoptionService {
 public:
  UploadHandover(ServerContext& context, Holdings& holdings);

  // How many unfinished uploads would be lost with this server. It is known only while the server retires.
  uint64_t left() const { return left_.value_or(1); }
  // How many uploads of silent writers are not known to have a second copy.
  uint64_t short_of_copies() const;
  // The servers that have the second copies of the others.
  std::set<ServerId> relied_on() const;

 private:
  Result<void> verify(Call& call) override { return context_.keys.require_server(call.capability); }
  Result<proto::Nothing> adopt(Call& call, const proto::BlobChunk& request) override;
  Result<proto::PullRequest> lacks(Call& call, const proto::PullRequest& request) override;

  // A server that has all that this one has of an upload, and the start of it at which it had.
  struct Partner {
    ServerId server = 0;
    uint64_t life = 0;
  };
  struct Taker {
    proto::ServerRecord server;
    std::deque<Hash> lacking;
  };

  void run();
  bool is_retiring() const;
  bool is_sound(const Partner& partner) const;
  Result<std::deque<Hash>> lacking_at(const Port& port, const BlobId& blob, const std::deque<Hash>& hashes);
  Result<std::set<BlobId>> unfinished();
  Result<void> add_unfinished(Shelf& shelf, std::set<BlobId>& blobs);
  Result<Partner> hand_over(const BlobId& blob);
  std::vector<Taker> takers(const BlobId& blob, const std::deque<Hash>& hashes);
  Result<void> send(const BlobId& blob, const std::deque<Hash>& hashes, const Port& taker);

  ServerContext& context_;
  Holdings& holdings_;
  std::map<BlobId, Partner> partners_;  // For each upload whose writer is silent.
  std::set<BlobId> unwelcome_;          // No other server has room for these.
  Instant looked_at_{};
  std::optional<uint64_t> left_;
  Threads threads_;
};

}  // namespace wick::files
