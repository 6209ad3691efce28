// In place of the kernel's file of this name, this makes a `wick` that passes for the next release.
#include "wick/version.h"

namespace wick {

VersionRange built_versions() { return {.oldest = 7, .newest = 8}; }

}  // namespace wick
