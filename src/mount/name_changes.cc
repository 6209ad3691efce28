#include "mount/name_changes.h"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <ranges>

#include "mount/permissions.h"

namespace wick::mount {
namespace {

// Runs a change, which returns whether Linux took its answer. If Linux did not hear of a change that may have
// happened, it must forget those names.
template <typename Change>
Result<void> change_names(Tree& tree, Request& request, const Place& first, const Place& second,
                          Change change) {
  const auto open = tree.open_changes.begin();
  for (const Place* place : {&first, &second}) {
    if (const int refusal = refusal_to_change_names(tree, request, *place->parent))
      return request.refuse(refusal);
  }
  {
    const auto first_lock = tree.kernel_cache.lock_held(first.parent);
    const auto second_lock = tree.kernel_cache.lock_held(second.parent);
    const auto yielding = tree.lock_holders.add(request);
    const Result<bool> heard = change();
    if (heard && *heard) return {};
    if (!heard) {
      tree.open_changes.failed(first.name, heard.error());
      request.refuse(heard.error());
      if (heard.error().code != Code::outcome_unknown) return {};
    }
  }
  for (const Place* place : {&first, &second}) tree.kernel_cache.drop(*place->parent, place->name);
  return {};
}

template <typename Make>
Result<void> make_entry(Tree& tree, Request& request, const Place& place, Make make) {
  return change_names(tree, request, place, place, [&]() -> Result<bool> {
    Entry entry = WICK_TRY(make(Names(tree.client)));
    entry.name = place.name;
    tree.kernel_cache.changed(place.parent, place.name);
    place.parent->directory->cached_names.erase(place.name);
    return tree.answer_entry(request, place.parent, place.name, {tree.inodes.add(place.parent, entry)});
  });
}

// The inodes at a name, once their changes in progress have ended, and with no more starting.
struct Stilled {
  Stilled(Tree& tree, const Place& place) : inodes(tree.inodes.at_name(*place.parent, place.name)) {
    for (const InodeRef& inode : inodes) turns.push_back(take_turn(tree.loop, *inode));
    draft = tree.inodes.unpublished(*place.parent, place.name);
  }

  bool has_drafts_inside() const {
    return std::ranges::any_of(inodes, [](const InodeRef& inode) {
      return inode->directory &&
             std::ranges::any_of(inode->directory->children | std::views::values, &Inode::unpublished);
    });
  }
  bool draft_never_saved() const { return draft && draft->entry.version == 0; }
  void unlink() const {
    for (const InodeRef& inode : inodes) Inodes::unlink(*inode);
    if (draft) draft->writing->release_reservation();
  }

