// A task's changes to an output are dropped if it fails, but a stamp that it has left stays. So it first
// marks the output's name as *outdated*, whether or not that has an entry.
//
// A version that builds on the last one still lacks those changes, so it clears only the marks of its own
// command. A marked name's entry says so too, and takes that along when it is renamed, linked, or removed and
// restored. Older hard links do not say so, and the name therefore recognises them when they arrive. Anything
// else that replaces the entry, removes it or sets its time clears all the marks.
//
// Only processors of release 0.4.0 give a command, or a trail. That is for a log, which is no longer held
// back, so any save clears such a mark.
#pragma once

#include "protocol/directory.pb.h"
#include "replica/group.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

// Earlier commands mark only the entry.
inline constexpr uint32_t kFirstFormatWithMarks = 4;

inline bool marks_outdated(const stored::Step& step) {
  return step.put().unfinished() && step.put().set_attributes();
}

stored::Marks marks_on(View& view, uint64_t object, const stored::Directory& directory,
                       std::string_view name);

// Tells of the marks that the command's attempts have left, other than this claimant's, if they have ended.
proto::LookupReply dropped_attempts(View& view, const stored::Marks& marks, uint64_t command,
                                    uint64_t claimant);

// Whether the step renames or links the very file that was outdated here, with the time that it had.
bool brings_outdated_file_back(View& view, const stored::Step& step, const stored::Directory& directory,
                               const std::optional<stored::Entry>& present);

// For these four, the caller stores the directory.
void add_mark(Transaction& transaction, const stored::Step& step, stored::Directory& directory,
              bool was_outdated);
// For a removal. False, with nothing done, unless the entry is outdated and has other names.
bool keep_marks_for_links(Transaction& transaction, const stored::Step& step, stored::Directory& directory,
                          const stored::Entry& entry);
// For a step that has changed its name. Returns whether the name is still outdated.
bool clear_marks(Transaction& transaction, const stored::Step& step, stored::Directory& directory,
                 bool was_outdated);
// For a directory that is being erased. False if there are more.
bool erase_page_of_marks(Transaction& transaction, uint64_t object, stored::Directory& directory);

}  // namespace wick::directory
