// First the directories are put in their places, from the top down. They are found by number. One that is
// still in the tree, or was last removed from it, is used again, so that links to it go on working. One that
// has left the tree is never touched, but made anew. Then each gets its other names.
#include "client/names/remaking.h"

#include <fmt/chrono.h>

#include <bit>
#include <deque>
#include <map>
#include <unordered_map>

#include "client/names/endings.h"
#include "client/names/name_calls.h"
#include "client/names/removed_seals.h"
#include "client/names/scaffold.h"
#include "client/names/shelves.h"
#include "client/names/snapshot_calls.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"
#include "protocol/crossing.h"
#include "protocol/frozen.h"
#include "wick/service.h"
#include "wick/shows.h"

namespace wick {
namespace {

constexpr size_t kAtOnce = 16;
constexpr size_t kChangesInABatch = 256;

uint64_t identity_of(const Entry& directory) { return live_number(directory.capability.object); }

NameOptions attributes_of(const Entry& entry) {
  if (entry.kind == EntryKind::directory) return {.mode = entry.mode};
  return {.mode = entry.mode, .modified = entry.modified};
}

bool has_attributes_of(const Entry& present, const Entry& past) {
  return present.mode == past.mode &&
         (past.kind == EntryKind::directory || present.modified == past.modified);
}

// A file that has been revoked since keeps its new capability. The past shows no rights beyond `seen`.
bool is_the_same_thing(const ListedEntry& present, const ListedEntry& past, Rights seen) {
  if (present.kind != past.kind || present.home || present.is_outdated != past.is_outdated) return false;
  // All the names of a file have one mode and time, and some may be outside the tree.
  if (present.links >= kSeveralNames && !has_attributes_of(present, past)) return false;
  // It has become a name of another file with the same bytes.
  if (present.links >= kSeveralNames && past.links < kSeveralNames && present.serial != past.serial)
    return false;
  if (past.kind == EntryKind::symlink) return present.content == past.content;
  // A hard link gets the rights of the name from which it is made.
  if (past.links >= kSeveralNames) seen = past.capability.rights;
  return present.capability.same_object(past.capability) &&
         (present.capability.rights & seen) == past.capability.rights;
}

NameChange making(const Entry& past) {
  NameChange change{past.name, past.capability, attributes_of(past)};
  if (past.kind == EntryKind::symlink) change.action = NameChange::Symlink{past.content};
  return change;
}

bool is_link(const Entry& entry) {
  return !entry.home && (entry.kind == EntryKind::directory || entry.kind == EntryKind::other);
}

// A job saves each name of a new file on its own, so only the link set says that they are one file.
std::pair<uint64_t, uint64_t> file_of(const Entry& entry) {
  return {entry.serial, entry.link_set != 0 ? entry.link_set : entry.capability.object};
}

StoredEntry stored_as(const Entry& entry, const PastDirectory& past, const Capability& directory) {
  const auto found = past.elsewhere.find(entry.name);
  return found != past.elsewhere.end() ? found->second : StoredEntry{directory, entry.name, entry.version};
}

// A directory that is made anew has a mark of the old one in its serial, by which a later run knows it. Any
// other directory at the name may be shared with people who never had the old one.
constexpr int kRandomBitsOfSerial = 31;
uint64_t mark_of(const Entry& past) { return (identity_of(past) * 0x9e3779b97f4a7c15 >> 32) | 1; }

bool stands_in_for(const Entry& present, const Entry& past) {
  return !present.sealed && !past.sealed && present.serial >> kRandomBitsOfSerial == mark_of(past);
}

std::string aside_name(uint64_t directory) { return fmt::format(".wick-aside-{:x}", directory); }

// For an emptied directory that has had to give its name up, and cannot be removed.
std::string name_for_snapshots(std::string_view former, uint64_t directory) {
  const std::string suffix = fmt::format(".snapshots-{:x}{:x}", group_of(directory), sequence_of(directory));
  return std::string(former.size() + suffix.size() <= kMaxNameSize ? former : "folder") + suffix;
}

// Whether it has only directories, and each of the innermost has snapshots.
Result<bool> has_only_snapshots(const Client& client, const Entry& top) {
  for (std::vector<Entry> next{top}; !next.empty();) {
    const Entry directory = std::move(next.back());
    next.pop_back();
    if (!is_own_tree(directory)) return false;
    const size_t waiting = next.size();
    for (std::string after;; after = next.back().name) {
      const Result<std::vector<Entry>> page = Names(client).list_page(directory.capability, after);
      if (!page && !spoils_one_name(page.error())) return fail(page.error());
      if (!page || !std::ranges::all_of(*page, is_own_tree)) return false;
      if (page->empty()) break;
      next.insert(next.end(), page->begin(), page->end());
    }
    if (next.size() == waiting && !WICK_TRY(open_shelf(client, directory.capability))) return false;
  }
  return true;
}

class Remaker {
 public:
  Remaker(const Client& client, const PastTree& past, TreeProgress& progress, const RemakeOptions& options)
      : client_(client), past_(past), progress_(progress), options_(options) {}

