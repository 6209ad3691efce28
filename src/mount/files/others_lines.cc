#include "mount/files/others_lines.h"

#include "client/files/file_cache.h"
#include "client/files/open_file.h"

namespace wick::mount {
namespace {

// The log's writer waits while they are copied.
constexpr uint64_t kMostShown = 64 << 20;

}  // namespace

Result<bool> starts_with(const Client& client, const File& whole, const File& start) {
  // A file of one chunk has no tree of hashes.
  const uint64_t hashed = start.size > files::kChunkSize ? start.size / files::kChunkSize : 0;
  const files::OpenFile first = WICK_TRY(files::OpenFile::from(start));
  const files::OpenFile second = WICK_TRY(files::OpenFile::from(whole));
  auto& fetcher = client.session.file_cache().fetcher;
  for (uint64_t index = 0; index < hashed; ++index) {
    const files::Hash hash = WICK_TRY(fetcher.hash_at(first, {0, index}, client.timeout));
    if (hash != WICK_TRY(fetcher.hash_at(second, {0, index}, client.timeout))) return false;
    if (index % files::kFanOut == files::kFanOut - 1) client.session.loop().yield();
  }
  const uint64_t offset = hashed * files::kChunkSize;
  if (offset == start.size) return true;
  const Bytes end = WICK_TRY(Files(client).read(start, offset, start.size - offset));
  return end.view() == WICK_TRY(Files(client).read(whole, offset, start.size - offset)).view();
}

bool note_others_lines(const Client& client, Inode& inode, const File& theirs, const File& whole) {
  Writing& writing = *inode.writing;
  WICK_CHECK(writing.is_merged() && writing.changes().empty());
  // A follower's size and its writer's must agree.
  const bool is_read =
      !inode.readers.empty() || !std::ranges::all_of(inode.split_off, &std::weak_ptr<Inode>::expired);
  if (!writing.same_lines || !writing.draft || !is_read) return false;
  const File had = writing.same_lines->file;
  if (theirs.size < had.size || theirs.size - had.size + writing.same_lines->unshown.size() > kMostShown)
    return false;
  const bool has_grown = had.size == 0 || had.capability.same_object(theirs.capability) ||
                         starts_with(client, theirs, had).value_or(false);
  if (!has_grown) return false;
  const Result<Bytes> lines =
      theirs.size > had.size ? Files(client).read(theirs, had.size, theirs.size - had.size) : Bytes();
  // The last reader may have gone meanwhile.
  if (!lines || !writing.same_lines) return false;
  writing.same_lines->file = whole;
  writing.same_lines->hold = Files(client).hold(whole);
  writing.same_lines->unshown.append(lines->view());
  return true;
}

Result<std::optional<uint64_t>> show_others_lines(Inode& inode) {
  Writing& writing = *inode.writing;
  WICK_CHECK(writing.is_merged() && writing.changes().empty());
  const std::shared_ptr<Draft> draft = writing.draft;
  if (!draft) writing.same_lines.reset();
  if (!writing.same_lines || writing.same_lines->unshown.empty()) return std::nullopt;
  const uint64_t end = inode.entry.size;
  const std::string lines = std::exchange(writing.same_lines->unshown, {});
  if (!draft->write(end, lines)) writing.same_lines.reset();
  inode.entry.size = draft->size();
  writing.settle_at(inode.entry.size);
  return end;
}

}  // namespace wick::mount
