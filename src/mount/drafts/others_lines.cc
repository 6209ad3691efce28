#include "mount/drafts/others_lines.h"

#include <sys/stat.h>

#include "client/files/file_cache.h"
#include "client/files/open_file.h"

namespace wick::mount {
namespace {

// The log's writer waits while they are copied.
constexpr uint64_t kMostShown = 64 << 20;

// Linux puts an append through its pages at the size that it knows, where a reader would see it for a moment.
bool is_written_through_pages(const Inode& inode) {
  return inode.writing->writers.is_mappable() || (inode.entry.mode & (S_ISUID | S_ISGID)) != 0;
}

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

bool show_others_lines(const Client& client, KernelCache& kernel_cache, Inode& inode, const File& theirs,
                       const File& whole) {
  Writing& writing = *inode.writing;
  const std::shared_ptr<Draft> draft = writing.draft;
  WICK_CHECK(writing.origin == Origin::merged && writing.appended_from == inode.entry.size);
  if (!writing.same_lines || !draft || inode.readers.empty() || is_written_through_pages(inode)) return false;
  const File had = writing.same_lines->file;
  if (theirs.size < had.size || theirs.size - had.size > kMostShown) return false;
  const bool has_grown = had.size == 0 || had.capability.same_object(theirs.capability) ||
                         starts_with(client, theirs, had).value_or(false);
  if (!has_grown) return false;
  bool shown = true;
  if (theirs.size > had.size) {
    const Result<Bytes> lines = Files(client).read(theirs, had.size, theirs.size - had.size);
    shown = lines && draft->write(inode.entry.size, lines->view());
    // Linux hears of the new size only once it has dropped the zeros that fill the old last page.
    shown =
        kernel_cache.drop_pages(inode, static_cast<off_t>(inode.entry.size), 0, client.deadline()) && shown;
    inode.entry.size = writing.appended_from = draft->size();
    kernel_cache.drop_attributes(inode);
  }
  writing.same_lines.reset();
  if (shown && writing.draft) writing.same_lines = {whole, Files(client).hold(whole)};
  return shown;
}

}  // namespace wick::mount
