// Nodes that want the same large file get it from each other. A holder checks each reader's capability and
// then names earlier readers of the chunk; the reader verifies whatever they send.
//
// Peers never see a capability. They name a file by a hash of its read check, which only those who may read
// it can work out. A peer serves only while its own capability for the file, and the caller's pass, are good.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>

#include "client/files/open_file.h"
#include "protocol/file.wick.h"

namespace wick::files {

// For a smaller file two servers are not the bottleneck, and a peer's extra round trips would only add delay.
inline constexpr uint64_t kLeastSharedSize = 8 << 20;

class Peers : private proto::PeerCacheService {
 public:
  Peers(Session& session, ChunkCache& chunks);

  const Port& port() const { return server_.port(); }
  // Starts serving the file's chunks, and returns its name among peers. Nothing if it cannot be shared.
  std::optional<std::string> share(const OpenFile& file);

 private:
  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<proto::Nothing> fetch(Call& call, const proto::PeerRequest& request) override;
  Result<proto::Nothing> probe(Call& /*call*/, const proto::Nothing& /*request*/) override { return {}; }

  bool may_serve(const Call& call, const OpenFile& file);

  Session& session_;
  ChunkCache& chunks_;
  std::unordered_map<std::string, OpenFile> shared_;
  Server server_;
};

}  // namespace wick::files
