#include "servers/common/shared_settings.h"

#include "client/locate/locator.h"
#include "protocol/locate.wick.h"

namespace wick {

ServerSettings known_settings(const ServerContext& context) {
  return safest(context.settings, *context.session.locator().known());
}

Result<ServerSettings> committed_settings(const ServerContext& context) {
  constexpr Duration kPatience = 1s;
  const Via via = context.to_group(kLocateGroup, context.loop().now() + kPatience);
  const proto::SharedSettings committed =
      WICK_TRY(proto::LocateStub(context.kernel()).get_settings(context.keys.server_pass(), {}, via));
  return safest(known_settings(context), ServerSettings::of(committed));
}

}  // namespace wick