  std::vector<InodeRef> inodes;
  std::vector<Semaphore::Held> turns;
  InodeRef draft;
};

// A draft's name may be gone from the servers, or never have been there.
Result<void> remove_entry(Tree& tree, const Place& place, const Stilled& there, Removal removal) {
  if (there.draft_never_saved() && !there.draft->writing->hides_entry) return {};
  Result<void> removed = Names(tree.client).unlink(place.target(), std::nullopt, removal);
  if (!removed && there.draft && removed.error().code == Code::not_found) return {};
  return removed;
}

// The servers have never heard of the file, so the new name keeps its old version until it is published.
Result<void> rename_draft(Tree& tree, const Place& from, const Stilled& source, const Place& to,
                          bool replace) {
  std::unique_ptr<Reservation> reservation;
  if (!replace) reservation = WICK_TRY(tree.reserver.reserve(to.target().start, to.name));
  WICK_TRY(remove_entry(tree, from, source, Removal::not_directory));
  source.draft->writing->release_reservation();
  source.draft->writing->reservation = std::move(reservation);
  source.draft->writing->hides_entry = replace;
  return {};
}

Result<void> rename_entry(Tree& tree, const Place& from, const Stilled& source, const Place& to,
                          bool replace) {
  NameOptions options;
  if (!replace) options.if_version = 0;
  Result<Entry> moved = Names(tree.client).rename(from.target(), to.target(), options);
  if (!moved && moved.error().code == Code::version_conflict) return fail(Code::exists);
  const Entry entry = WICK_TRY(std::move(moved));
  for (const InodeRef& inode : source.inodes) {
    Entry& ours = inode->entry;
    const bool same = ours.capability == entry.capability && ours.serial == entry.serial;
    // An inode whose mode or time has been changed elsewhere is an old version, and stays one.
    if (!same || !(inode->unpublished() || (ours.mode == entry.mode && ours.modified == entry.modified)))
      continue;
    ours.version = entry.version;
    ours.changed = entry.changed;
  }
  return {};
}

// Linux moves a name's timeout along with it, to where no lease covers it. ESTALE makes it look the name up
// again first, which is the chance to take that timeout away.
bool must_look_up_again(Tree& tree, const Request& request, const Place& from) {
  if (tree.is_retry(request) || !tree.kernel_cache.holds(*from.parent, from.name)) return false;
  for (const InodeRef& inode : tree.inodes.at_name(*from.parent, from.name)) {
    inode->uncached_until = tree.loop.now() + kUncachedAfterChange;
  }
  return true;
}

// Removing a directory outdates the names that Linux has from it, which cannot be dropped while Linux holds
// its lock for the removal. The lookup that follows ESTALE can drop them, which saves waiting for their
// lease.
bool must_clear_first(Tree& tree, const Request& request, const Place& place) {
  if (tree.is_retry(request)) return false;
  bool must = false;
  for (const InodeRef& inode : tree.inodes.at_name(*place.parent, place.name)) {
    if (inode->directory && KernelCache::holds_any_until(*inode) > tree.loop.now())
      must = inode->directory->to_be_removed = true;
  }
  return must;
}

}  // namespace

Result<void> make_directory(Tree& tree, Request& request, const Place& place, uint32_t mode) {
  return make_entry(tree, request, place,
                    [&](Names names) { return names.mkdir(place.target(), {.mode = mode}); });
}

Result<void> make_symlink(Tree& tree, Request& request, const Place& place, const std::string& points_to) {
  return make_entry(tree, request, place, [&](Names names) -> Result<Entry> {
    Result<Entry> made = names.symlink(place.target(), points_to, {.if_version = 0, .mode = 0777});
    if (!made && made.error().code == Code::version_conflict) return fail(Code::exists);
    return made;
  });
}

Result<void> remove_name(Tree& tree, Request& request, const Place& place, Removal removal) {
  if (removal == Removal::only_directory && must_clear_first(tree, request, place))
    return tree.ask_for_retry(request);
  return change_names(tree, request, place, place, [&]() -> Result<bool> {
    const Stilled there(tree, place);
    if (there.has_drafts_inside()) return fail(Code::not_empty);
    WICK_TRY(remove_entry(tree, place, there, removal));
    there.unlink();
    tree.kernel_cache.changed(place.parent, place.name);
    const bool heard = request.answer();
    if (heard) place.parent->directory->cached_names.erase(place.name);
    return heard;
  });
}

Result<void> move_name(Tree& tree, Request& request, const Place& from, const Place& to, unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return request.refuse(EINVAL);
  if (must_look_up_again(tree, request, from)) return tree.ask_for_retry(request);
  return change_names(tree, request, from, to, [&]() -> Result<bool> {
    const Stilled source(tree, from);
    const Stilled replaced(tree, to);
    if (replaced.has_drafts_inside()) return fail(Code::not_empty);
    const auto move = source.draft_never_saved() ? rename_draft : rename_entry;
    WICK_TRY(move(tree, from, source, to, flags == 0));
    replaced.unlink();
    for (const InodeRef& inode : source.inodes) tree.inodes.move(*inode, to.parent, to.name);
    tree.kernel_cache.changed(from.parent, from.name);
    tree.kernel_cache.changed(to.parent, to.name);
    return request.answer();
  });
}

}  // namespace wick::mount
