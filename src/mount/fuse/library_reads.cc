#include "mount/fuse/library_reads.h"

#include <cerrno>

#include "client/files/file_cache.h"
#include "client/files/reading.h"
#include "mount/fuse/page_reads.h"

namespace wick::mount {
namespace {

// A read that is repeated is cheaper from Linux's own pages.
constexpr uint64_t kMostTimesRead = 2;

// Linux must have no pages of it that differ, and none that it was given ahead.
bool may_be_offered(const Inode& inode) {
  return may_be_filled(inode) && inode.write_handles.empty() && !inode.has_stale_pages &&
         !inode.size_in_linux && !inode.emptied && inode.chunks_read && inode.chunks_read->given.empty() &&
         !inode.chunks_read->is_left_to_linux;
}

std::optional<files::Extent> extent_of(const preload::FileRead& read, const Inode& inode) {
  if (read.size == 0 || read.size > preload::kLongestOfferedRead || read.offset > inode.entry.size ||
      read.size > inode.entry.size - read.offset)
    return std::nullopt;
  return files::Extent{read.offset, read.offset + read.size};
}

// Does all that the read would have done in the mount, but give its bytes.
void note_hit(Tree& tree, const preload::FileRead& hit) {
  const InodeRef inode = tree.inodes.find(hit.inode);
  if (!inode || !inode->chunks_read || inode->writing) return;
  const auto file = files::OpenFile::from(inode->entry.file());
  const std::optional<files::Extent> read = extent_of(hit, *inode);
  if (!file || !read) return;
  ++tree.loop.counter("mount_library_hits_total");
  inode->chunks_read->bytes_by_library += read->size();
  if (inode->chunks_read->bytes_by_library > kMostTimesRead * file->size) leave_to_linux(tree, *inode);
  tree.inputs.read(*inode, *read);
  Session& session = tree.client.session;
  session.leases().use(group_of(file->capability.object));
  FileCache& cache = session.file_cache();
  for (const uint64_t chunk : read->chunks()) {
    const files::Extent part = read->within(files::Extent::of_chunk(chunk));
    cache.chunks.note_read(file->key({0, chunk}), part.begin % files::kChunkSize, part.size());
  }
  const files::Extent wanted = cache.patterns.note(*file, *read, /*is_miss=*/false).wanted;
  if (wanted.end > read->end)
    cache.fetcher.get_soon(*file, files::Extent{read->end, wanted.end}, tree.client.timeout);
}

}  // namespace

void leave_to_linux(Tree& tree, const Inode& inode) {
  if (inode.chunks_read) inode.chunks_read->is_left_to_linux = true;
  tree.offers.withdraw(inode.id);
}

Result<void> hear_of_reads(Tree& tree, Request& request, const InodeRef& inode,
                           const preload::ReadNews& news) {
  PageStores* stores = tree.offers.stores();
  if (stores == nullptr) return request.refuse(ENOTTY);
  if (news.wanted.size == 0) request.answer_with(fuse_ioctl_out{});
  for (const auto& hit : std::span(news.hits).first(std::min<uint64_t>(news.hit_count, news.hits.size())))
    note_hit(tree, hit);
  if (news.wanted.size == 0) return {};

  const std::optional<files::Extent> read = extent_of(news.wanted, *inode);
  if (news.wanted.inode != inode->id || !read || !may_be_offered(*inode)) return request.refuse(ENOTTY);
  const File saved = inode->entry.file();
  const files::OpenFile file = WICK_TRY(files::OpenFile::from(saved));
  if (!stores->prepare(file)) return request.refuse(ENOTTY);
  tree.old_reads.note_read(*inode);
  tree.inputs.read_exactly(*inode, *read);
  WICK_TRY(tree.read_bytes(
      [&](const Client& client) { return files::read_parts(client, saved, read->begin, read->size()); }));
  const std::shared_ptr<PageStore> store =
      WICK_TRY(tree.read([&](const Client& client) { return stores->to_offer(client, file); }));
  if (!may_be_offered(*inode) || inode->entry.capability != saved.capability ||
      !tree.offers.offer(inode->id, file, store))
    return request.refuse(ENOTTY);
  for (const uint64_t chunk : read->chunks())
    tree.client.session.file_cache().chunks.move_to_annex(file.key({0, chunk}));
  request.answer_with(fuse_ioctl_out{});
  return {};
}

}  // namespace wick::mount
