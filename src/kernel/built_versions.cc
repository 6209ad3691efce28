// This is alone in its file, so that the tests can link a program that passes for the next release.
#include "wick/version.h"

namespace wick {

VersionRange built_versions() { return {.oldest = 6, .newest = 7}; }

}  // namespace wick
