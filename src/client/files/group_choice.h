// Chooses the name group for a bare file. Any group will do, but a call that may have reached one cannot go
// to another. So a group that has not answered lately is first asked something harmless.
#pragma once

#include <array>

#include "protocol/cluster.h"
#include "wick/session.h"

namespace wick::files {

class GroupChoice {
 public:
  Result<GroupId> choose(Session& session, Instant deadline);
  void answered(GroupId group, Instant now) { trusted_until_[group] = now + kTrustedFor; }

 private:
  static constexpr Duration kTrustedFor = 1s;

  std::array<Instant, kMostGroups> trusted_until_{};
};

}  // namespace wick::files
