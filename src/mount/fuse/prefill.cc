#include "mount/fuse/prefill.h"

#include "mount/fuse/lookups.h"
#include "mount/fuse/open_files.h"
#include "protocol/prefill.h"

namespace wick::mount {

Result<void> Prefill::read(Tree& tree, Request& request, uint64_t /*offset*/, size_t size, bool plus) {
  if (!plus) return {};
  const auto lock = tree.kernel_cache.lock_held(directory_);
  if (tree.kernel_cache.checks_search()) refresh_mode(tree, *directory_);
  const uint64_t changes = directory_->directory->changes;
  std::deque<PrefillQueue::Name>& waiting = renewed_ ? *renewed_ : tree.inputs.to_prefill(*directory_);
  std::vector<Found> answers;
  for (size_t used = 0; !waiting.empty();) {
    used += ListingReply::record_size(waiting.front().name, plus);
    if (used > size) break;
    const PrefillQueue::Name next = std::move(waiting.front());
    waiting.pop_front();
    if (tree.outputs.may_cover(next.name)) continue;
    Found found = WICK_TRY(find(tree, directory_, next.name));
    if (!found.inode || found.inode->writing) continue;
    if (tree.replies.twins().is_in_doubt(tree.index, *directory_, found.inode->entry)) continue;
    if (next.will_be_read && found.inode->is(EntryKind::file)) to_be_read_.push_back(found.inode);
    answers.push_back(std::move(found));
  }
  // Finding a name can block, and the ones before it may have changed meanwhile.
  if (directory_->directory->changes != changes) return {};
  ListingReply reply(tree, request, directory_, size, plus);
  const uint64_t next = waiting.empty() ? kMoreToPrefill + 1 : kMoreToPrefill;
  for (const Found& found : answers) {
    const Inode& inode = *found.inode;
    if (inode.parent == directory_ && reply.has_room_for(inode.entry.name))
      reply.add(inode.entry, inode.number, found, next);
  }
  tree.loop.counter("mount_prefilled_names_total") += std::ssize(answers);
  reply.send();
  // The job will probably look for names that are not here, too.
  for (const Found& found : answers) tree.index.looked_up(*directory_, found.inode->entry.name);
  return {};
}

void Prefill::closed(Tree& tree) {
  for (const InodeRef& file : to_be_read_) tree.inputs.give_pages(tree.kernel_cache, file);
  for (const InodeRef& file : to_be_read_) {
    if (wants_pages(*file) && !give_pages(tree, *file)) return;
    // The job's own requests go first.
    tree.loop.yield();
  }
}

}  // namespace wick::mount
