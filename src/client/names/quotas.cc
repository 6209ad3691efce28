#include "wick/quotas.h"

#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"
#include "protocol/space.wick.h"

namespace wick {
namespace {

using proto::DirectorySpaceStub;

Result<Capability> top_of(const Client& client, const Target& tree) {
  return name_calls::resolve_directory(client, tree.start, tree.names);
}

Result<void> change_limits(const Client& client, const Target& tree, proto::LimitsChange change) {
  const Capability top = WICK_TRY(top_of(client, tree));
  *change.mutable_origin() = name_calls::origin_of(client);
  if (client.login.admin_pass) change.set_admin_pass(client.login.admin_pass->wire());
  if (tree.start == client.login.root) {
    for (const std::string& name : tree.names) change.mutable_path()->append("/").append(name);
  }
  const auto reply = DirectorySpaceStub(client.session.kernel()).set_limits(top, change, {client.deadline()});
  if (!reply && is_from_earlier_release(reply.error()))
    return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
  WICK_TRY(reply);
  return {};
}

}  // namespace

Result<TreeSpace> Quotas::space(const Target& tree) {
  const Capability top = WICK_TRY(top_of(client_, tree));
  const auto reply = DirectorySpaceStub(client_.session.kernel()).measure(top, {}, {client_.deadline()});
  TreeSpace space;
  if (!reply && is_from_earlier_release(reply.error())) return space;
  const proto::TreeSpace wire = WICK_TRY(reply);
  if (const proto::Totals& totals = wire.totals(); wire.has_totals())
    space.totals = {totals.bytes(),   totals.files(),       totals.kept_bytes(), totals.kept_files(),
                    totals.folders(), totals.loose_bytes(), totals.loose_files()};
  if (wire.quota().has_bytes()) space.most_bytes = wire.quota().bytes();
  if (wire.quota().has_files()) space.most_files = wire.quota().files();
  if (wire.own_retention() != 0) space.retention = Duration(wire.own_retention());
  space.is_over = wire.is_over();
  space.is_removed = wire.is_removed();
  return space;
}

Result<void> Quotas::set_quota(const Target& tree, std::optional<uint64_t> bytes,
                               std::optional<uint64_t> files) {
  proto::LimitsChange change;
  if (bytes) change.set_bytes(*bytes);
  if (files) change.set_files(*files);
  return change_limits(client_, tree, std::move(change));
}

Result<void> Quotas::set_retention(const Target& tree, std::optional<Duration> retention) {
  if (retention && *retention <= 0s) return fail(Code::invalid, "a retention is at least 1 s");
  proto::LimitsChange change;
  change.set_retention(retention.value_or(0s).count());
  return change_limits(client_, tree, std::move(change));
}

}  // namespace wick
