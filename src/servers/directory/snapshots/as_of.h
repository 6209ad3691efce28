// Reading frozen directories and shelves, for reading.h. keeper.h says how the copies are filed.
#pragma once

#include <optional>

#include "servers/directory/reading.h"
#include "servers/directory/snapshots/cuts.pb.h"
#include "servers/directory/snapshots/memory.h"

namespace wick::directory {

stored::CutState cut_state(View& view);
inline bool has_had_cuts(View& view) { return cut_state(view).last_id() != 0; }
stored::CutIds cut_ids(View& view);
std::optional<stored::Cut> cut_in_slot(View& view, uint16_t slot);
// Only if the group has that very cut.
std::optional<stored::Cut> find_cut(View& view, const stored::CutPoint& point);

// A group that lacks the cut refuses, since it cannot tell what the cut showed.
// The unsealed forms have other generations, so only the calls that look for them take their capabilities. A
// link leads to something live, which its reader may never have been given, so only the last has links with
// rights.
enum class FrozenForm : uint8_t { sealed, unsealed, unsealed_with_links };
FrozenForm form_of(const stored::CutPoint& cut);  // Of a frozen directory's `as_of`.
Result<stored::Directory> load_frozen(View& view, uint64_t object, FrozenForm form = FrozenForm::sealed);
// The form that has this generation, if any has.
Result<stored::Directory> load_frozen(View& view, uint64_t object, std::optional<uint64_t> generation);
// `directory` is from `load_frozen`.
std::optional<stored::Entry> frozen_entry(View& view, uint64_t object, const stored::Directory& directory,
                                          std::string_view name);
// As `scan_entries`. It may stop early by itself, once it has visited an entry.
Result<bool> scan_frozen(View& view, uint64_t object, const stored::Directory& directory,
                         std::string_view after, const EntryVisitor& visit, Gaps* gaps);

proto::Lineage read_lineage(View& view, uint64_t directory);

}  // namespace wick::directory