  Result<uint64_t> run(const Capability& past_top, const std::optional<Capability>& top) {
    folders_.push_back({{.capability = past_top}, nullptr, ".", top});
    wanted_[live_number(past_top.object)] = &folders_.front();
    // Each level starts where the one above it ends.
    std::vector<size_t> levels{0, 1};
    while (levels.back() > levels.end()[-2]) {
      WICK_TRY(for_folders(levels.end()[-2], levels.back(), &Remaker::find_past_children));
      levels.push_back(folders_.size());
    }
    if (top) WICK_TRY(find_homes(Branch(*top, ".")));
    if (top && !options_.is_copy && !options_.is_dry_run) WICK_TRY(find_removed_homes(*top));
    for (size_t level = 1; level + 1 < levels.size(); ++level) {
      WICK_TRY(for_folders(levels[level], levels[level + 1], &Remaker::move_into_place, 1));
      WICK_TRY(for_folders(levels[level], levels[level + 1], &Remaker::make_if_missing));
    }
    spare_what_has_no_place();
    WICK_TRY(for_folders(0, folders_.size(), &Remaker::fill));
    for (const auto& [serial, names] : hard_links_) WICK_TRY(link_together(names));
    if (options_.is_dry_run) return changed_;
    if (options_.path) WICK_TRY(for_folders(0, folders_.size(), &Remaker::reserve_again, 1));
    WICK_TRY(for_folders(0, folders_.size(), &Remaker::set_time));
    return changed_;
  }

 private:
  // A directory of the past.
  struct Folder {
    Entry past;
    const Folder* parent = nullptr;
    std::string path;
    std::optional<Capability> live = std::nullopt;
    bool is_passed_over = false;
    std::optional<int64_t> modified = std::nullopt;
    StoredEntry stored = {};
  };
  // A directory of the present.
  struct Home {
    Capability parent;
    Entry entry;
    bool is_used = false;
  };
  // A name of the past.
  struct Name {
    const Folder* folder = nullptr;
    ListedEntry past;
    StoredEntry stored;
    std::optional<ListedEntry> present = std::nullopt;

    Target target() const { return {*folder->live, {past.name}}; }
    std::string path() const { return folder->path + "/" + past.name; }
  };

  // A folder that fails is left as it is, with all that is below it.
  Result<void> for_folders(size_t first, size_t end, Result<void> (Remaker::*step)(Folder&),
                           size_t width = kAtOnce) {
    return parallel_for(client_.session.loop(), end - first, width, [&](size_t index) -> Result<void> {
      Folder& folder = folders_[first + index];
      folder.is_passed_over |= folder.parent != nullptr && folder.parent->is_passed_over && !folder.live;
      if (folder.is_passed_over) return {};
      Result<void> done = (this->*step)(folder);
      // A reserved folder, or one with a longer retention, refuses a move at every run.
      if (!done && done.error().code == Code::cross_grant) done.error().code = Code::denied;
      if (done || folder.parent == nullptr) return done;
      folder.is_passed_over = true;
      return progress_.pass_over(folder.path, done);
    });
  }

