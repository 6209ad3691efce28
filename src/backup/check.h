// Finds what a backup lacks, and marks the pieces that it needs.
#pragma once

#include "backup/listings.h"

namespace wick::backup {

// With `bytes`, it also reads the files' chunks, and does not only look for them in the index.
enum class Depth : uint8_t { trees, bytes };

// `corrupt` if anything at or below the name is missing. The watcher hears of each such path.
Result<void> check_tree(Pieces& pieces, const std::string& backup, const stored::Name& top,
                        const std::string& path, Depth depth, const Watcher& watcher);

}  // namespace wick::backup
