// A home entry in history belongs to the one removal that made it.
//
// The entry stays in history when its directory is restored, and the directory may then be moved and removed
// again. Only the entry of that last removal may end the directory, and only that name may bring it back.
#pragma once

#include <set>
#include <string_view>

#include "servers/directory/name_group.h"

namespace wick::directory {

// From this format on, a removed directory records which entry went with it, and history its log indexes.
inline constexpr uint32_t kFirstFormatWithRemovals = 3;

enum class LastRemoval : uint8_t { this_one, same_name, other_name };

// `home` is in this group's history at `key`, and `removed` is the record of its directory.
Result<LastRemoval> last_removal(NameGroup& names, std::string_view key, const stored::Entry& home,
                                 const stored::Directory& removed);

// Those of the directories that have been restored, and have then left `parent`. Their homes in its history
// must not lead to them any more.
Result<std::set<uint64_t>> those_that_have_left(NameGroup& names, uint64_t parent,
                                                std::set<uint64_t> directories);

}  // namespace wick::directory
