// What a user's login file holds.
#pragma once

#include "client/connect/connect.h"
#include "client/connect/seeds.h"
#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "client/names/name_calls.h"

namespace wick::cli {

// Its root gets a grant, so that renewing the login ends whatever has been got through it.
inline Result<std::string> login_text(const Client& client, const ClientSettings& settings, Login login) {
  login.root =
      WICK_TRY(name_calls::share(client, login.root, kAllRights, sequence_of(login.file_pass.object)));
  const LoginFile text{settings.cluster.port,
                       lasting_seeds(settings.seed_names, *client.session.locator().known()), login};
  return "# A Wick login. Keep it private.\n" + toml_text(text);
}

}  // namespace wick::cli
