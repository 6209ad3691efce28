#include "mount/files/handles.h"

#include <fcntl.h>

#include <cerrno>

#include "mount/files/followers.h"
#include "mount/files/footing.h"
#include "mount/files/updates.h"

namespace wick::mount {
namespace {

// Whether a writer must look the name up again, so as not to start a second draft or move a follower's lines.
bool needs_other_inode(Core& core, Inode& inode, int flags) {
  if (inode.superseded || (inode.writing && inode.writing->spoiled())) return true;
  const InodeRef draft = core.inodes.unpublished(*inode.parent, inode.entry.name);
  if (draft && draft.get() != &inode) return true;
  // A declared output is not merged while its job runs, so its lines never move.
  if ((flags & O_APPEND) == 0 || inode.handles == 0 || inode.being_written() ||
      core.sink.covers({inode.parent, inode.entry.name}) || core.retries.awaits_writer(inode))
    return false;
  inode.superseded = inode.follows_log = true;
  core.pages.drop_attributes(inode);
  return true;
}

// A call that seems to extend the file may have to cut what another machine has added. It does if nobody can
// tell.
uint64_t saved_size(Core& core, const Inode& inode, uint64_t wanted) {
  const Place place = {inode.parent, inode.entry.name};
  if (wanted < inode.entry.size || wanted == 0 || !place.parent || inode.entry.version == 0 ||
      inode.writing->replaces())
    return 0;
  const auto found = core.read([&](const Client& client) {
    return core.committer.lookup(client, place.parent->entry.capability, place.name);
  });
  if (!found) return UINT64_MAX;
  return is_version_of(found->value, inode.entry) ? found->value->size : 0;
}

}  // namespace

Access access_for(int flags) {
  const int mode = flags & O_ACCMODE;
  if (mode == O_RDONLY && (flags & O_CREAT) == 0) return Access::read;
  return mode == O_WRONLY && (flags & O_APPEND) != 0 ? Access::append : Access::write;
}

bool sends_open_back(Core& core, Call& call, Inode& inode, Access access, const Result<void>& readable) {
  // The name may have been given the file's new capability since Linux looked it up.
  const bool revoked = !readable && readable.error().code == Code::bad_capability;
  if (!revoked && !inode.emptied && access != Access::read) return false;
  const bool retry = core.retries.is_retry(call, &inode);
  if ((revoked || inode.emptied) && !retry) return core.retries.ask_for(call, &inode).has_value();
  if (inode.emptied) return call.refuse(ESTALE).has_value();
  const InodeRef own = readable && !retry ? inode_for_follower(core, call.thread(), inode) : nullptr;
  return own && core.retries.send_to(call, own);
}

void add_handle(Core& core, Inode& inode) {
  if (inode.handles++ == 0 && inode.entry.version != 0 && draft_of(inode) == nullptr)
    inode.hold = Files(core.client).hold(inode.entry.file());
}

bool add_writer(Core& core, Call& call, Inode& inode, int flags, uint64_t handle) {
  core.drafts.wait_to_open(&inode);
  if (inode.entry.links > 1) return !call.refuse(EPERM);
  const bool retry = core.retries.is_retry(call, &inode);
  if (!retry && inode.parent && needs_other_inode(core, inode, flags))
    return !core.retries.ask_for(call, &inode);
  if (inode.emptied || inode.follows) return !call.refuse(ESTALE);
  if (!inode.writing) inode.superseded = false;
  add_handle(core, inode);
  core.drafts.open(inode, call.thread(), flags, handle);
  const InodeRef parent = inode.parent;
  if (!parent) return core.pages.outwait_fills(inode);
  // An open of one of the name's other inodes may be on its way.
  for (const InodeRef& other : core.inodes.at_name(*parent, inode.entry.name))
    other->superseded |= other->is(EntryKind::file) && !other->being_written();
  adopt_followers(core, inode);
  // A late fill would undo a write.
  return core.pages.outwait_fills(inode);
}

InodeRef add_new_file(Core& core, const Call& call, const Place& place, NewFile file) {
  Entry entry = {.name = place.name, .kind = EntryKind::file, .mode = file.mode};
  entry.modified = entry.changed = core.committer.wall_time();
  entry.serial = Inodes::new_serial(core.loop);
  InodeRef inode = core.inodes.add(place.parent, entry);
  core.inodes.note_own_change(*place.parent, entry.changed);
  add_handle(core, *inode);
  Writing& writing = core.drafts.open(*inode, call.thread(), file.flags, file.handle);
  writing.reservation = std::move(file.reservation);
  writing.hides_entry = file.hides_entry;
  if ((file.flags & O_TRUNC) != 0) writing.replace_any_version();
  core.drafts.create(*inode);
  writing.losses.note_emptying(file.handle);
  return inode;
}

Result<void> after_write(Core& core, Inode& inode, const Write& write, std::optional<uint64_t> offset,
                         bool was_heard) {
  if (was_heard && offset == write.offset) return {};
  // Linux does not know where the bytes are. It keeps their pages locked until it has been answered.
  const uint64_t from = std::min(offset.value_or(write.offset), write.offset);
  WICK_TRY(core.pages.drop(inode, from, 0, core.client.deadline()));
  return tell_linux(core, inode);
}

Result<bool> truncate_by_handle(Core& core, Call& call, Inode& inode, uint64_t size, uint64_t handle) {
  return core.drafts.truncate(inode, call, size, handle, saved_size(core, inode, size));
}

Result<void> release_file(Core& core, const InodeRef& inode, uint64_t handle) {
  Result<void> outcome =
      access_in(handle) != Access::read ? core.drafts.release(*inode, handle) : Result<void>();
  if (--inode->handles == 0) {
    inode->hold = nullptr;
    inode->split_from = nullptr;
    // Linux may keep the inode for good, and the servers would keep the draft's bytes as long. But a writer
    // that has been sent back once may have been given this inode, and cannot be sent on.
    if (Writing* writing = inode->writing.get();
        writing != nullptr && inode->superseded &&
        (writing->is(DraftState::saved) ? !core.retries.awaits_writer(*inode)
                                        : writing->spoiled() && !core.processes.for_job())) {
      inode->emptied = true;
      writing->draft = nullptr;
      writing->hold = nullptr;
      writing->same_lines.reset();
    }
  }
  return outcome;
}

}  // namespace wick::mount
