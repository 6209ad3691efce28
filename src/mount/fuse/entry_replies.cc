#include "mount/fuse/entry_replies.h"

#include <sys/stat.h>

namespace wick::mount {
namespace {

constexpr Duration kNewDirectory = 250ms;
// An inode takes about a quarter of this.
constexpr size_t kCacheBytesForEachInode = 2048;
constexpr size_t kFewestInodes = 1024;

}  // namespace

EntryReplies::EntryReplies(Session& session, Inodes& inodes, KernelCache& kernel_cache, Committer& committer,
                           const Drafts& drafts, const DeclaredOutputs& outputs)
    : loop_(session.loop()),
      inodes_(inodes),
      kernel_cache_(kernel_cache),
      committer_(committer),
      drafts_(drafts),
      outputs_(outputs),
      most_inodes_(std::max(session.options().file_cache_bytes / kCacheBytesForEachInode, kFewestInodes)) {}

Instant EntryReplies::name_for_linux(const Request& request, const Inode& parent, const std::string& name,
                                     const Found& found) {
  if (const InodeRef& inode = found.inode) {
    const bool is_open = inode->writing && !inode->writing->is(DraftState::queued);
    if (is_open || (!found.claimed && (inode->uncached_until > loop_.now() || inode->writing))) return {};
    // A directory that has only just been made may be a lock, which will soon be removed again.
    if (inode->directory && !found.claimed &&
        std::abs(committer_.wall_time() - inode->entry.changed) < kNewDirectory.count() &&
        !committer_.has_claimed(inode->entry.capability)) {
      return {};
    }
  }
  // A writer may have an older version open, and its next write must show.
  const auto is_open = [](const InodeRef& inode) { return inode->writing && inode->writing->handles > 0; };
  if (drafts_.any_open() && std::ranges::any_of(inodes_.at_name(parent, name), is_open)) return {};
  if (kernel_cache_.expects_change(parent, name, !found.inode)) return {};
  if (outputs_.must_be_asked(name, found.inode.get())) return {};
  const Instant fresh_until = for_linux(request, found.fresh_until);
  if (!kernel_cache_.checks_search()) return fresh_until;
  // Linux does not check the directory's search bit for a name that it has cached.
  const bool searchable = (parent.entry.mode & S_IXUSR) != 0;
  return std::min(fresh_until, searchable ? parent.directory->mode_fresh_until : Instant());
}

std::array<TimeoutField, 2> EntryReplies::describe(const Request& request, const InodeRef& parent,
                                                   const std::string& name, const Found& found,
                                                   fuse_entry_out& out) {
  Instant attributes_fresh_until = {};
  if (const InodeRef& inode = found.inode) {
    if (!inode->directory) {
      if (!outputs_.may_cover(name) && !is_counted(inode->entry)) attributes_fresh_until = kNever;
    } else if (const auto time = committer_.known_directory_time(inode->entry.capability)) {
      Inodes::note_servers_time(*inode, time->value, drafts_.may_change(*inode));
      if (!drafts_.may_change(*inode))
        attributes_fresh_until = for_linux(request, std::min(found.fresh_until, time->fresh_until));
      kernel_cache_.record_attributes(request.thread(), inode, attributes_fresh_until);
    }
    inodes_.remember(inode);
    kernel_cache_.limit_inodes(most_inodes_);
    out.nodeid = inode->id;
    out.attr = inodes_.attributes(*inode);
  }
  const Instant name_fresh_until = name_for_linux(request, *parent, name, found);
  kernel_cache_.record(request.thread(), parent, name, name_fresh_until, found.inode);
  return {{{&out.entry_valid, &out.entry_valid_nsec, name_fresh_until},
           {&out.attr_valid, &out.attr_valid_nsec, attributes_fresh_until}}};
}

Instant EntryReplies::for_linux(const Request& request, Instant fresh_until) {
  return request.thread() == 0 || suspend_notice_.given(loop_.now()) ? Instant() : fresh_until;
}

bool EntryReplies::answer(Request& request, const InodeRef& parent, const std::string& name,
                          const Found& found) {
  fuse_entry_out out = {};
  const bool taken = request.answer_with(out, describe(request, parent, name, found, out));
  if (!taken) inodes_.forget(out.nodeid, 1);
  return taken;
}

}  // namespace wick::mount
