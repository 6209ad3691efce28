// Reading a directory's history. entries.h says what is in it.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// `busy` while the name is held, since a version may be about to enter its history. With no name, while any
// is.
Result<stored::Directory> open_history(View& view, const Call& call, std::string_view name);

// Whether it is a link to a directory that somebody with more authority has removed or replaced. The caller
// may then neither restore it nor see its capability.
bool is_taken_away(const std::optional<proto::Author>& caller, Rights held, const stored::PastEntry& past);
// The same for an entry of a frozen directory.
bool is_taken_away(const std::optional<proto::Author>& caller, Rights held, const stored::Entry& entry);
std::unexpected<Error> taken_away(std::string_view name);
void withhold_if_taken_away(const Call& call, const stored::PastEntry& past, proto::NameEntry& shown);

// Whether the record at `key` is of a file or symlink that was renamed within its directory, and whose name
// has had another since. That is how Blender and many editors save, so it counts as an earlier version of the
// name. No other event shows or restores its entry, which may have gone out of the reader's reach.
bool is_followed(View& view, std::string_view key, GroupId group, const stored::PastEntry& past);

Result<proto::HistoryReply> read_history(NameGroup& names, const Call& call,
                                         const proto::HistoryRequest& request);

}  // namespace wick::directory
