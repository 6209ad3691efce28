// Finds the entry that a caller wants put back, in whichever group has it.
#pragma once

#include "protocol/snapshot.pb.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

// As `Cutting.ReadStored`. A frozen directory's home comes back as the live one's. Only an entry from
// the history has the other fields of its record.
Result<stored::PastEntry> read_stored(NameGroup& names, const proto::StoredEntry& wanted);

}  // namespace wick::directory
