#include "mount/fuse/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "mount/fuse/lookups.h"

namespace wick::mount {

int refusal_by_mode(Tree& tree, const Request& request, Inode& inode, int access) {
  const auto allowed = [&] {
    const uint32_t mode = inode.entry.mode;
    if (request.user() == 0 && !tree.processes.for_job()) {
      return (access & X_OK) == 0 || inode.directory || (mode & 0111) != 0;
    }
    // Other users get in only where Linux has been told to check them.
    return request.user() != tree.inodes.uid() || (access & ~(mode >> 6)) == 0;
  };
  // A process that sits in a directory never looks it up again, so its mode may be old.
  if (!allowed() && inode.directory) refresh_mode(tree, inode);
  return allowed() ? 0 : EACCES;
}

int refusal_by_rights(const Inode& directory) {
  if (directory.entry.sealed) return EROFS;
  return directory.entry.capability.allows(kWrite) ? 0 : EACCES;
}

int refusal_to_change(const Inode& inode) {
  if (!inode.parent) return inode.directory ? refusal_by_rights(inode) : 0;
  if (inode.entry.is_reserved && !inode.parent->entry.capability.allows(kDestroy)) return EACCES;
  return refusal_by_rights(*inode.parent);
}

int refusal_to_unseat(const Place& place) {
  const auto [first, last] = place.parent->directory->children.equal_range(place.name);
  if (first == last) return 0;
  const Entry& newest = std::prev(last)->second->entry;
  if (newest.is_reserved && !place.parent->entry.capability.allows(kDestroy)) return EACCES;
  return newest.is_show && !newest.home ? EBUSY : 0;
}

int refusal_to_change_names(Tree& tree, const Request& request, Inode& directory) {
  const int refusal = refusal_by_rights(directory);
  return refusal != 0 ? refusal : refusal_by_mode(tree, request, directory, W_OK | X_OK);
}

Result<void> check_access(Tree& tree, Request& request, const InodeRef& inode, int access) {
  int refusal = 0;
  if ((access & W_OK) != 0)
    refusal = inode->directory ? refusal_by_rights(*inode) : refusal_to_change(*inode);
  return request.refuse(refusal != 0 ? refusal : refusal_by_mode(tree, request, *inode, access));
}

}  // namespace wick::mount
