// What only an administrator or a server may do to a file or directory. protocol/custody.proto has the rules.
#pragma once

#include "client/connect/folder.h"
#include "wick/names.h"

namespace wick {

// The present capability, with every right.
Result<Capability> present_capability(Session& session, const Capability& pass, uint64_t object,
                                      Instant deadline);

// Revokes a directory, wherever it has been moved. Its home goes on working.
Result<void> revoke_at_home(Session& session, const Capability& pass, const Capability& directory,
                            Instant deadline);

// A name works again, with the rights that it had, and the result is what it holds. A bare capability gives
// the present one with every right, and no name changes. It may be from before a rekey that `folder` has had.
Result<Capability> recover_capability(const Client& administrator, const Folder& folder,
                                      const Target& target);

}  // namespace wick
