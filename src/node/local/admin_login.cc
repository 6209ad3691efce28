#include "node/local/admin_login.h"

#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "client/names/custody.h"
#include "protocol/locate.wick.h"

namespace wick {

Result<Capability> present_pass(Session& session, const ClusterKeys& keys, uint64_t pass, Instant deadline) {
  proto::PassGeneration request;
  request.set_pass(pass);
  const proto::LocateStub locate(session.kernel());
  return keys.make(
      pass, WICK_TRY(locate.get_pass_generation(keys.server_pass(), request, {deadline})).generation());
}

Result<Capability> present_founder_pass(Session& session, const ClusterKeys& keys, ObjectKind kind,
                                        Instant deadline) {
  Result<Capability> pass =
      present_pass(session, keys, object_number(kLocateGroup, kind, kFounderAccount), deadline);
  if (pass || pass.error().code != Code::bad_capability) return pass;
  return fail(Code::bad_capability, "a part of the administrator's login has been destroyed");
}

Result<void> supply_admin_login(Session& session, const ClusterKeys& keys, const Folder& folder,
                                Instant deadline) {
  if (is_present(folder.login())) return {};
  const auto pass = [&](ObjectKind kind) { return present_founder_pass(session, keys, kind, deadline); };
  Login login;
  login.root = WICK_TRY(present_capability(session, keys.server_pass(), kRootDirectory, deadline));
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
