#include "client/names/custody.h"

#include "client/connect/admin.h"
#include "client/connect/local_files.h"
#include "client/locate/locator.h"
#include "client/names/name_calls.h"
#include "protocol/custody.wick.h"

namespace wick {

Result<Capability> present_capability(Session& session, const Capability& pass, uint64_t object,
                                      Instant deadline) {
  proto::ObjectNumber request;
  request.set_object(object);
  const Via via{deadline, WICK_TRY(session.locator().group_port(group_of(object), deadline))};
  return Capability::from_wire(
      WICK_TRY(proto::CustodyStub(session.kernel()).present(pass, request, via)).capability());
}

Result<void> revoke_at_home(Session& session, const Capability& pass, const Capability& directory,
                            Instant deadline) {
  proto::HomeRevocation request;
  request.set_directory(directory.wire());
  WICK_TRY(proto::CustodyStub(session.kernel()).revoke_at_home(pass, request, {deadline, directory.port}));
  return {};
}

Result<Capability> recover_capability(const Client& administrator, const Folder& folder,
                                      const Target& target) {
  const Capability pass = WICK_TRY(admin_pass_of(administrator));
  Session& session = administrator.session;
  const auto require_system = [&](const Capability& dead) -> Result<void> {
    WICK_TRY(session.locator().map(administrator.deadline()));
    const std::optional<GroupId> group = session.locator().group_at(dead.port);
    if (group >= kFirstNameGroup && group == group_of(dead.object)) return {};
    return fail(Code::invalid, "only this cluster's files and directories can be recovered");
  };
  if (target.names.empty()) {
    if (!read_small_file(folder.former_ports()).value_or("").contains(target.start.port.text()))
      WICK_TRY(require_system(target.start));
    return present_capability(session, pass, target.start.object, administrator.deadline());
  }
  const Target near{WICK_TRY(name_calls::resolve_parent(administrator, target)), {target.names.back()}};
  const Capability dead = WICK_TRY(Names(administrator).lookup(near)).capability;
  WICK_TRY(require_system(dead));
  proto::DeadEntry request;
  request.set_directory(near.start.object);
  request.set_name(target.names.back());
  request.set_object(dead.object);
  const Via via{administrator.deadline(), dead.port};
  return Capability::from_wire(
      WICK_TRY(proto::CustodyStub(session.kernel()).revive(pass, request, via)).capability());
}

}  // namespace wick
