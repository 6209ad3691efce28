// First the directories are put in their places, from the top down. One that is still in the tree, or in its
// parent's history, is used again, so that links to it go on working. Then each gets its other names.
#include "client/names/remaking.h"

#include <fmt/chrono.h>

#include <deque>
#include <map>
#include <unordered_map>

#include "client/names/scaffold.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"
#include "protocol/frozen.h"
#include "wick/service.h"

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
bool is_the_same_thing(const Entry& present, const Entry& past, Rights seen) {
  if (present.kind != past.kind || present.home) return false;
  if (past.kind == EntryKind::symlink) return present.content == past.content;
  return present.capability.same_object(past.capability) &&
         (present.capability.rights & seen) == past.capability.rights;
}

NameChange making(const Entry& past) {
  NameChange change{past.name, past.capability, attributes_of(past)};
  if (past.kind == EntryKind::symlink) change.action = NameChange::Symlink{past.content};
  return change;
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
    for (size_t level = 1; level + 1 < levels.size(); ++level) {
      WICK_TRY(for_folders(levels[level], levels[level + 1], &Remaker::move_into_place, 1));
      WICK_TRY(for_folders(levels[level], levels[level + 1], &Remaker::make_if_missing));
    }
    WICK_TRY(for_folders(0, folders_.size(), &Remaker::fill));
    for (const auto& [serial, names] : hard_links_) WICK_TRY(link_together(names));
    if (!options_.is_dry_run) WICK_TRY(for_folders(0, folders_.size(), &Remaker::set_time));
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
  };
  // A directory of the present.
  struct Home {
    Capability parent;
    Entry entry;
    bool is_used = false;
  };
  struct LinkedName {
    const Folder* folder = nullptr;
    Entry past;
    std::optional<Entry> present;
  };

  // A folder that fails is left as it is, with all that is below it.
  Result<void> for_folders(size_t first, size_t end, Result<void> (Remaker::*step)(Folder&),
                           size_t width = kAtOnce) {
    return parallel_for(client_.session.loop(), end - first, width, [&](size_t index) -> Result<void> {
      Folder& folder = folders_[first + index];
      folder.is_passed_over |= folder.parent != nullptr && folder.parent->is_passed_over && !folder.live;
      if (folder.is_passed_over) return {};
      const Result<void> done = (this->*step)(folder);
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
      if (!entry.home || is_scaffold(entry) || wanted_.contains(identity_of(entry))) continue;
      std::string path = folder.path + "/" + entry.name;
      Folder& child = folders_.emplace_back(Folder{std::move(entry), &folder, std::move(path)});
      wanted_[identity_of(child.past)] = &child;
    }
    return {};
  }

  Result<void> find_homes(const Branch& branch) {
    return walk_.each_page(branch.directory(), [&](std::span<const Entry> page) {
      for (const Entry& entry : page) {
        if (entry.home && !is_scaffold(entry)) note_home(branch.directory(), entry);
      }
      // Whatever matters of a directory that cannot be listed is reported when it is filled or removed.
      const auto is_searched = [](const Entry& entry) { return is_own_tree(entry) && !is_scaffold(entry); };
      return walk_.descend(branch, page, is_searched, unheard_,
                           [&](const Branch& child) { return find_homes(child); });
    });
  }

  void note_home(const Capability& parent, const Entry& entry) {
    homes_[identity_of(entry)] = {parent, entry};
    at_name_[{parent.object, entry.name}] = identity_of(entry);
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
    const auto at_name = at_name_.find({parent.object, folder.past.name});
    Home* occupant = at_name == at_name_.end() ? nullptr : &homes_.at(at_name->second);
    const auto found = homes_.find(identity_of(folder.past));
    Home* home =
        found != homes_.end() && found->second.entry.sealed == folder.past.sealed ? &found->second : nullptr;
    if (home == nullptr && occupant != nullptr && !wanted_.contains(identity_of(occupant->entry)) &&
        !occupant->entry.sealed && !folder.past.sealed)
      home = occupant;
    // It may yet be wanted elsewhere, or hold what is. Otherwise it goes when its parent is filled.
    if (occupant != nullptr && occupant != home)
      WICK_TRY(move(*occupant, parent, fmt::format(".wick-aside-{:x}", identity_of(occupant->entry))));
    if (home == nullptr) return {};
    if (home != occupant) {
      goes_ahead("restore", folder.path);
      WICK_TRY(clear_name(parent, folder.past.name));
      WICK_TRY(move(*home, parent, folder.past.name));
    }
    home->is_used = true;
    folder.live = home->entry.capability;
    return {};
  }

  Result<void> make_if_missing(Folder& folder) {
    if (folder.live || !goes_ahead("restore", folder.path)) return {};
    const Target target{folder.parent->live.value(), {folder.past.name}};
    WICK_TRY(clear_name(target.start, folder.past.name));
    const bool is_same_parent = target.start.object == identity_of(folder.parent->past);
    Result<Entry> made =
        is_same_parent ? progress_.note(names_.restore(target, folder.past.version)) : fail(Code::not_found);
    if (!made && spoils_one_name(made.error())) {
      made = progress_.note(folder.past.sealed ? trees::seal(client_, {folder.past.capability}, target)
                                               : names_.mkdir(target, attributes_of(folder.past)));
    }
    note_home(target.start, WICK_TRY(made));
    homes_.at(identity_of(*made)).is_used = true;
    folder.live = made->capability;
    return {};
  }

  // A link into the tree follows its directory, if that has had to be made anew.
  Result<void> redirect(Entry& link) {
    const auto found = link.kind == EntryKind::directory ? wanted_.find(identity_of(link)) : wanted_.end();
    if (found == wanted_.end() || !found->second->live || found->second->live->same_object(link.capability))
      return {};
    const Capability& directory = *found->second->live;
    link.capability = WICK_TRY(object::restrict(
        client_.session.kernel(), directory, directory.rights & link.capability.rights, client_.deadline()));
    return {};
  }

  Result<void> fill(Folder& folder) {
    if (folder.past.sealed) return {};
    PastDirectory past = WICK_TRY(past_(folder.past.capability));
    std::map<std::string, Entry> present;
    if (folder.live) {
      WICK_TRY(names_.list({*folder.live}, [&](const Entry& entry) -> Result<void> {
        if (!is_scaffold(entry) && !past.unknown.contains(entry.name)) present.emplace(entry.name, entry);
        return {};
      }));
    }
    std::vector<NameChange> changes;
    for (Entry& entry : past.entries) {
      if (is_scaffold(entry)) continue;
      std::optional<Entry> now;
      if (auto node = present.extract(entry.name)) now = std::move(node.mapped());
      WICK_TRY(
          progress_.pass_over(folder.path + "/" + entry.name, plan(folder, entry, std::move(now), changes)));
    }
    for (const auto& [name, entry] : present) {
      const std::string path = folder.path + "/" + name;
      // A dry run has not moved it.
      const auto home = entry.home ? homes_.find(identity_of(entry)) : homes_.end();
      if ((home != homes_.end() && home->second.is_used) || !goes_ahead("remove", path)) continue;
      if (entry.home) WICK_TRY(progress_.pass_over(path, remove_tree({*folder.live, {name}})));
      if (!entry.home) changes.push_back({name, Removal::any});
    }
    for (size_t first = 0; first < changes.size(); first += kChangesInABatch)
      WICK_TRY(commit(folder,
                      std::span(changes).subspan(first, std::min(kChangesInABatch, changes.size() - first))));
    return {};
  }

  // Its error is about this name alone, unless it is an outage.
  Result<void> remove_tree(const Target& tree) {
    Result<void> removed = progress_.note(names_.remove_tree(tree));
    if (!removed && removed.error().code == Code::incomplete) removed.error().code = Code::not_empty;
    return removed;
  }

  Result<void> plan(const Folder& folder, Entry& past, std::optional<Entry> present,
                    std::vector<NameChange>& changes) {
    const std::string path = folder.path + "/" + past.name;
    if (!past.home && past.kind != EntryKind::symlink && past.kind != EntryKind::file &&
        past.capability.rights == 0) {
      if (present && present->capability.same_object(past.capability)) return {};
      return fail(Code::denied, "it is a link, which only whoever took the snapshot can bring back");
    }
    if (!past.home) WICK_TRY(redirect(past));
    const bool is_in_place =
        present && (past.home ? present->home
                              : is_the_same_thing(*present, past, folders_.front().past.capability.rights));
    if (is_in_place && !has_attributes_of(*present, past) && goes_ahead("restore", path))
      changes.push_back({past.name, NameChange::SetAttributes{}, attributes_of(past)});
    if (past.home) return {};
    if (!is_in_place && !goes_ahead("restore", path)) return {};
    if (options_.is_dry_run) return {};
    if (!is_in_place && present && present->kind == EntryKind::directory)
      WICK_TRY(remove_tree({*folder.live, {past.name}}));
    if (past.links >= kSeveralNames) {
      hard_links_[{past.serial, past.capability.object}].push_back(
          {&folder, past, is_in_place ? std::move(present) : std::nullopt});
    } else if (!is_in_place) {
      changes.push_back(making(past));
    }
    return {};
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

  Result<void> link_together(std::vector<LinkedName> names) {
    std::ranges::partition(names, [](const LinkedName& each) { return each.present.has_value(); });
    const auto target_of = [](const LinkedName& each) {
      return Target{*each.folder->live, {each.past.name}};
    };
    const LinkedName* first = nullptr;
    const auto link = [&](LinkedName& each) -> Result<void> {
      const Target target = target_of(each);
      if (first == nullptr) {
        const NameChange change = making(each.past);
        each.present = WICK_TRY(progress_.note(names_.change(target.start, {&change, 1}))).at(0);
        return {};
      }
      WICK_TRY(clear_name(target.start, each.past.name));
      WICK_TRY(progress_.note(names_.hard_link(target_of(*first), first->present->serial, target)));
      return {};
    };
    for (LinkedName& each : names) {
      if (!each.present) WICK_TRY(progress_.pass_over(each.folder->path + "/" + each.past.name, link(each)));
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
  std::unordered_map<uint64_t, Home> homes_;
  std::map<std::pair<uint64_t, std::string>, uint64_t> at_name_;
  std::map<std::pair<uint64_t, uint64_t>, std::vector<LinkedName>> hard_links_;  // By serial and file.
  uint64_t changed_ = 0;
};

}  // namespace

Result<uint64_t> remake_tree(const Client& client, const PastTree& past, const Capability& past_top,
                             const std::optional<Capability>& top, TreeProgress& progress,
                             const RemakeOptions& options) {
  return Remaker(client, past, progress, options).run(past_top, top);
}

Result<RolledBack> with_way_back(const Client& client, const Target& tree, TreeProgress& progress,
                                 const std::function<Result<uint64_t>()>& remake) {
  constexpr int kMostInASecond = 100;
  Snapshots snapshots(client);
  const std::time_t now = client.session.loop().wall_time() / std::nano::den;
  const std::string stem = fmt::format("undo-{:%Y-%m-%d-%H%M%S}", fmt::gmtime(now));
  Result<Snapshot> taken = snapshots.create(tree, stem);
  for (int number = 2; !taken && taken.error().code == Code::exists && number <= kMostInASecond; ++number)
    taken = snapshots.create(tree, fmt::format("{}-{}", stem, number));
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
