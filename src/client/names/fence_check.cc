#include "client/names/fence_check.h"

#include "client/locate/locator.h"
#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"
#include "protocol/revoked_lock.h"

namespace wick {
namespace {

bool has_fences(const proto::ChangeOrigin& origin) {
  return origin.has_fence() || !origin.instances().empty() || !origin.locks().empty();
}

// Users' services are not shown the caller's origin.
Result<bool> is_in_name_group(const Client& client, const Capability& object) {
  WICK_TRY(client.session.locator().map(client.deadline()));
  return client.session.locator().group_at(object.port) >= kFirstNameGroup;
}

// It also asks beforehand, since other servers, and those of 0.5.0, ignore the origin.
template <typename Reply>
Result<Reply> act_on(const Client& client, const Capability& object, Operation operation) {
  proto::ChangeOrigin origin = name_calls::origin_of(client);
  const bool is_stored = has_fences(origin) && WICK_TRY(is_in_name_group(client, object));
  if (is_stored || operation != kDestroyOperation) WICK_TRY(check_fences(client, client.login.root));
  origin.clear_claimant();
  if (!is_stored) origin.Clear();
  return call<Reply>(client.session.kernel(), object, operation, Resend::durable, origin,
                     {client.deadline()});
}

}  // namespace

Error blame_lost_lock(Error error, const proto::ChangeOrigin& origin) {
  if (std::ranges::any_of(origin.locks(), std::bind_front(is_refusal_for, error)))
    error.message = "the caller has lost a lock on a mount; take it again, and start anew";
  return error;
}

Result<void> check_fences(const Client& client, const Capability& directory) {
  const proto::ChangeOrigin origin = name_calls::origin_of(client);
  if (!has_fences(origin)) return {};
  const auto checked =
      proto::DirectoryStub(client.session.kernel()).check_fences(directory, origin, {client.deadline()});
  if (checked) return {};
  if (!is_from_earlier_release(checked.error())) return fail(blame_lost_lock(checked.error(), origin));
  // A server of 0.5.0 can be asked only by a change with no edits.
  const Capability& writable = directory.allows(kWrite) ? directory : client.login.root;
  if (writable.allows(kWrite)) WICK_TRY(Names(client).change(writable, {}));
  return {};
}

Result<Capability> revoke_unless_fenced(const Client& client, const Capability& object) {
  return Capability::from_wire(
      WICK_TRY(act_on<proto::Granted>(client, object, kRevokeOperation)).capability());
}

Result<void> destroy_unless_fenced(const Client& client, const Capability& object) {
  WICK_TRY(act_on<proto::Nothing>(client, object, kDestroyOperation));
  return {};
}

}  // namespace wick
