// The holdings as others see them, on this server's own port: clients upload and read, and servers copy.
#pragma once

#include <map>
#include <set>

#include "protocol/file.wick.h"
#include "servers/storage/blob_owners.h"
#include "servers/storage/digest_lists.h"
#include "servers/storage/leaf_hash_cache.h"
#include "servers/storage/range_warrants.h"
#include "servers/storage/records.wick.h"
#include "servers/storage/repairer.h"
#include "servers/storage/tracker.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {

// How long a handler waits for a verdict on a capability before the caller is told to try again.
inline constexpr Duration kPermitTime = 5s;

class Storage : public proto::StorageService {
 public:
  Storage(ServerContext& context, Holdings& holdings, Repairer& repairer);
  ~Storage() override;

 private:
  using ChunkId = std::pair<BlobId, Hash>;

  Result<void> verify(Call& call) override;
  Result<proto::StoreReply> store(Call& call, const proto::StoreRequest& request) override;
  Result<proto::StoreManyReply> store_many(Call& call, const proto::StoreManyRequest& request) override;
  Result<proto::BorrowReply> borrow(Call& call, const proto::BorrowRequest& request) override;
  Result<proto::Nothing> read_back(Call& call, const proto::UploadChunk& request) override;
  Result<proto::Nothing> keep(Call& call, const proto::UploadChunk& request) override;
  Result<proto::CheckReply> check(Call& call, const proto::CheckRequest& request) override;
  Result<proto::Nothing> release(Call& call, const proto::UploadChunk& request) override;
  Result<proto::StorageSpace> space(Call& call, const proto::Nothing& request) override;
  Result<proto::ReadReply> read(Call& call, const proto::ReadRequest& request) override;
  Result<proto::Nothing> read_range(Call& call, const proto::Nothing& request) override;
  Result<proto::VouchReply> vouch(Call& call, const proto::VouchRequest& request) override;
  Result<proto::TellReply> tell(Call& call, const proto::TellRequest& request) override;
  Result<proto::ProbeReply> probe(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> expect(Call& call, const proto::ExpectRequest& request) override;

  Result<void> relay(proto::StoreRequest request, const Bytes& bulk);
  Result<std::span<const Chunk>> await_others(const BlobId& blob, std::span<const Chunk> chunks,
                                              std::span<const Hash> awaited);
  Result<void> permit(const Capability& capability, ObjectKind kind, Rights needed);
  template <typename Read>
  std::invoke_result_t<Read> reporting_damage(const BlobId& blob, const Read& read);
  Result<ChunkId> identify(const proto::ChunkRequest& request);
  std::vector<Result<ChunkId>> identify_all(const proto::ReadRequest& request);
  Result<proto::PeerAdvice> advise(const Call& call, const proto::ReadRequest& request,
                                   std::string_view leaf_digest);
  void await_turn();
  Result<Bytes> read_chunk(const ChunkId& chunk, const proto::ReadRequest& request);
  Result<LeafHashCache::Vouched> vouch_for(const ChunkId& chunk);
  Result<Bytes> read_node(const ChunkId& node);
  Result<Bytes> read_part(const ChunkId& chunk, Extent part);

  // These are in storage_ranges.cc. The keys are empty if the request for them is malformed.
  std::string issue_keys(const Call& call, const proto::ReadRequest& request);
  Result<RangeTable::SavedFile> admit_keys(const RangeKeys& keys);
  Result<Hash> hash_of_chunk(const RangeTable::SavedFile& file, uint64_t chunk);

  ServerContext& context_;
  // Each store in progress, and whether its upload has been released since.
  std::multimap<BlobId, bool> storing_;
  std::map<ServerId, std::multiset<Instant>> relays_;  // When each that is under way began.
  Holdings& holdings_;
  Repairer& repairer_;
  BlobOwners owners_;
  Tracker tracker_;
  LeafHashCache leaf_hashes_{holdings_};
  DigestLists digest_lists_{context_.loop(), leaf_hashes_};
  std::shared_ptr<RangeTable> ranges_ = std::make_shared<RangeTable>(kReadRangeCall);
  RangeWarrants warrants_{context_, holdings_.shelves(), *ranges_};
  Semaphore readers_;
  size_t bytes_since_yield_ = 0;
};

class Copies : public proto::CopiesService {
 public:
  Copies(ServerContext& context, Holdings& holdings, Restorer& restorer, Repairer& repairer,
         const UsageSurvey& survey)
      : CopiesService(context.keys.mint()),
        loop_(context.loop()),
        keys_(context.keys),
        holdings_(holdings),
        restorer_(restorer),
        repairer_(repairer),
        survey_(survey) {}

 private:
  Result<void> verify(Call& call) override { return keys_.require_server(call.capability); }
  Result<proto::PullReply> pull(Call& call, const proto::PullRequest& request) override;
  Result<proto::Receipt> take(Call& call, const proto::TakeRequest& request) override;
  Result<proto::Nothing> check(Call& call, const proto::FileRecord& record) override;
  Result<proto::DiskUsage> usage(Call& call, const proto::Nothing& request) override;

  Loop& loop_;
  const ClusterKeys& keys_;
  Holdings& holdings_;
  Restorer& restorer_;
  Repairer& repairer_;
  const UsageSurvey& survey_;
};

}  // namespace wick::files