  // False in a dry run, in which the change must not be made.
  bool goes_ahead(std::string_view verb, const std::string& path) {
    ++changed_;
    if (options_.tell) options_.tell(verb, path);
    return !options_.is_dry_run;
  }

  Result<void> find_past_children(Folder& folder) {
    if (folder.past.sealed) return {};
    PastDirectory listed = WICK_TRY(past_(folder.past.capability));
    folder.modified = listed.modified;
    for (Entry& entry : listed.entries) {
      if (is_link(entry) && entry.capability.rights == 0)
        withheld_.emplace(entry.serial, entry.capability.object);
      if (!entry.home || is_scaffold(entry) || wanted_.contains(identity_of(entry))) continue;
      std::string path = folder.path + "/" + entry.name;
      Folder& child = folders_.emplace_back(Folder{std::move(entry), &folder, std::move(path)});
      child.stored = stored_as(child.past, listed, folder.past.capability);
      wanted_[identity_of(child.past)] = &child;
    }
    return {};
  }

  Result<void> find_homes(const Branch& branch) {
    return walk_.each_page(branch.directory(), [&](std::span<const Entry> page) {
      for (const Entry& entry : page) {
        if (entry.home && !is_scaffold(entry)) note_home(branch.directory(), entry);
        if (entry.kind == EntryKind::file) files_[{entry.serial, entry.capability.object}] = entry.capability;
      }
      // Whatever matters of a directory that cannot be listed is reported when it is filled or removed.
      const auto is_searched = [](const Entry& entry) { return is_own_tree(entry) && !is_scaffold(entry); };
      return walk_.descend(branch, page, is_searched, unheard_,
                           [&](const Branch& child) { return find_homes(child); });
    });
  }

  Result<void> find_removed_homes(const Capability& top) {
    const auto is_there = [&](const Folder& folder) {
      return folder.parent == nullptr || homes_.contains(identity_of(folder.past));
    };
    if (std::ranges::all_of(folders_, is_there)) return {};
    std::vector<Capability> directories{top};
    if (options_.former_top) directories.push_back(*options_.former_top);
    for (const auto& [object, home] : homes_) {
      if (is_own_tree(home.entry)) directories.push_back(home.entry.capability);
    }
    return parallel_for(client_.session.loop(), directories.size(), kAtOnce,
                        [&](size_t index) { return removed_.search(directories[index], true); });
  }

  Home& note_home(const Capability& parent, const Entry& entry) {
    at_name_[{parent.object, entry.name}] = identity_of(entry);
    return homes_[identity_of(entry)] = {parent, entry};
  }

  // Nothing is removed that could not be put where it was.
  void spare_what_has_no_place() {
    std::vector<PlaceOfName> places(options_.spared.begin(), options_.spared.end());
    for (const Folder& folder : folders_) {
      const auto home = homes_.find(identity_of(folder.past));
      if (!folder.live && home != homes_.end() && folder.is_passed_over)
        places.emplace_back(home->second.parent.object, home->second.entry.name);
    }
    for (PlaceOfName& place : places) {
      while (spared_.insert(place).second) {
        const auto home = homes_.find(place.first);
        if (home != homes_.end() && !home->second.is_used)
          place = {home->second.parent.object, home->second.entry.name};
      }
    }
  }

  Result<void> move(Home& home, const Capability& into, const std::string& name) {
    const Target from{home.parent, {home.entry.name}};
    if (!options_.is_dry_run)
      home.entry = WICK_TRY(progress_.note(names_.rename(from, {into, {name}}, {.if_version = 0})));
    at_name_.erase({from.start.object, from.names.front()});
    home.entry.name = name;
    home.parent = into;
    at_name_[{into.object, name}] = identity_of(home.entry);
    return {};
  }

