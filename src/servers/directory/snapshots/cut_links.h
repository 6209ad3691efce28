// A link in a cut stands for a live directory, which may be removed. If the cut's tree had that directory
// too, the link can lead to its frozen *twin*, which lasts as long as the cut.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// Whether the directory was in the tree of the cut. Blocks.
Result<bool> has_twin(NameGroup& names, const stored::CutPoint& cut, uint64_t directory);
stored::Entry link_to_twin(stored::Entry link, const stored::CutPoint& cut);

// Whether the entry is a link to a sealed tree, as anybody reads it in a cut. A rollback or a backup needs
// the link as it was stored.
bool prefers_twin(const stored::Directory& directory, const stored::Entry& entry);
// Such a link, as it is to be shown. It never blocks. Nothing if it has had to send for the answer.
std::optional<stored::Entry> link_as_shown(NameGroup& names, const stored::CutPoint& cut,
                                           const stored::Entry& link);

}  // namespace wick::directory
