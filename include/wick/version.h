// The release. The build and the packages take their version from here.
#pragma once

#include <cstdint>

namespace wick {

inline constexpr char kVersion[] = "0.6.0";

// One number covers the packets, the messages and the stored formats.
using ProtocolVersion = uint8_t;

struct VersionRange {
  ProtocolVersion oldest = 0;
  ProtocolVersion newest = 0;

  bool contains(uint32_t version) const { return oldest <= version && version <= newest; }
  bool operator==(const VersionRange&) const = default;
};

// The versions that this build speaks.
VersionRange built_versions();

}  // namespace wick