  Result<void> clear_name(const Capability& directory, const std::string& name) {
    if (options_.is_dry_run) return {};
    const Result<void> removed = progress_.note(names_.unlink({directory, {name}}));
    return removed || removed.error().code == Code::not_found ? Result<void>() : removed;
  }

  // Its parent is in place, and so are all of that one's ancestors, so no move can make a loop.
  Result<void> move_into_place(Folder& folder) {
    const Capability parent = folder.parent->live.value_or(Capability());
    // Whoever spared the name has said so.
    folder.is_passed_over = options_.spared.contains({parent.object, folder.past.name});
    if (folder.is_passed_over) return {};
    const auto at_name = at_name_.find({parent.object, folder.past.name});
    Home* occupant = at_name == at_name_.end() ? nullptr : &homes_.at(at_name->second);
    const uint64_t identity = identity_of(folder.past);
    const auto found = homes_.find(identity);
    Home* home =
        found != homes_.end() && found->second.entry.sealed == folder.past.sealed ? &found->second : nullptr;
    if (home == nullptr && occupant != nullptr) {
      const Target aside{parent, {aside_name(identity)}};
      if (const auto revived = WICK_TRY(removed_.revive(identity, folder.past.sealed, aside, progress_))) {
        home = &note_home(parent, *revived);
      } else if (!wanted_.contains(identity_of(occupant->entry)) &&
                 stands_in_for(occupant->entry, folder.past) &&
                 occupant->entry.capability.allows(rights_wanted(folder))) {
        home = occupant;
      }
    }
    // It may yet be wanted elsewhere, or hold what is. Otherwise it goes when its parent is filled.
    if (occupant != nullptr && occupant != home) {
      names_before_[identity_of(occupant->entry)] = folder.past.name;
      WICK_TRY(move(*occupant, parent, aside_name(identity_of(occupant->entry))));
    }
    if (home == nullptr) return {};
    if (home != occupant) {
      goes_ahead("restore", folder.path);
      WICK_TRY(clear_name(parent, folder.past.name));
      WICK_TRY(move(*home, parent, folder.past.name));
    }
    return settle_in(folder, *home);
  }

  Result<void> make_if_missing(Folder& folder) {
    if (folder.live || !goes_ahead("restore", folder.path)) return {};
    const Target target{folder.parent->live.value(), {folder.past.name}};
    WICK_TRY(clear_name(target.start, folder.past.name));
    std::optional<Entry> made =
        WICK_TRY(removed_.revive(identity_of(folder.past), folder.past.sealed, target, progress_));
    if (!made) {
      NameOptions options = attributes_of(folder.past);
      options.serial = mark_of(folder.past) << kRandomBitsOfSerial |
                       client_.session.loop().random_below(uint64_t{1} << kRandomBitsOfSerial);
      made = WICK_TRY(
          progress_.note(folder.past.sealed ? copy_sealed(folder, target) : names_.mkdir(target, options)));
    }
    return settle_in(folder, note_home(target.start, *made));
  }

  Result<Entry> copy_sealed(const Folder& folder, const Target& target) const {
    const Capability& original = folder.past.capability;
    const auto found = name_calls::describe(client_, original);
    if (!found && found.error().code == Code::not_found && !is_frozen(original.object))
      return copy_removed_seal(client_, folder.past, folder.stored, target);
    return trees::seal(client_, {original}, target);
  }

  // One that has been made anew has no guard. This reserves all that is below it too.
  Result<void> reserve_again(Folder& folder) {
    const auto was_made_reserved = [](const Folder& each) {
      return each.past.is_reserved && each.live && each.live->object != identity_of(each.past);
    };
    if (folder.parent == nullptr || !was_made_reserved(folder) || was_made_reserved(*folder.parent))
      return {};
    if (homes_.at(folder.live->object).entry.is_reserved) return {};
    Target target = options_.path.value();
    const auto end = std::ssize(target.names);
    for (const Folder* each = &folder; each->parent != nullptr; each = each->parent)
      target.names.insert(target.names.begin() + end, each->past.name);
    goes_ahead("restore", folder.path);
    return progress_.note(Shows(client_).reserve(target));
  }

