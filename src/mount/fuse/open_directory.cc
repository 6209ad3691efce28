#include "mount/fuse/open_directory.h"

#include <dirent.h>

#include <cstring>

#include "mount/fuse/attributes.h"

namespace wick::mount {

ListingReply::ListingReply(Tree& tree, Request& request, size_t size, bool plus)
    : tree_(tree), request_(request), plus_(plus), bytes_(size, '\0') {}

size_t ListingReply::record_size(std::string_view name, bool plus) {
  return (plus ? sizeof(fuse_entry_out) : 0) + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + name.size());
}

void ListingReply::add(const Entry& entry, uint64_t number, const InodeRef& inode, uint64_t next,
                       bool is_final) {
  char* record = bytes_.data() + std::exchange(used_, used_ + record_size(entry.name, plus_));
  if (inode) {
    new (record) fuse_entry_out(tree_.replies.describe(inode, is_final));
    given_.push_back(inode->id);
  }
  if (plus_) record += sizeof(fuse_entry_out);
  const fuse_dirent dirent = {.ino = number,
                              .off = next,
                              .namelen = static_cast<uint32_t>(entry.name.size()),
                              .type = IFTODT(type_of(entry.kind))};
  std::memcpy(record, &dirent, FUSE_NAME_OFFSET);
  std::ranges::copy(entry.name, record + FUSE_NAME_OFFSET);
}

void ListingReply::send() {
  if (request_.answer({bytes_.data(), used_})) return;
  for (const uint64_t id : given_) tree_.inodes.forget(id, 1);
}

}  // namespace wick::mount
