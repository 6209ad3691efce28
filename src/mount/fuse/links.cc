#include "mount/fuse/links.h"

#include <algorithm>

#include "mount/fuse/lookups.h"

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

Result<void> make_way_past_link(Tree& tree, const Place& from, const Place& to) {
  if (!WICK_TRY(link_at(tree, to))) return {};
  const InodeRef moved = WICK_TRY(find(tree, from.parent, from.name));
  if (!moved) return fail(Code::not_found);
  if (!moved->directory) WICK_TRY(remove_link(tree, to));
  return {};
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
