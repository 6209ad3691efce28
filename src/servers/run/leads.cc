#include "servers/run/leads.h"

#include <algorithm>

#include "protocol/descriptor.h"
#include "protocol/show.wick.h"
#include "servers/common/silence.h"
#include "servers/run/keys.h"
#include "servers/run/views.h"

namespace wick::run {
namespace {

constexpr Duration kPatience = 2s;

Result<bool> came_through_same_show(Grants& grants, GrantId one, GrantId other) {
  if (one == GrantId::none) return false;
  const proto::GrantRecord ones = WICK_TRY(grants.describe(one));
  const proto::GrantRecord others = WICK_TRY(grants.describe(other));
  const auto is_same_show = [](const proto::Anchor& left, const proto::Anchor& right) {
    return left.kind() == proto::Anchor::SHOW && right.kind() == proto::Anchor::SHOW &&
           left.directory() == right.directory();
  };
  return std::ranges::find_first_of(ones.anchors(), others.anchors(), is_same_show) != ones.anchors().end();
}

}  // namespace

Result<proto::JobPage> page_for_lead(Farm& farm, proto::JobQuery query, Rights rights) {
  const ServerContext& context = farm.context;
  const Capability show = WICK_TRY(Capability::from_wire(query.lead()));
  // Anybody can serve some other port, and answer with any name.
  const GroupId group = group_of(show.object);
  if (group < kFirstNameGroup || group >= kMostGroups || show.port != context.keys.group_key(group).port)
    return fail(Code::bad_capability, "that capability is not for a show");
  WICK_TRY(require_rights(show, kRead | kWrite | kDestroy));
  const Via via = context.to_group(group, context.loop().now() + kPatience);
  query.set_show(
      WICK_TRY(busy_if_silent(proto::DirectoryShowsStub(context.kernel()).describe(show, {}, via))).name());
  return job_page(farm, kEveryone, query, rights & (kRead | kWrite), show.grant);
}

Result<std::string> bound_for_retry(Farm& farm, Job& job, GrantId lead, const std::string& leads_root) {
  const auto process = WICK_TRY(farm.attempts.descriptor_of(job));
  if (job.record.service() || has_gateway(*process))
    return fail(Code::denied, "a lead cannot retry a job that is a service or may call one; ask its owner");
  const Capability root = WICK_TRY(Capability::from_wire(process->root()));
  if (WICK_TRY(came_through_same_show(farm.grants, root.grant, lead))) return std::string();
  return WICK_TRY(Capability::from_wire(leads_root)).wire();
}

}  // namespace wick::run