  Result<void> settle_in(Folder& folder, Home& home) {
    home.is_used = true;
    const Result<void> widened = give_rights_back(folder, home.entry);
    folder.live = home.entry.capability;
    return progress_.pass_over(folder.path, widened);
  }

  static Rights rights_wanted(const Folder& folder) {
    return folder.past.capability.rights & folder.parent->live.value_or(folder.past.capability).rights;
  }

  // A move by somebody with fewer rights has taken the others away.
  Result<void> give_rights_back(const Folder& folder, Entry& home) {
    const auto lacks_rights = [&] { return !home.capability.allows(rights_wanted(folder)); };
    if (identity_of(home) != identity_of(folder.past) || !lacks_rights() || options_.is_dry_run) return {};
    // Only its parent may have lacked them.
    home = WICK_TRY(names_.lookup({*folder.parent->live, {home.name}}));
    if (lacks_rights() && goes_ahead("restore", folder.path))
      home = WICK_TRY(progress_.note(put_back(client_, *folder.parent->live, home.name, {folder.stored})));
    return {};
  }

  Result<Entry> put_name_back(const Name& name, const std::optional<Capability>& leads_to = std::nullopt) {
    return progress_.note(put_back(client_, *name.folder->live, name.past.name,
                                   {name.stored, attributes_of(name.past), leads_to}));
  }

  // A link into the tree follows its directory, if that has had to be made anew. True if that is done.
  Result<bool> redirect(Name& name) {
    ListedEntry& link = name.past;
    const auto found = link.kind == EntryKind::directory ? wanted_.find(identity_of(link)) : wanted_.end();
    if (found == wanted_.end() || !found->second->live || found->second->live->same_object(link.capability))
      return false;
    const Capability& directory = *found->second->live;
    ListedEntry followed = link;
    followed.capability = directory;
    followed.capability.rights &= link.capability.rights;
    if (name.present && is_the_same_thing(*name.present, followed, name.folder->past.capability.rights)) {
      link = std::move(followed);
      return false;
    }
    if (!options_.is_dry_run) {
      if (name.present && name.present->home) {
        WICK_TRY(remove_tree(*name.folder, *name.present, true));
        name.present.reset();
        ++changed_;
      }
      const Result<Entry> made = put_name_back(name, directory);
      // One that has been revoked stays dead, and a share stays with its directory if that still exists.
      if (!made && (made.error().code == Code::bad_capability ||
                    (made.error().code == Code::denied && name_calls::describe(client_, link.capability))))
        return false;
      WICK_TRY(made);
    }
    goes_ahead("restore", name.path());
    return true;
  }

