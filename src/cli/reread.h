// Proves that the bytes which were read from a local file are ones that it had all at once. Its times cannot:
// they are coarse, and a write through a mapping need not set them. So the file is read a second time.
#pragma once

#include <sys/stat.h>

#include <string_view>
#include <vector>

#include "cli/command.h"

namespace wick::cli {

// Call it off the loop.
class Reread {
 public:
  // For each piece, just after it has been read from the descriptor.
  void note(int descriptor, std::string_view piece);
  // `before` is the status from before the first piece.
  Result<void> check(int descriptor, const struct stat& before, const Path& path) const;

 private:
  struct Piece {
    off_t offset = 0;
    size_t size = 0;
    uint64_t hash = 0;
  };

  std::vector<Piece> pieces_;
};

}  // namespace wick::cli
