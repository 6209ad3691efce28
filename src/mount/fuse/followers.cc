#include "mount/fuse/followers.h"

#include "client/files/file_cache.h"
#include "client/files/open_file.h"
#include "mount/fuse/open_files.h"

namespace wick::mount {
namespace {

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

bool may_follow(const Inode& older, const Entry& newer) {
  return older.handles > 0 && !older.writing && !older.passthrough && older.entry.serial == newer.serial &&
         older.entry.version < newer.version && older.entry.size < newer.size;
}

void extend_older_versions(Tree& tree, const Inode& opened) {
  if (!opened.parent || opened.unpublished()) return;
  const Entry newer = opened.entry;
  for (const InodeRef& older : tree.inodes.at_name(*opened.parent, newer.name)) {
    if (!may_follow(*older, newer)) continue;
    const auto turn = take_turn(tree.loop, *older);
    const File had = older->entry.file();
    if (!may_follow(*older, newer) || !starts_with(tree.client, newer.file(), had).value_or(false)) continue;
    if (!may_follow(*older, newer) || older->entry.capability != had.capability ||
        older->entry.name != newer.name)
      continue;
    older->superseded = true;
    older->entry = newer;
    older->hold = Files(tree.client).hold(newer.file());
    older->shown_size = older->shown_size.value_or(had.size);
    if (!tree.kernel_cache.drop_pages(*older, *older->shown_size, 0, tree.client.deadline())) continue;
    older->shown_size.reset();
    tree.kernel_cache.drop_attributes(*older);
  }
}

// A file that is locked keeps its number, by which its programs know that they have locked the right one.
bool is_left_behind(Tree& tree, pid_t thread, const Inode& opened) {
  if (!opened.parent || opened.superseded || thread == 0) return false;
  const std::vector<InodeRef> versions = tree.inodes.at_name(*opened.parent, opened.entry.name);
  const auto is_stuck = [&](const InodeRef& older) {
    const bool is_merged = older->writing && older->writing->origin == Origin::merged;
    const bool differs =
        is_merged || opened.unpublished() || !older->entry.capability.same_object(opened.entry.capability);
    return older->id < opened.id && older->number == opened.number && differs &&
           std::ranges::count(older->readers, thread, opener_in) > 0;
  };
  return std::ranges::any_of(versions, is_stuck) && std::ranges::none_of(versions, &Inode::was_locked);
}

}  // namespace

void let_follow(Tree& tree, pid_t thread, Inode& opened) {
  extend_older_versions(tree, opened);
  if (!is_left_behind(tree, thread, opened)) return;
  tree.index.will_change(opened);
  opened.number = Inodes::new_serial(tree.loop);
  tree.inodes.give_serial(opened, opened.serial);
  if (opened.writing) opened.writing->writers.renumber(opened.number);
  tree.kernel_cache.drop_attributes(opened);
}

}  // namespace wick::mount
