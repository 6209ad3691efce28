#include "mount/fuse/links.h"

#include <algorithm>
#include <ranges>

#include "mount/fuse/lookups.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

// Linux keeps a symlink's text for good, so a link that has been renamed gets a new inode.
InodeRef symlink_to(Tree& tree, const InodeRef& link) {
  const Entry entry = as_shown(link->entry);
  InodeRef symlink = link->directory->symlink.lock();
  if (symlink && symlink->entry.content == entry.content) return symlink;
  symlink = tree.inodes.add(nullptr, entry);
  symlink->serial = Inodes::serial_of(*link->parent, entry);
  symlink->number = tree.inodes.number_of(*link->parent, entry);
  symlink->link = link;
  link->directory->symlink = symlink;
  return symlink;
}

Result<InodeRef> find_by_hidden_name(Tree& tree, const Place& place) {
  const std::string name(link_name_in(place.name));
  if (name.empty() || name.size() > kMaxNameSize) return nullptr;
  InodeRef found = WICK_TRY(find(tree, place.parent, name));
  tree.index.looked_up(*place.parent, name);
  return found && shows_as_symlink(found->entry) ? found : nullptr;
}

// Linux has just looked the name up, so only one with a link's inode costs another lookup.
Result<std::optional<Entry>> link_at(Tree& tree, const Place& place) {
  if (std::ranges::none_of(tree.inodes.at_name(*place.parent, place.name), shows_as_symlink, &Inode::entry))
    return std::nullopt;
  const InodeRef found = WICK_TRY(find(tree, place.parent, place.name));
  return found && shows_as_symlink(found->entry) ? std::optional(found->entry) : std::nullopt;
}

// A stored name of that form wins, and an output must wait for its task's end.
Result<bool> stands_for_link(Tree& tree, const Place& place, std::string_view points_to) {
  if (link_name_in(points_to) != place.name || tree.outputs.holds(place)) return false;
  tree.drafts.wait_for_releases();
  return points_to.size() > kMaxNameSize || !WICK_TRY(find(tree, place.parent, std::string(points_to)));
}

Result<std::optional<Entry>> restore_link(Tree& tree, const Place& place, uint64_t if_version) {
  const Result<std::vector<PastEntry>> history = Names(tree.client).history(place.target());
  if (!history && is_outage(history.error())) return fail(history.error());
  if (!history) return std::nullopt;
  const auto latest_first = *history | std::views::reverse;
  const auto last = std::ranges::find_if(latest_first, shows_as_symlink, &PastEntry::entry);
  if (last == latest_first.end()) return std::nullopt;
  Result<Entry> link = tree.committer.change(place.target(), NameChange::Restore{last->entry.version},
                                             {.if_version = if_version});
  if (!link && link.error().code == Code::version_conflict && if_version == 0) return fail(Code::exists);
  return WICK_TRY(std::move(link));
}

}  // namespace

Entry as_shown(Entry entry) {
  if (!shows_as_symlink(entry)) return entry;
  return {.name = entry.name,
          .version = entry.version,
          .kind = EntryKind::symlink,
          .mode = 0777,
          .modified = entry.changed,
          .content = std::string(kHiddenPrefix) + entry.name,
          .serial = entry.serial,
          .changed = entry.changed};
}

Result<InodeRef> inode_to_show(Tree& tree, const Place& place, const InodeRef& found) {
  if (!found) return find_by_hidden_name(tree, place);
  return shows_as_symlink(found->entry) && found->parent ? symlink_to(tree, found) : found;
}

Result<bool> is_hidden_name(Tree& tree, const Place& place) {
  if (!WICK_TRY(find_by_hidden_name(tree, place))) return false;
  return place.name.size() > kMaxNameSize || !WICK_TRY(find(tree, place.parent, place.name));
}

Result<bool> remove_link(Tree& tree, const Place& place) {
  const std::optional<Entry> link = WICK_TRY(link_at(tree, place));
  if (!link) return false;
  tree.drafts.wait_for_releases();
  tree.behind.queue().flush();
  WICK_TRY(tree.committer.change(place.target(), Removal::only_directory, {.if_version = link->version}));
  for (const InodeRef& inode : tree.inodes.at_name(*place.parent, place.name)) {
    if (inode->directory) Inodes::unlink(*inode);
  }
  return true;
}

Result<bool> swaps_link_and_file(Tree& tree, const Place& from, const Place& to) {
  const bool replaces_link = WICK_TRY(link_at(tree, to)).has_value();
  if (!replaces_link && (tree.outputs.holds(to) || !WICK_TRY(link_at(tree, from)))) return false;
  const Place& other = replaces_link ? from : to;
  const InodeRef file = WICK_TRY(find(tree, other.parent, other.name));
  return file && !file->directory;
}

Result<InodeRef> link_for_symlink(Tree& tree, const Place& place, std::string_view points_to) {
  if (!WICK_TRY(stands_for_link(tree, place, points_to))) return nullptr;
  const std::optional<Entry> link = WICK_TRY(restore_link(tree, place, 0));
  return link ? symlink_to(tree, tree.inodes.add(place.parent, *link)) : nullptr;
}

Result<bool> becomes_link(Tree& tree, const Place& from, const Place& to, bool may_replace) {
  const auto has_hidden_name = [&](const InodeRef& inode) {
    return inode->is(EntryKind::symlink) && link_name_in(inode->entry.content) == to.name;
  };
  if (std::ranges::none_of(tree.inodes.at_name(*from.parent, from.name), has_hidden_name)) return false;
  const InodeRef moved = WICK_TRY(find(tree, from.parent, from.name));
  if (!moved || !has_hidden_name(moved) || !WICK_TRY(stands_for_link(tree, to, moved->entry.content)))
    return false;
  const InodeRef there = WICK_TRY(find(tree, to.parent, to.name));
  if (there && may_replace && shows_as_symlink(there->entry)) return true;
  if (there && (!may_replace || !there->is(EntryKind::symlink))) return false;
  return WICK_TRY(restore_link(tree, to, there ? there->entry.version : 0)).has_value();
}

Result<InodeRef> link_again(Tree& tree, const Inode& symlink, const Place& place) {
  tree.drafts.wait_for_releases();
  const Entry& link = symlink.link->entry;
  Result<Entry> made =
      tree.committer.change(place.target(), link.capability, {.if_version = 0, .mode = link.mode});
  if (!made && made.error().code == Code::version_conflict) return fail(Code::exists);
  return symlink_to(tree, tree.inodes.add(place.parent, WICK_TRY(std::move(made))));
}

}  // namespace wick::mount
