// The holdings as others see them, on this server's own port: clients upload and read, and servers copy.
#pragma once

#include "protocol/file.wick.h"
#include "servers/file/mender.h"
#include "servers/file/records.wick.h"
#include "servers/file/tracker.h"
#include "servers/file/usage_survey.h"

namespace wick::files {

// How long a handler waits for a verdict on a capability before the caller is told to try again.
inline constexpr Duration kPermitTime = 5s;

class Storage : public proto::StorageService {
 public:
  Storage(ServerContext& context, Holdings& holdings, Mender& mender);

 private:
  Result<void> verify(Call& call) override;
  Result<proto::StoreReply> store(Call& call, const proto::StoreRequest& request) override;
  Result<proto::Nothing> read_back(Call& call, const proto::UploadChunk& request) override;
  Result<proto::Nothing> keep(Call& call, const proto::UploadChunk& request) override;
  Result<proto::Nothing> release(Call& call, const proto::UploadChunk& request) override;
  Result<proto::StorageSpace> space(Call& call, const proto::Nothing& request) override;
  Result<proto::ReadReply> read(Call& call, const proto::ReadRequest& request) override;
  Result<proto::Nothing> probe(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> expect(Call& /*call*/, const proto::Nothing& /*request*/) override { return {}; }

  Result<void> relay(proto::StoreRequest request, const Bytes& bulk);
  Result<void> permit(const Capability& capability, ObjectKind kind, Rights needed);
  Result<std::pair<BlobId, Hash>> identify(const proto::ChunkRequest& request);
  Result<Bytes> read_chunk(const proto::ChunkRequest& request, bool complaint);
  Result<proto::ReadReply> referral(const Call& call, const proto::ReadRequest& request);

  ServerContext& context_;
  Holdings& holdings_;
  Mender& mender_;
  Signer signer_;
  Tracker tracker_;
};

class Copies : public proto::CopiesService {
 public:
  Copies(ServerContext& context, Holdings& holdings, Mender& mender, const UsageSurvey& survey)
      : CopiesService(context.keys.mint()),
        keys_(context.keys),
        holdings_(holdings),
        mender_(mender),
        survey_(survey) {}

 private:
  Result<void> verify(Call& call) override { return keys_.require_server(call.capability); }
  Result<proto::Nothing> pull(Call& call, const proto::BlobChunk& request) override;
  Result<proto::Receipt> take(Call& call, const proto::FileRecord& record) override;
  Result<proto::DiskUsage> usage(Call& call, const proto::Nothing& request) override;

  const ClusterKeys& keys_;
  Holdings& holdings_;
  Mender& mender_;
  const UsageSurvey& survey_;
};

}  // namespace wick::files
