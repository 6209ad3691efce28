// Reading a file back out of the packs.
#pragma once

#include "backup/pieces.h"
#include "wick/files.h"

namespace wick::backup {

// Holes stay holes. It adds the bytes that it writes to `done`. Only the backup's faults are `corrupt`.
Result<void> fill_draft(Pieces& pieces, const stored::Name& file, Draft& draft, uint64_t& done);

}  // namespace wick::backup
