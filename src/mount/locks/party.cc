#include "mount/locks/party.h"

#include "mount/fuse/open_files.h"

namespace wick::mount {
namespace {

// A whole build may run under one lock, so what has ended is forgotten after this many additions.
constexpr size_t kSweepEvery = 256;

void add_open_file(Party::Files& files, const InodeRef& file) {
  if (!files.insert(file).second || files.size() % kSweepEvery != 0) return;
  std::erase_if(files, [](const std::weak_ptr<Inode>& each) {
    const InodeRef inode = each.lock();
    return !inode || !inode->writing;
  });
}

// /proc does not say which open of a file a descriptor is. That of the nearest ancestor to have one is taken.
// For an orphan, it is one whose opener has ended.
bool has_another_open(const Tree& tree, pid_t process, const Party& party) {
  const Processes& processes = tree.processes;
  const Inode& locked = *party.inode;
  std::set<pid_t> others;
  for (const InodeRef& version :
       locked.parent ? tree.inodes.at_name(*locked.parent, locked.entry.name) : std::vector{party.inode}) {
    for (const auto* handles : {&version->readers, &version->write_handles}) {
      for (const uint64_t handle : *handles) {
        if (!party.handles.contains(handle)) others.insert(processes.process_of(opener_in(handle)));
      }
    }
  }
  if (others.empty()) return false;
  bool is_taker = false;
  const auto has_opened_it = [&](pid_t each) {
    is_taker = party.takers.contains(each);
    return is_taker || others.contains(each);
  };
  if (processes.is_or_descends_from(process, has_opened_it)) return !is_taker;
  const auto has_ended = [&](pid_t each) { return processes.has_ended(each); };
  return std::ranges::any_of(others, has_ended) && !std::ranges::all_of(party.takers, has_ended);
}

}  // namespace

bool Party::covers(const Processes& processes, pid_t process) const {
  return processes.is_or_descends_from(
      process, [&](pid_t each) { return takers.contains(each) || sharers.contains(each); });
}

void Party::consider(const Tree& tree, pid_t process, const Possessions& has, const InodeRef& written) {
  if (takers.contains(process) || !has.has_open(*inode) || has_another_open(tree, process, *this)) return;
  if (sharers.insert(process).second && sharers.size() % kSweepEvery == 0)
    std::erase_if(sharers, [&](pid_t each) { return tree.processes.has_ended(each); });
  if (written) add_open_file(written_by_sharers, written);
}

void Party::note_childs_close(const InodeRef& file) { add_open_file(closed_by_children, file); }

bool Party::may_change(const Processes& processes, const InodeRef& file) const {
  return file->serial == inode->serial || written_by_sharers.contains(file) ||
         (takers_files.contains(file) && file->writing->is_mappable) ||
         std::ranges::any_of(file->writing->openers.processes(),
                             [&](pid_t writer) { return covers(processes, writer); });
}

}  // namespace wick::mount
