// Finds out for `wick fsck` how many copies a file has, by asking its holders.
#pragma once

#include "client/files/content.h"
#include "servers/common/catalogue.h"
#include "servers/common/context.h"

namespace wick::files {

// Whether that holder's copies are out of reach, or must move.
bool is_unreliable(const ServerContext& context, ServerId server);

// `busy` if that cannot be told yet. A file that has gone, or needs no holders, has all its copies.
Result<CopiesLeft> check_copies(ServerContext& context, uint64_t file);

}  // namespace wick::files
