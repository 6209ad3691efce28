// The show to which a folder belongs.
#pragma once

#include <string>
#include <string_view>

namespace wick {

// SHOW for a plain path at or under /shows/SHOW, and otherwise empty.
inline std::string show_at(std::string_view path) {
  constexpr std::string_view kShows = "/shows/";
  if (!path.starts_with(kShows)) return {};
  path.remove_prefix(kShows.size());
  return std::string(path.substr(0, path.find('/')));
}

}  // namespace wick
