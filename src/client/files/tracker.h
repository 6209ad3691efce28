// Which of a file's holders keeps the map of the peers that have a chunk.
#pragma once

#include <algorithm>

#include "client/files/open_file.h"

namespace wick::files {

inline ServerId tracker_of(const OpenFile& file, uint64_t chunk) {
  const Places& places = file.content.places;
  return places.empty() ? 0 : places[file.turn(chunk) % std::min(kCopies, places.size())];
}

}  // namespace wick::files