  Result<void> fill(Folder& folder) {
    if (folder.past.sealed) return {};
    PastDirectory past = WICK_TRY(past_(folder.past.capability));
    const auto stays = [&](const Entry& entry) {
      return is_scaffold(entry) || past.unknown.contains(entry.name) ||
             (folder.live && spared_.contains({folder.live->object, entry.name}));
    };
    std::map<std::string, ListedEntry> present;
    if (folder.live) {
      for (const ListedEntry& entry : WICK_TRY(list_all(client_, *folder.live))) {
        if (!stays(entry)) present.emplace(entry.name, entry);
      }
    }
    std::vector<NameChange> changes;
    for (ListedEntry& entry : past.entries) {
      if (stays(entry)) continue;
      Name name{.folder = &folder, .past = {}, .stored = stored_as(entry, past, folder.past.capability)};
      name.past = std::move(entry);
      if (auto node = present.extract(name.past.name)) name.present = std::move(node.mapped());
      WICK_TRY(progress_.pass_over(name.path(), plan(name, changes)));
    }
    for (const auto& [name, entry] : present) {
      const std::string path = folder.path + "/" + name;
      // A dry run has not moved it.
      const auto home = entry.home ? homes_.find(identity_of(entry)) : homes_.end();
      if ((home != homes_.end() && home->second.is_used) ||
          withheld_.contains({entry.serial, entry.capability.object}))
        continue;
      if (WICK_TRY(has_only_snapshots(client_, entry))) {
        WICK_TRY(progress_.pass_over(path, leave_for_snapshots(folder, entry, false)));
      } else if (goes_ahead("remove", path)) {
        if (entry.home) WICK_TRY(progress_.pass_over(path, remove_tree(folder, entry, false)));
        if (!entry.home) changes.push_back({name, Removal::any});
      }
    }
    for (size_t first = 0; first < changes.size(); first += kChangesInABatch)
      WICK_TRY(commit(folder,
                      std::span(changes).subspan(first, std::min(kChangesInABatch, changes.size() - first))));
    return {};
  }

  // Its error is about this name alone, unless it is an outage.
  Result<void> remove_tree(const Folder& folder, const Entry& tree, bool is_in_the_way) {
    Result<void> removed = progress_.note(names_.remove_tree({*folder.live, {tree.name}}));
    if (!removed && removed.error().code == Code::incomplete) removed.error().code = Code::not_empty;
    if (!removed && spoils_one_name(removed.error()) && WICK_TRY(has_only_snapshots(client_, tree)))
      return leave_for_snapshots(folder, tree, is_in_the_way);
    return removed;
  }

  // The snapshot that undoes this run would not bring another directory's snapshots back.
  Result<void> leave_for_snapshots(const Folder& folder, const Entry& tree, bool is_in_the_way) {
    const uint64_t identity = identity_of(tree);
    std::string name = tree.name;
    if ((is_in_the_way || name == aside_name(identity)) && !options_.is_dry_run) {
      const auto before = names_before_.find(identity);
      name = name_for_snapshots(is_in_the_way                   ? name
                                : before != names_before_.end() ? before->second
                                                                : "folder",
                                identity);
      WICK_TRY(progress_.note(
          names_.rename({*folder.live, {tree.name}}, {*folder.live, {name}}, {.if_version = 0})));
    }
    progress_.remark(fmt::format("{}/{} stays, with no files, since it has snapshots", folder.path, name));
    return {};
  }

  // A file that has been revoked and then renamed has its working capability at the new name.
  Result<void> follow_revocation(Entry& past) {
    const auto found = files_.find({past.serial, past.capability.object});
    if (past.kind != EntryKind::file || found == files_.end()) return {};
    const Capability& present = found->second;
    if (present.grant != past.capability.grant ||
        present.restricted(kRead) == past.capability.restricted(kRead))
      return {};
    Kernel& kernel = client_.session.kernel();
    const auto working =
        object::restrict(kernel, present, present.rights & past.capability.rights, client_.deadline());
    if (!working && !spoils_one_name(working.error())) return fail(working.error());
    if (working && !object::info(kernel, past.capability, client_.deadline())) past.capability = *working;
    return {};
  }

