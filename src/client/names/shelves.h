// The name `.snapshots`, which no directory stores and no cache keeps.
#pragma once

#include <optional>

#include "protocol/frozen.h"
#include "wick/names.h"

namespace wick {

// For a directory that has no stored name `kShelfName`. Nothing if it has no snapshots.
Result<std::optional<Entry>> open_shelf(const Client& client, const Capability& directory);

}  // namespace wick
