// The file in which a machine keeps the points that its sessions have seen, so that a command is the witness
// of the commands before it.
#pragma once

#include "client/connect/folder.h"
#include "wick/session.h"

namespace wick {

// The session takes the folder's points now, and writes its own there now and then, and when it leaves. A
// file that is missing, damaged or not this user's only makes it a poorer witness.
void share_points(Session& session, const Folder& folder);

}  // namespace wick
