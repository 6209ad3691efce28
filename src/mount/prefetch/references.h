// Finds the paths that a text file mentions: a source's headers, a scene's textures, a script's programs.
#pragma once

#include <string_view>
#include <vector>

namespace wick::mount {

// It knows no language. A path is a run of the letters that file names usually have, and either stands in
// quotes or angle brackets, or has a slash, or is alone on its line. Nothing if `text` is not text.
std::vector<std::string_view> references_in(std::string_view text);

}  // namespace wick::mount
