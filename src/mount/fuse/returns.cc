#include "mount/fuse/returns.h"

#include "protocol/prefill.h"

namespace wick::mount {

bool answer_returner(Tree& tree, Request& request, const Inode& parent, const std::string& name) {
  const InodeRef inode = tree.linux_names.take_back(request.thread(), parent, name);
  if (inode) tree.replies.answer(request, inode);
  return inode != nullptr;
}

Result<void> ReturnListing::read(Tree& tree, Request& request, uint64_t /*offset*/, size_t size, bool plus) {
  if (!plus) return {};
  ListingReply reply(tree, request, size, plus);
  for (auto name = tree.linux_names.next_in(*directory_, ""); name && reply.has_room_for(*name);) {
    const InodeRef inode = tree.linux_names.take_back(request.thread(), *directory_, *name);
    const Entry entry = {.name = *name, .kind = inode->entry.kind};
    name = tree.linux_names.next_in(*directory_, *name);
    reply.add(entry, inode->number, inode, name ? kMoreToPrefill : kMoreToPrefill + 1);
  }
  reply.send();
  return {};
}

}  // namespace wick::mount
