// Finds out which copies a file has, by asking the servers.
#pragma once

#include "client/files/content.h"
#include "servers/common/catalogue.h"
#include "servers/common/context.h"

namespace wick::files {

// Whether that holder's copies are out of reach, or must move.
bool is_unreliable(const ServerContext& context, ServerId server);

// `busy` if that cannot be told yet. A file that has gone, or needs no holders, has all its copies.
Result<CopiesLeft> check_copies(ServerContext& context, uint64_t file);
// The same, going only by these places.
Result<CopiesLeft> ask_holders(ServerContext& context, const Content& content);

// For a file whose record is lost: the servers that have its bytes, made up to two from the content's hints.
// Nothing if no server has them, and no hint names one that may yet come back with them.
Result<std::optional<Places>> find_holders(ServerContext& context, const Content& content);

// A server that has the bytes, if none of the content's places answers that it has. Both of these
// say `busy` instead of nothing while any other server is silent that has not been given up.
Result<std::optional<ServerId>> find_stray_holder(ServerContext& context, const Content& content);

}  // namespace wick::files
