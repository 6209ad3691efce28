// Lets a short command call a group at once, where the last one found its leader.
//
// The map is still fetched, in the background, and only it says which servers there are. A leader that has
// changed costs a refusal or a silence, as it does in any session.
#pragma once

#include "client/connect/folder.h"
#include "wick/session.h"

namespace wick {

// For a session that has made no call yet.
void use_last_leaders(const Client& client, const Folder& folder);

}  // namespace wick
