// Serves a node's cache to the others in the pool, who verify whatever they are sent.
//
// Peers never see a capability. They name a file by a hash of its read check, which only those who may read
// it can work out. A peer serves only while its own capability for the file, and the caller's pass, are good.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>

#include "client/files/byte_ration.h"
#include "client/files/open_file.h"
#include "client/files/part_log.h"
#include "client/files/range_subject.h"
#include "platform/recent_map.h"
#include "protocol/file.wick.h"

namespace wick::files {

class Peers : private proto::PeerCacheService, private kernel::RangeSource {
 public:
  Peers(Session& session, ChunkCache& chunks);
  ~Peers() override;

  const Port& port() const { return server_.port(); }
  // Starts serving the file's chunks, and returns its name among peers. Nothing if it cannot be shared.
  std::optional<std::string> share(const OpenFile& file);
  // Null unless it is being served.
  const OpenFile* shared(uint64_t object) const;
  // Serving takes cores from the node's jobs. So beyond a modest rate, it gives only in proportion to what it
  // takes.
  void note_taken(size_t bytes);
  // The file must have been shared.
  void log(const PartLog::Entry& entry) { log_.add(entry); }

 private:
  struct Shared {
    OpenFile file;
    std::string name;
  };

  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<proto::PeerReply> fetch(Call& call, const proto::PeerRequest& request) override;
  Result<proto::Nothing> probe(Call& /*call*/, const proto::Nothing& /*request*/) override { return {}; }
  Result<proto::NewsReply> news(Call& call, const proto::NewsRequest& request) override;

  Result<proto::Nothing> read_range(Call& call, const proto::Nothing& request) override;
  std::optional<kernel::RangeBytes> read_at_once(Loop& loop, const kernel::RangeQuery& query) override;
  Operation operation() const override { return kReadRangeCall; }

  Bytes leaf_hashes_at(const ChunkKey& key, size_t chunk_size);
  std::string ticket_for(const Capability& pass);
  bool may_serve(const std::optional<Capability>& pass, const OpenFile& file);
  bool has_verdict(const Capability& capability);
  std::optional<kernel::RangeBytes> give(const OpenFile& file, const PartSubject& part,
                                         kernel::RangeSpan span);

  Session& session_;
  ChunkCache& chunks_;
  Secret secret_;
  RecentMap<RangeKey, Capability, FirstWord> passes_{1 << 13};  // By ticket. Each was once found valid.
  std::unordered_map<RangeKey, Shared, FirstWord> shared_;      // By the start of the name.
  std::unordered_map<uint64_t, const Shared*> by_object_;
  std::deque<RangeKey> oldest_first_;
  ByteRation ration_{8ns, 2s};  // About 125 MB/s, with bursts of 256 MB.
  PartLog log_;
  Server server_;
};

}  // namespace wick::files
