// Copies a sealed tree that has been removed, and leaves it in the history.
#pragma once

#include "client/names/stored_entries.h"

namespace wick {

// `removal` is the record of its home, which shows that the caller could restore it.
Result<Entry> copy_removed_seal(const Client& client, const Entry& top, const StoredEntry& removal,
                                const Target& copy);

}  // namespace wick
