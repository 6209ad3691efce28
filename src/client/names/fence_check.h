// For the requests that have no room for the caller's fences.
#pragma once

#include "client/names/name_calls.h"

namespace wick {

// Fails if the caller's changes are being refused. It asks by a change with no edits, which needs a directory
// that the caller may write: `near`, or else the login's root. With neither, it cannot tell, and passes.
inline Result<void> check_fences(const Client& client, const Capability& near) {
  const proto::ChangeOrigin origin = name_calls::origin_of(client);
  if (!origin.has_fence() && origin.instances().empty() && origin.locks().empty()) return {};
  const Capability& directory = near.allows(kWrite) ? near : client.login.root;
  if (directory.allows(kWrite)) WICK_TRY(Names(client).change(directory, {}));
  return {};
}

}  // namespace wick
