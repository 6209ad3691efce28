#include "backup/drafts.h"

#include "client/files/hash_tree.h"

namespace wick::backup {
namespace {

constexpr size_t kChunksAtOnce = 16;

bool is_hole(const Hash& hash) {
  static const Hash zeros = files::sha256(std::string(files::kChunkSize, '\0'));
  return hash == zeros;
}

Result<void> fill_below(Pieces& pieces, files::Position position, const Hash& hash, Draft& draft,
                        uint64_t& done) {
  if (position.level == 0 && is_hole(hash)) return {};
  const Bytes bytes = WICK_TRY(pieces.read(hash));
  if (position.level == 0) {
    done += bytes.size();
    return draft.write(position.index * files::kChunkSize, bytes.view());
  }
  return parallel_for(pieces.loop(), bytes.size() / sizeof(Hash), position.level == 1 ? kChunksAtOnce : 1,
                      [&](size_t slot) -> Result<void> {
                        return fill_below(pieces,
                                          {position.level - 1, position.index * files::kFanOut + slot},
                                          WICK_TRY(files::child_hash(bytes, slot)), draft, done);
                      });
}

}  // namespace

Result<void> fill_draft(Pieces& pieces, const stored::Name& file, Draft& draft, uint64_t& done) {
  if (file.size() == 0) return {};
  WICK_TRY(fill_below(pieces, files::TreeShape(file.size()).root(), WICK_TRY(hash_from(file.content())),
                      draft, done));
  return draft.truncate(file.size());
}

}  // namespace wick::backup
