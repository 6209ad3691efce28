#include "servers/run/job_root.h"

#include "servers/common/callers.h"

namespace wick::run {

Result<Capability> root_for_job(const ServerContext& context, Grants& grants, const Capability& root,
                                uint64_t account) {
  if (root.grant == GrantId::none) return root;
  const proto::GrantRecord record = WICK_TRY(grants.describe(root.grant));
  if (record.anchors_size() != 1) return root;
  const proto::Anchor& login = record.anchors(0);
  if (login.account() != account || login.directory() != root.object ||
      !verify_capability(context, root, login.generation()))
    return root;
  return context.keys.mint().make(root.port, root.object, login.generation(), root.rights);
}

}  // namespace wick::run
