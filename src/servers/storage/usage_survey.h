// What the servers last said of their disks, and whether they are unevenly full. All of one server's groups
// share it.
#pragma once

#include <map>

#include "servers/common/context.h"
#include "servers/storage/records.wick.h"
#include "servers/storage/refusals.h"

namespace wick::files {

// Whether a server's copies are out of reach now.
bool is_absent(const ServerContext& context, const proto::ClusterMap& map, ServerId server);

// A server that the others have given up, or that is a copy of one, learns that only from them. Until they
// admit it, it must store nothing, since that would go with it.
Result<void> require_admitted(const ServerContext& context);

class UsageSurvey {
 public:
  using Usage = std::map<ServerId, proto::DiskUsage>;

  explicit UsageSurvey(ServerContext& context) : context_(context), asking_(context.loop(), 1) {}

  // Of the active servers that answer.
  Usage usage(const proto::ClusterMap& map);

  // As of the last survey; 0 if the server did not answer. Never blocks.
  uint64_t last_free(ServerId server) const;

  Refusals& refusals() { return refusals_; }

  bool saw_unevenness() const;
  // Counts what other servers saw too: the first groups to act must not hide the need from the rest.
  bool is_uneven() const;

 private:
  ServerContext& context_;
  Semaphore asking_;
  Instant asked_at_ = Instant::min();
  Instant uneven_at_ = Instant::min();
  ServerId newest_ = 0;
  Instant welcome_ends_ = Instant::min();
  uint64_t map_version_ = 0;
  Usage usage_;
  Refusals refusals_{context_.loop()};
};

}  // namespace wick::files
