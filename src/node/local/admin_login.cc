#include "node/local/admin_login.h"

#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "servers/directory/peers.wick.h"

namespace wick {
namespace {

Result<Capability> present_root(Session& session, const ClusterKeys& keys, Instant deadline) {
  proto::InspectRequest request;
  request.set_object(kRootDirectory);
  const Via via{deadline, keys.group_key(group_of(kRootDirectory)).port};
  const auto found =
      WICK_TRY(proto::DirectoryPeersStub(session.kernel()).inspect(keys.server_pass(), request, via));
  if (!found.exists()) return fail(Code::not_found, "the root directory has not been made yet");
  return keys.make(kRootDirectory, found.generation());
}

}  // namespace

Result<Capability> present_founder_pass(Session& session, const ClusterKeys& keys, ObjectKind kind,
                                        Instant deadline) {
  proto::PassGeneration request;
  request.set_pass(object_number(kLocateGroup, kind, kFounderAccount));
  const auto found =
      proto::LocateStub(session.kernel()).get_pass_generation(keys.server_pass(), request, {deadline});
  if (found) return keys.make(request.pass(), found->generation());
  if (found.error().code != Code::bad_capability) return fail(found.error());
  return fail(Code::bad_capability, "a part of the administrator's login has been destroyed");
}

Result<void> supply_admin_login(Session& session, const ClusterKeys& keys, const Folder& folder,
                                Instant deadline) {
  if (is_present(folder.login())) return {};
  const auto pass = [&](ObjectKind kind) { return present_founder_pass(session, keys, kind, deadline); };
  Login login;
  login.root = WICK_TRY(present_root(session, keys, deadline));
  login.file_pass = WICK_TRY(pass(ObjectKind::file_pass));
  login.run_pass = WICK_TRY(pass(ObjectKind::run_pass));
  login.admin_pass = WICK_TRY(pass(ObjectKind::admin_pass));
  const auto map = session.locator().known();
  Result<void> written;
  session.loop().offload([&] {
    written = [&]() -> Result<void> {
      if (is_present(folder.login())) return {};
      const auto seeds = lasting_seeds(WICK_TRY(read_settings(folder)).seeds, *map);
      return replace_file(folder.login(), login_text({keys.cluster_key().port, seeds, login}), Access::owner);
    }();
  });
  return written;
}

}  // namespace wick
