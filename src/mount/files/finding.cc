#include "mount/files/finding.h"

#include "client/names/shelves.h"
#include "mount/files/footing.h"
#include "mount/files/updates.h"

namespace wick::mount {
namespace {

// No inode has both a log's unsaved lines and those that another machine has added, so they are merged now.
Result<void> merge_shared_logs(Core& core, const Inode& parent, const std::string& name) {
  const std::vector<InodeRef> logs = core.drafts.unsaved_logs(parent, name);
  if (logs.empty()) return {};
  const std::optional<Entry> entry = WICK_TRY(find_entry(core, parent, name));
  for (const InodeRef& log : logs) {
    if (log->entry.version != (entry ? entry->version : 0) || logs.size() > 1 ||
        (log->writing && log->writing->is_merged()))
      WICK_TRY(core.drafts.publish_so_far(log));
  }
  return {};
}

// A draft that will replace its name needs no answer from the servers.
Result<void> update_if_open(Core& core, const Inode& parent, const std::string& name) {
  const auto may_be_behind = [](const InodeRef& each) {
    return each->handles > 0 && each->entry.version != 0 &&
           !(each->unpublished() && (each->writing->replaces() || each->writing->closing));
  };
  if (std::ranges::none_of(core.inodes.at_name(parent, name), may_be_behind)) return {};
  const std::optional<Entry> entry = WICK_TRY(find_entry(core, parent, name));
  return entry ? update_open_files(core, parent, *entry) : Result<void>();
}

// An edit follows its file within its folder, so the new name's openers must share its inode. False if there
// is none.
Result<bool> bring_renamed_edit(Core& core, const InodeRef& parent, const Entry& entry) {
  const InodeRef edit = core.drafts.edit_under_other_name(*parent, entry);
  if (!edit) return false;
  const auto turn = take_turn(core.loop, *edit);
  const std::optional<Entry> left = WICK_TRY(find_entry(core, *parent, std::string(edit->entry.name)));
  if (is_version_of(left, entry) || core.drafts.edit_under_other_name(*parent, entry) != edit) return false;
  core.inodes.move(*edit, parent, entry.name);
  edit->displaced = edit->writing->overtaken = false;
  return true;
}

// Finds out which of the name's drafts another machine's change has overtaken.
Result<void> notice_overtaking(Core& core, const Inode& parent, const std::string& name) {
  if (!core.drafts.any_open()) return {};
  for (const InodeRef& inode : core.inodes.at_name(parent, name)) {
    const uint64_t version = inode->entry.version;
    std::optional<Entry> entry;
    if (core.drafts.may_be_overtaken(*inode)) entry = WICK_TRY(find_entry(core, parent, name));
    // The entry may come from a save or a rename of this mount's own that has not been answered yet.
    Semaphore::Held turn;
    if (core.drafts.may_be_overtaken(*inode) && !is_ahead_of(entry, *inode))
      turn = take_turn(core.loop, *inode);
    if (inode->entry.version == version && inode->entry.name == name) core.drafts.note_entry(*inode, entry);
  }
  return {};
}

// A path that may not change the directory does not show its drafts, and waits for their closes instead.
bool is_written_by_another_path(Core& core, const Inode& parent, const std::string& name) {
  return std::ranges::any_of(core.inodes.at_name(parent, name), [&](const InodeRef& inode) {
    return inode->parent.get() != &parent && inode->writing &&
           (inode->writing->handles > 0 || inode->writing->is(DraftState::queued));
  });
}

}  // namespace

Result<std::optional<Entry>> find_entry(Core& core, const Inode& parent, const std::string& name) {
  auto found = WICK_TRY(core.read(
      [&](const Client& client) { return core.committer.lookup(client, parent.entry.capability, name); }));
  if (!found.value && name == kShelfName)
    return core.read([&](const Client& client) { return open_shelf(client, parent.entry.capability); });
  if (!found.value) return std::nullopt;
  found.value->name = name;
  place_show(parent, *found.value);
  return std::move(found.value);
}

Result<InodeRef> find_inode(Core& core, const InodeRef& parent, const std::string& name) {
  if (core.sink.prepare_lookup({parent, name})) return nullptr;
  WICK_TRY(merge_shared_logs(core, *parent, name));
  WICK_TRY(update_if_open(core, *parent, name));
  WICK_TRY(notice_overtaking(core, *parent, name));
  if (core.inodes.unpublished(*parent, name)) core.sink.wait_for_sent(*parent, name);
  if (InodeRef draft = core.inodes.unpublished(*parent, name)) return draft;
  if (is_written_by_another_path(core, *parent, name)) core.drafts.wait_for_closes();
  const std::optional<Entry> entry = WICK_TRY(find_entry(core, *parent, name));
  if (entry && WICK_TRY(bring_renamed_edit(core, parent, *entry))) return find_inode(core, parent, name);
  if (InodeRef draft = core.inodes.unpublished(*parent, name)) return draft;
  return entry && !core.sink.hides(*parent, name) ? core.inodes.find_or_add(parent, *entry) : nullptr;
}

}  // namespace wick::mount
