// Answers an administrator's request for a scrub, and other servers' questions about one copy.
#pragma once

#include <deque>

#include "protocol/scrub.wick.h"
#include "servers/storage/repairer.h"

namespace wick::files {

class Scrubber final : public proto::ScrubberService {
 public:
  Scrubber(ServerContext& context, Holdings& holdings, Repairer& repairer)
      : ScrubberService(context.keys.mint()), context_(context), holdings_(holdings), repairer_(repairer) {}

 private:
  struct Request {
    uint64_t id = 0;
    uint64_t pass = 0;
  };

  Result<void> verify(Call& call) override;
  Result<proto::ScrubState> scrub(Call& call, const proto::ScrubRequest& request) override;
  Result<proto::CopyState> examine(Call& call, const proto::CopyQuery& query) override;

  ServerContext& context_;
  Holdings& holdings_;
  Repairer& repairer_;
  std::deque<Request> requests_;
};

}  // namespace wick::files
