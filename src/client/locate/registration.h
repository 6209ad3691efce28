// Makes a node's own port findable.
#pragma once

#include <string_view>

#include "wick/session.h"

namespace wick {

// Enters a port that is new at each boot in the locate table, at this session's address, in place of the one
// that the same account registered under `node_name` before. Any pass will do.
Result<void> register_boot_port(Session& session, const Capability& pass, const PortKey& key,
                                std::string_view node_name, Instant deadline);

}  // namespace wick
