#include "cli/reread.h"

#include <unistd.h>
#include <xxhash.h>

#include "cli/local_file.h"
#include "platform/linux/descriptor.h"

namespace wick::cli {

void Reread::note(int descriptor, std::string_view piece) {
  const off_t end = lseek(descriptor, 0, SEEK_CUR);
  pieces_.push_back({end - std::ssize(piece), piece.size(), XXH3_64bits(piece.data(), piece.size())});
}

Result<void> Reread::check(int descriptor, const struct stat& before, const Path& path) const {
  const auto changed =
      fail(Code::version_conflict, "cannot save " + path.string() + ": it changed while it was read");
  struct stat after = {};
  if (fstat(descriptor, &after) != 0) return system_error("cannot read " + path.string());
  if (after.st_size != before.st_size || since_epoch(after.st_mtim) != since_epoch(before.st_mtim))
    return changed;
  // A file with no blocks, as in /proc and /sys, is made afresh for each read.
  if (after.st_blocks == 0) return {};
  std::vector<char> buffer;
  for (const Piece& piece : pieces_) {
    buffer.resize(piece.size);
    if (lseek(descriptor, piece.offset, SEEK_SET) < 0) return system_error("cannot read " + path.string());
    if (XXH3_64bits(buffer.data(), WICK_TRY(read_up_to(descriptor, buffer, path))) != piece.hash)
      return changed;
  }
  return {};
}

}  // namespace wick::cli
