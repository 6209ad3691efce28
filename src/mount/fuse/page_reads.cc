#include "mount/fuse/page_reads.h"

#include <cerrno>

#include "client/files/reading.h"
#include "mount/fuse/open_files.h"

namespace wick::mount {
namespace {

constexpr uint64_t kOnePage = 4096;

bool is_plainly_saved(const Inode& inode) { return !inode.writing && !inode.follows; }

// False if the request is still to be answered.
bool answer_with_fill(Tree& tree, Request& request, Inode& inode, uint64_t page, LinuxGuesses::Wider wider) {
  const File file = inode.entry.file();
  tree.inputs.read(inode, wider.pages);
  auto parts = tree.read_bytes([&](const Client& client) {
    return files::read_parts(client, file, wider.fetched.begin, wider.fetched.size());
  });
  if (!parts || !may_be_filled(inode) || inode.entry.capability != file.capability) return false;
  tree.kernel_cache.fills().answer(request, inode.id, page, wider.pages, *parts);
  return true;
}

}  // namespace

bool may_be_filled(const Inode& inode) {
  return is_plainly_saved(inode) && !inode.superseded && !inode.was_locked && !inode.shown_size;
}

Result<void> read_into_pages(Tree& tree, Request& request, const InodeRef& inode, files::Extent read) {
  if (is_plainly_saved(*inode) && tree.inputs.declines(request.thread(), *inode, read))
    return request.refuse(EAGAIN);
  if (may_be_filled(*inode) && tree.kernel_cache.fills().possible()) {
    const LinuxGuesses::Wider wider = tree.inputs.widen(request.thread(), *inode, read);
    if (wider.pages.size() > read.size() && answer_with_fill(tree, request, *inode, read.begin, wider))
      return {};
  }
  Result<void> given = read_file(tree, request, inode, read.begin, read.size());
  // No program sees the error of a read ahead, since Linux then asks for a page that it needs by itself.
  if (!given && given.error().code == Code::corrupt && read.size() > kOnePage) return request.refuse(EIO);
  return given;
}

}  // namespace wick::mount