  Result<void> plan(Name& name, std::vector<NameChange>& changes) {
    const ListedEntry& past = name.past;
    std::optional<ListedEntry>& present = name.present;
    if (is_link(past) && past.capability.rights == 0) {
      if (present && present->capability.same_object(past.capability)) return {};
      return fail(
          Code::denied,
          "it is a link, which only the founder can bring back, or whoever took the snapshot if nobody "
          "else has taken the link away");
    }
    if (!past.home && WICK_TRY(redirect(name))) return {};
    const bool is_in_place =
        present &&
        (past.home ? present->home : is_the_same_thing(*present, past, name.folder->past.capability.rights));
    if (is_in_place && !has_attributes_of(*present, past) && goes_ahead("restore", name.path()))
      changes.push_back({past.name, NameChange::SetAttributes{}, attributes_of(past)});
    if (past.home) return {};
    if (!is_in_place && !goes_ahead("restore", name.path())) return {};
    if (options_.is_dry_run) return {};
    // One link takes another's place in a single change, so the present one stays if that is refused.
    if (!is_in_place && present && present->kind == EntryKind::directory && (present->home || !is_link(past)))
      WICK_TRY(remove_tree(*name.folder, *present, true));
    if (!is_in_place) WICK_TRY(follow_revocation(name.past));
    if (past.links >= kSeveralNames) {
      if (!is_in_place) present.reset();
      hard_links_[file_of(past)].push_back(name);
    } else if (!is_in_place && is_plain(name)) {
      changes.push_back(making(past));
    } else if (!is_in_place) {
      WICK_TRY(make(name));
    }
    return {};
  }

  static bool needs_no_other_grant(const Name& name) {
    const GrantId grant = name.past.capability.grant;
    return grant == GrantId::none || grant == name.folder->live->grant;
  }

  // Whether `making` gives all that the stored entry would.
  static bool is_plain(const Name& name) {
    return !is_link(name.past) && !name.past.is_outdated && needs_no_other_grant(name);
  }

  // A link to what the caller sees would end with all that the caller came through.
  Result<Entry> make(const Name& name) {
    const Capability& into = *name.folder->live;
    if (!is_plain(name) &&
        check_crossing(name.stored.directory, into, sequence_of(client_.login.file_pass.object))) {
      Result<Entry> made = put_name_back(name);
      if (made || made.error().code != Code::invalid) return made;
      // A server of 0.5.0 can only restore it from its own name's history.
      const bool is_own_place =
          live_number(name.stored.directory.object) == into.object && name.stored.name == name.past.name;
      if (const auto restored =
              is_own_place ? progress_.note(names_.restore(name.target(), name.stored.version)) : made;
          restored || !spoils_one_name(restored.error()))
        return restored;
      if (!needs_no_other_grant(name)) return made;
    }
    if (needs_no_other_grant(name)) {
      const NameChange change = making(name.past);
      return WICK_TRY(progress_.note(names_.change(into, {&change, 1}))).at(0);
    }
    if (name.past.kind == EntryKind::file) return copy_file(name);
    return fail(Code::denied,
                "it is a link, which would end there with your own access; `wick ln` makes one");
  }

  Result<Entry> copy_file(const Name& name) {
    const File original = name.past.file();
    const std::unique_ptr<Draft> draft = Files(client_).draft(&original);
    return progress_.note(names_.save(name.target(), WICK_TRY(draft->upload()), attributes_of(name.past)));
  }

  // One batch, or if some name is at fault, one by one.
  Result<void> commit(const Folder& folder, std::span<const NameChange> batch) {
    const auto done = progress_.note(names_.change(*folder.live, batch));
    if (done) return {};
    if (!spoils_one_name(done.error())) return fail(done.error());
    if (batch.size() == 1) return progress_.pass_over(folder.path + "/" + batch.front().name, done.error());
    for (const NameChange& change : batch) WICK_TRY(commit(folder, {&change, 1}));
    return {};
  }

  Result<void> link_together(std::vector<Name> names) {
    // The others are linked from the first, and so get no more rights than it has.
    std::ranges::stable_sort(names, std::greater(), [](const Name& each) {
      return std::pair(std::popcount(each.past.capability.rights), each.present.has_value());
    });
    if (!names.front().present) {
      for (Name& each : names) each.present.reset();
    }
    const Name* first = nullptr;
    const auto link = [&](Name& each) -> Result<void> {
      const Target target = each.target();
      if (first == nullptr) {
        each.present = ListedEntry{WICK_TRY(make(each))};
        return {};
      }
      WICK_TRY(clear_name(target.start, each.past.name));
      WICK_TRY(progress_.note(names_.hard_link(first->target(), first->present->serial, target)));
      return {};
    };
    for (Name& each : names) {
      if (first != nullptr && each.present && each.present->serial != first->present->serial) {
        goes_ahead("restore", each.path());
        each.present.reset();
      }
      if (!each.present) WICK_TRY(progress_.pass_over(each.path(), link(each)));
      if (first == nullptr && each.present) first = &each;
    }
    return {};
  }

