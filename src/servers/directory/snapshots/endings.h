// A directory's history, for working out what its names were at some time.
#pragma once

#include "protocol/snapshot.pb.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

// It verifies the capability, and takes a directory that has been removed.
Result<proto::Endings> list_endings(NameGroup& names, const Call& call, const proto::EndingsRequest& request);
Result<proto::RemovedSeal> list_removed_seal(NameGroup& names, const Call& call,
                                             const proto::RemovedSealRequest& request);

}  // namespace wick::directory
