// Where shows are, in every user's name space.
#pragma once

#include <string_view>

namespace wick {

inline constexpr std::string_view kShowsFolder = "shows";

}  // namespace wick
