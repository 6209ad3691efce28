// Paths that come from a mount, as by `getcwd`, may have the hidden names of links in them.
#pragma once

#include <string>
#include <string_view>

#include "protocol/hidden_names.h"
#include "wick/names.h"

namespace wick {

// A link that may not change its directory needs no protection, and a mount shows it as that directory.
inline bool is_writable_link(const Entry& entry) {
  return entry.kind == EntryKind::directory && !entry.home && entry.capability.allows(kWrite);
}
// A mount leaves `is_show` set only under its own /shows, so that removing a user's folder spares their
// shows.
inline bool shows_as_symlink(const Entry& entry) { return is_writable_link(entry) && !entry.is_show; }

inline bool may_have_hidden_names(std::string_view path) { return path.contains(kHiddenPrefix); }

// The target's text, with each link under its own name. Only a name of the hidden form costs lookups.
Result<std::string> without_hidden_names(const Client& client, const Capability& root, std::string_view text);

}  // namespace wick
