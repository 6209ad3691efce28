// For the requests that change no name, and yet must not come from a caller who has been fenced.
#pragma once

#include "protocol/directory.pb.h"
#include "wick/names.h"

namespace wick {

// Says so if the refusal is for one of the origin's locks.
Error blame_lost_lock(Error error, const proto::ChangeOrigin& origin);

// Fails if the caller's changes are being refused. It asks the directory's group.
Result<void> check_fences(const Client& client, const Capability& directory);

// The standard operations. For a file or a directory, the commit itself checks the caller's fences. A fenced
// caller may still destroy anything else, since it must be able to clear away its jobs and segments.
Result<Capability> revoke_unless_fenced(const Client& client, const Capability& object);
Result<void> destroy_unless_fenced(const Client& client, const Capability& object);

}  // namespace wick
