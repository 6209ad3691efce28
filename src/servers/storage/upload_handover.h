// A writer that is awake moves its own unfinished upload off a retiring server. For one that is silent, the
// server passes the chunks to another, where the writer will find them if it wakes.
#pragma once

#include <set>

#include "servers/common/context.h"
#include "servers/storage/holdings.h"
#include "servers/storage/records.wick.h"

namespace wick::files {

class UploadHandover : public proto::HandoverService {
 public:
  UploadHandover(ServerContext& context, Holdings& holdings);

  // How many unfinished uploads would be lost with this server. It is known only while the server retires.
  uint64_t left() const { return left_.value_or(1); }

 private:
  Result<void> verify(Call& call) override { return context_.keys.require_server(call.capability); }
  Result<proto::Nothing> adopt(Call& call, const proto::BlobChunk& request) override;

  void run();
  Result<std::set<BlobId>> unfinished();
  Result<void> add_unfinished(Shelf& shelf, std::set<BlobId>& blobs);
  Result<void> hand_over(const BlobId& blob);
  std::vector<Port> takers(const BlobId& blob, const Hash& one_chunk);
  Result<void> send(const BlobId& blob, const std::deque<Hash>& hashes, const Port& taker);

  ServerContext& context_;
  Holdings& holdings_;
  std::set<BlobId> handed_over_;
  std::optional<uint64_t> left_;
  Threads threads_;
};

}  // namespace wick::files
