#include "client/locate/name_groups.h"

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "protocol/growth.wick.h"
#include "wick/threads.h"

namespace wick {

Result<void> for_each_name_group(Session& session, const Capability& pass,
                                 const std::function<Instant()>& deadline,
                                 const std::function<Result<void>(GroupId)>& visit) {
  Loop& loop = session.loop();
  const auto visit_range = [&](GroupId first, GroupId end, const auto& each) {
    return parallel_for(loop, end - first, kMostGroups, [&](size_t index) { return each(first + index); });
  };
  const GroupId known = open_groups(*session.locator().known());
  return visit_range(kFirstNameGroup, known, [&](GroupId group) -> Result<void> {
    WICK_TRY(visit(group));
    if (group != kFirstNameGroup) return {};
    // The count is read only after the visit, so that any group which it leaves out will get a copy of what
    // the visit stored.
    const Via via{deadline(), WICK_TRY(session.locator().group_port(group, deadline()))};
    const uint32_t groups = WICK_TRY(proto::GrowthStub(session.kernel()).count(pass, {}, via)).groups();
    return visit_range(known, std::clamp<uint32_t>(groups, known, kMostGroups), visit);
  });
}

}  // namespace wick
