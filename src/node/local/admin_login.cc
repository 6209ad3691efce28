#include "node/local/admin_login.h"

#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "wick/service.h"

namespace wick {
namespace {

constexpr uint64_t kMostRevocations = 1000;

// No call tells an object's generation, so this tries each in turn.
Result<Capability> present_capability(Session& session, const ClusterKeys& keys, uint64_t object,
                                      Instant deadline) {
  for (uint64_t generation = 0; generation <= kMostRevocations; ++generation) {
    const Capability capability = keys.make(object, generation);
    const auto known = object::info(session.kernel(), capability, deadline);
    if (known) return capability;
    if (known.error().code != Code::bad_capability) return fail(known.error());
  }
  return fail(Code::bad_capability, "a part of the administrator's login has been destroyed");
}

}  // namespace

Result<Capability> present_founder_pass(Session& session, const ClusterKeys& keys, ObjectKind kind,
                                        Instant deadline) {
  return present_capability(session, keys, object_number(kLocateGroup, kind, kFounderAccount), deadline);
}

Result<void> supply_admin_login(Session& session, const ClusterKeys& keys, const Folder& folder,
                                Instant deadline) {
  if (is_present(folder.login())) return {};
  const auto pass = [&](ObjectKind kind) { return present_founder_pass(session, keys, kind, deadline); };
  Login login;
  login.root = WICK_TRY(present_capability(session, keys, kRootDirectory, deadline));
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
