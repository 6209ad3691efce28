// A mount shows a writable link to a directory as a symlink, so that no remover of trees enters it. The
// symlink leads to the link's *hidden name* beside it, which is the directory, and is never listed.
//
// A stored name of that form wins. A hidden name may be longer than any stored one, which Linux allows.
#pragma once

#include <string_view>

namespace wick {

inline constexpr std::string_view kHiddenPrefix = ".wick-link.";

// A directory's snapshots are listed under this name while it has any. It too is never listed, and a stored
// one wins.
inline constexpr std::string_view kShelfName = ".snapshots";

// The name of the link that this would stand for. Empty if it has another form.
constexpr std::string_view link_name_in(std::string_view name) {
  if (!name.starts_with(kHiddenPrefix)) return {};
  name.remove_prefix(kHiddenPrefix.size());
  return name == "." || name == ".." ? std::string_view() : name;
}

}  // namespace wick
