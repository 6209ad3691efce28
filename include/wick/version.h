// The release. The build and the packages take their version from here.
#pragma once

namespace wick {

inline constexpr char kVersion[] = "0.3.0";

}  // namespace wick
