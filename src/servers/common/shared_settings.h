// The settings that count, when the servers' files differ. Each server announces its own, and the roster
// keeps them.
#pragma once

#include "servers/common/context.h"

namespace wick {

// By this server's map, which may be a moment behind.
ServerSettings known_settings(const ServerContext& context);

// By the committed roster too. Whatever erases must go by these, so it asks once something is due by its own.
Result<ServerSettings> committed_settings(const ServerContext& context);

}  // namespace wick
