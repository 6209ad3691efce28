// Whether the cluster can do without this server's replicas.
//
// A server asks before it gives up a log or a store that it cannot read, since that may yet pass. It has
// stopped calling its own copies sound before it asks. So of any servers that ask together, the last counts
// none of the rest, and a majority keeps its data.
#pragma once

#include "protocol/cluster.h"
#include "wick/session.h"

namespace wick {

// True if, in every group, most of the other members say that their copies are sound. That is also what a
// blank member needs in order to recover.
bool others_are_sound(Session& session, ServerId self);

}  // namespace wick
