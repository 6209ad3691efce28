#include "servers/process/sandbox/resource_limits.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "protocol/passed_limits.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// Null if the plan has none.
const proto::ResourceLimit* asked_for(const proto::Plan& plan, const PassedLimit& kind) {
  const auto found =
      std::ranges::find(plan.resource_limits(), kind.resource, &proto::ResourceLimit::resource);
  return found == plan.resource_limits().end() ? nullptr : &*found;
}

rlimit granted(const proto::ResourceLimit& asked) {
  rlimit own{};
  getrlimit(static_cast<int>(asked.resource()), &own);
  const rlim_t hard = std::min<rlim_t>(asked.hard(), own.rlim_max);
  return {std::min<rlim_t>(asked.soft(), hard), hard};
}

std::string amount(rlim_t limit) { return limit == RLIM_INFINITY ? "unlimited" : std::to_string(limit); }

}  // namespace

Result<void> take_resource_limits(const proto::Plan& plan) {
  for (const PassedLimit& kind : kPassedLimits) {
    if (const proto::ResourceLimit* asked = asked_for(plan, kind)) {
      const rlimit limit = granted(*asked);
      WICK_TRY(must(setrlimit(static_cast<int>(kind.resource), &limit), "set a resource limit"));
    }
  }
  return {};
}

std::string report_lower_limits(const proto::Plan& plan) {
  std::vector<std::string> lower;
  for (const PassedLimit& kind : kPassedLimits) {
    const proto::ResourceLimit* asked = asked_for(plan, kind);
    if (asked != nullptr && granted(*asked).rlim_cur < asked->soft()) {
      lower.push_back(fmt::format("{} {}, where its submitter had {}", granted(*asked).rlim_cur, kind.unit,
                                  amount(asked->soft())));
    }
  }
  return lower.empty() ? "" : fmt::format("its processor allowed it only {}", fmt::join(lower, ", and "));
}

}  // namespace wick::process
