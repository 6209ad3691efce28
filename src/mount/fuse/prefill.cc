#include "mount/fuse/prefill.h"

#include "mount/fuse/lookups.h"
#include "mount/fuse/open_files.h"
#include "mount/fuse/permissions.h"
#include "mount/fuse/sealed.h"
#include "protocol/prefill.h"

namespace wick::mount {

Result<void> Prefill::read(Tree& tree, Request& request, uint64_t /*offset*/, size_t size, bool plus) {
  if (!plus) return {};
  const auto lock = tree.kernel_cache.lock_held(directory_);
  const bool is_final = lies_in_sealed_tree(*directory_);
  std::deque<std::string>& waiting = tree.inputs.to_prefill(*directory_);
  std::vector<InodeRef> answers;
  for (size_t used = 0; !waiting.empty();) {
    used += ListingReply::record_size(waiting.front(), plus);
    if (used > size) break;
    const std::string name = std::move(waiting.front());
    waiting.pop_front();
    if (tree.outputs.may_cover(name)) continue;
    InodeRef found = WICK_TRY(find(tree, directory_, name));
    if (!found || !found->is(EntryKind::file) || found->writing) continue;
    if (tree.replies.twins().is_in_doubt(tree.index, *directory_, found->entry)) continue;
    to_be_read_.push_back(found);
    answers.push_back(std::move(found));
  }
  // A folder can be listed without the right to search it.
  const bool may_search = refusal_by_mode(tree, request, *directory_, X_OK) == 0;
  ListingReply reply(tree, request, size, plus);
  const uint64_t next = waiting.empty() ? kMoreToPrefill + 1 : kMoreToPrefill;
  for (const InodeRef& file : answers) {
    // Finding a name can block, and the ones before it may have changed meanwhile.
    if (file->parent != directory_ || file->superseded || !reply.has_room_for(file->entry.name)) continue;
    reply.add(file->entry, file->number, file, next, may_search && is_final);
  }
  tree.loop.counter("mount_prefilled_names_total") += std::ssize(answers);
  reply.send();
  // The job will probably look for names that are not here, too.
  for (const InodeRef& file : answers) tree.index.looked_up(*directory_, file->entry.name);
  return {};
}

void Prefill::closed(Tree& tree) {
  // Storing this much would hold the loop for longer than handing it to a helper does.
  constexpr uint64_t kWorthAHelper = 48 << 10;
  for (const InodeRef& file : to_be_read_) {
    tree.inputs.give_pages(tree.kernel_cache, file);
    if (wants_pages(*file) && file->entry.size >= kWorthAHelper && tree.inputs.pages().may_give(*file))
      tree.inputs.pages().give(tree.kernel_cache, file, {0});
  }
  for (const InodeRef& file : to_be_read_) {
    if (wants_pages(*file) && !give_pages(tree, *file)) return;
    // The job's own requests go first.
    tree.loop.yield();
  }
}

}  // namespace wick::mount