  Result<void> set_time(Folder& folder) {
    if (!folder.modified || WICK_TRY(names_.directory_time(*folder.live)) == *folder.modified) return {};
    const NameChange own_time{{}, NameChange::SetAttributes{}, {.modified = folder.modified}};
    WICK_TRY(progress_.note(names_.change(*folder.live, {&own_time, 1})));
    return {};
  }

  Client client_;
  const PastTree& past_;
  TreeProgress& progress_;
  const RemakeOptions& options_;
  Names names_{client_};
  TreeWalk walk_{client_};
  TreeProgress unheard_;
  std::deque<Folder> folders_;  // By depth.
  std::unordered_map<uint64_t, const Folder*> wanted_;
  std::map<uint64_t, Home> homes_;
  std::map<PlaceOfName, uint64_t> at_name_;
  std::map<uint64_t, std::string> names_before_;  // Of the directories that have been moved aside.
  std::map<std::pair<uint64_t, uint64_t>, Capability> files_;  // Of the present, by serial and object.
  RemovedHomes removed_{client_};
  std::set<PlaceOfName> spared_;
  // The serials and objects of links that cannot be brought back, and so keep the names that they have.
  std::set<std::pair<uint64_t, uint64_t>> withheld_;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<Name>> hard_links_;  // By `file_of`.
  uint64_t changed_ = 0;
};

}  // namespace

Result<uint64_t> remake_tree(const Client& client, const PastTree& past, const Capability& past_top,
                             const std::optional<Capability>& top, TreeProgress& progress,
                             const RemakeOptions& options) {
  return Remaker(client, past, progress, options).run(past_top, top);
}

Result<uint64_t> remake_top(const Client& client, const Target& tree, const Entry& top, uint32_t mode,
                            TreeProgress& progress, const RemakeOptions& options) {
  if (!top.home || top.mode == mode) return 0;
  if (options.tell) options.tell("restore", ".");
  if (options.is_dry_run) return 1;
  const auto set =
      progress.note(Names(client).set_attributes(tree, {.if_version = top.version, .mode = mode}));
  if (!set) WICK_TRY(progress.pass_over(".", set.error()));
  return set ? 1 : 0;
}

Result<RolledBack> with_way_back(const Client& client, const Target& tree, TreeProgress& progress,
                                 const std::function<Result<uint64_t>()>& remake) {
  constexpr int kMostInASecond = 100;
  Snapshots snapshots(client);
  const std::time_t now = client.session.loop().wall_time() / std::nano::den;
  const std::string stem = fmt::format("undo-{:%Y-%m-%d-%H%M%S}", fmt::gmtime(now));
  Result<Snapshot> taken = take_snapshot(client, tree, stem, true);
  for (int number = 2; !taken && taken.error().code == Code::exists && number <= kMostInASecond; ++number)
    taken = take_snapshot(client, tree, fmt::format("{}-{}", stem, number), true);
  const std::string undo = WICK_TRY(progress.note(std::move(taken))).name;
  const Result<uint64_t> changed = remake();
  const bool is_needless = changed && *changed == 0 && snapshots.remove(tree, undo);
  Result<uint64_t> outcome = progress.conclude(changed, "run it again to finish it");
  if (outcome) return RolledBack{*outcome, is_needless ? "" : undo};
  if (!is_needless)
    outcome.error().message += fmt::format("; the snapshot {} has the tree as it was before", undo);
  return fail(outcome.error());
}

}  // namespace wick
