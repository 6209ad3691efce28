#include "mount/fuse/link_removals.h"

#include <syslog.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "client/connect/name_guards.h"
#include "client/names/tree_progress.h"
#include "mount/fuse/detached.h"
#include "mount/fuse/permissions.h"

namespace wick::mount {
namespace {

constexpr size_t kMostVisits = 256;
constexpr Duration kLongestRest = 10min;
constexpr Duration kStoppedFor = 10s;
// For all visits together. Older names stay in the history, for `wick restore`.
constexpr size_t kMostNoted = 1 << 19;
constexpr size_t kMostLeft = 1 << 14;
constexpr size_t kRestoredAtOnce = 32;

bool is_link(const Inode& inode) { return inode.parent && is_link_to_directory(inode.entry); }

// A name that is in use stays as it is.
Result<void> bring_back(const Client& client, const Capability& directory, const std::string& name) {
  Names names(client);
  std::vector<PastEntry> past = WICK_TRY(names.history({directory, {name}}));
  std::erase_if(past, std::mem_fn(&PastEntry::unfinished));
  if (past.empty() || !past.back().removed) return {};
  const NameChange change{name, NameChange::Restore{past.back().entry.version}, {.if_version = 0}};
  WICK_TRY(names.change(directory, {&change, 1}));
  return {};
}

}  // namespace

void LinkRemovals::opened(pid_t thread, const Inode& directory) {
  if (!is_link(directory)) return;
  const Instant now = tree_.loop.now();
  VisitRef& visit = visits_[{tree_.processes.process_of(thread), directory.entry.capability.object}];
  if (!visit || visit->ends <= now || visit->last_active + kLongestRest < now)
    visit = std::make_shared<Visit>(now);
  if (visits_.size() <= kMostVisits) return;
  visits_.erase(
      std::ranges::min_element(visits_, {}, [](const auto& each) { return each.second->last_active; }));
}

Result<int> LinkRemovals::refusal(const Request& request, const Place& place) {
  const pid_t thread = request.thread();
  const int refusal = tree_.walks.is_past_link(thread, *place.parent) || would_drop_draft(thread, place)
                          ? EPERM
                          : refusal_to_change_names(tree_, request, *place.parent);
  if (WICK_TRY(undo_at_link(thread, place))) {
    WICK_TRY(note_left(thread, place, refusal != 0 ? Left::files : Left::below, Left::all));
    return EPERM;
  }
  if (refusal != 0) {
    WICK_TRY(note_left(thread, place, Left::files, Left::below));
    return refusal;
  }
  const std::vector<Passed> above = visits_above(thread, place);
  for (const Passed& passed : above) {
    if (passed.visit->ends != kNever) return EPERM;
    passed.visit->has_removed = true;
    // A program that has been refused a name does not go on to the link, so this may be its last call.
    if (passed.visit->left.contains(place.key().first) && WICK_TRY(undo_if_emptied(passed, {place.key()}))) {
      if (const Inode& link = *passed.link; link.parent)
        WICK_TRY(note_left(thread, {link.parent, link.entry.name}, Left::below, Left::all));
      return EPERM;
    }
  }
  for (const Passed& passed : above) {
    passed.visit->last_active = tree_.loop.now();
    removed_.push_back({passed.visit, place.parent->entry.capability, place.name});
  }
  while (!removed_.empty() && (removed_.size() > kMostNoted || removed_.front().visit.expired()))
    removed_.pop_front();
  return 0;
}

// The history cannot give a file back to its writer, so a walk behind a link may not remove one.
bool LinkRemovals::would_drop_draft(pid_t thread, const Place& place) const {
  return !visits_above(thread, place).empty() && tree_.walks.is_listing(thread, *place.parent) &&
         std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name), [](const InodeRef& inode) {
           return inode->writing && !inode->writing->is(DraftState::queued);
         });
}

// Programs such as git try `rmdir` on any folder that might be empty, but not while they are listing its
// parent.
Result<void> LinkRemovals::failed(pid_t thread, const Place& place) {
  return tree_.walks.is_listing(thread, *place.parent) ? note_left(thread, place, Left::below, Left::all)
                                                       : Result<void>();
}

LinkRemovals::VisitRef LinkRemovals::visit_to(pid_t thread, const Inode& directory) const {
  if (visits_.empty() || !is_link(directory)) return nullptr;
  const auto found = visits_.find({tree_.processes.process_of(thread), directory.entry.capability.object});
  return found == visits_.end() || found->second->ends <= tree_.loop.now() ? nullptr : found->second;
}

std::vector<LinkRemovals::Passed> LinkRemovals::visits_above(pid_t thread, const Place& place) const {
  std::vector<Passed> above;
  for (Inode* each = place.parent.get(); each != nullptr; each = each->parent.get()) {
    if (VisitRef visit = visit_to(thread, *each))
      above.push_back({std::move(visit), each->shared_from_this()});
  }
  return above;
}

std::vector<LinkRemovals::Removed> LinkRemovals::removed_in(const VisitRef& visit) const {
  std::vector<Removed> latest_first;
  std::ranges::copy_if(std::views::reverse(removed_), std::back_inserter(latest_first),
                       [&](const Removed& each) { return each.visit.lock() == visit; });
  return latest_first;
}

Result<bool> LinkRemovals::undo_at_link(pid_t thread, const Place& place) {
  for (const InodeRef& link : tree_.inodes.at_name(*place.parent, place.name)) {
    const VisitRef visit = visit_to(thread, *link);
    if (!visit || !visit->has_removed) continue;
    std::set<PlaceKey> tried;
    for (Removed& each : removed_in(visit)) {
      if (each.directory.same_object(link->entry.capability))
        tried.emplace(each.directory.object, std::move(each.name));
    }
    return undo_if_emptied({visit, link}, tried);
  }
  return false;
}

Result<void> LinkRemovals::note_left(pid_t thread, const Place& place, Left in_parent, Left in_place) {
  for (const Passed& passed : visits_above(thread, place)) {
    std::map<uint64_t, Left>& left = passed.visit->left;
    if (left.size() >= kMostLeft) continue;
    bool is_news = false;
    const auto mark = [&](const Inode& directory, Left how) {
      const auto [known, added] = left.emplace(directory.entry.capability.object, how);
      is_news |= added || known->second < how;
      known->second = std::max(known->second, how);
    };
    for (const InodeRef& inode : tree_.inodes.at_name(*place.parent, place.name)) {
      if (inode->directory) mark(*inode, in_place);
    }
    mark(*place.parent, in_parent);
    for (const Inode* each = place.parent.get(); each != passed.link.get() && each->parent;
         each = each->parent.get())
      mark(*each->parent, Left::below);
    if (is_news) WICK_TRY(undo_if_emptied(passed, {}));
  }
  return {};
}

// What others have made or changed since the visit began was not the program's to see, and does not count.
Result<bool> LinkRemovals::undo_if_emptied(const Passed& passed, const std::set<PlaceKey>& excused) {
  Visit& visit = *passed.visit;
  if (!visit.has_removed) return false;
  tree_.behind.queue().flush();
  const int64_t began = tree_.committer.wall_time() - (tree_.loop.now() - visit.began).count();
  std::set<uint64_t> reached;
  for (std::vector next = {passed.link->entry.capability}; !next.empty();) {
    const Capability directory = next.back();
    next.pop_back();
    const auto own = visit.left.find(directory.object);
    const Left left = own == visit.left.end() ? Left::below : own->second;
    if (left == Left::all || !reached.insert(directory.object).second) continue;
    const Result<void> emptied =
        Names(tree_.client).list({directory}, [&](const Entry& entry) -> Result<void> {
          const bool is_directory = entry.kind == EntryKind::directory;
          if (entry.changed > began || excused.contains({directory.object, entry.name})) return {};
          if (is_directory ? !visit.left.contains(entry.capability.object) : left != Left::files)
            return fail(Code::not_empty);
          if (is_directory) next.push_back(entry.capability);
          return {};
        });
    if (!emptied) return spoils_one_name(emptied.error()) ? Result<bool>(false) : fail(emptied.error());
  }
  WICK_TRY(undo(passed));
  return true;
}

Result<void> LinkRemovals::undo(const Passed& passed) {
  const auto& [visit, link] = passed;
  // To this mount the changes look like another machine's, so its caches hear of them in the usual way.
  const Client other{tree_.client.session, tree_.client.login, tree_.client.timeout};
  const std::string path = link->parent ? Place{link->parent, link->entry.name}.path() : link->entry.name;
  const std::vector<Removed> all = removed_in(visit);
  TreeProgress progress;
  for (auto first = all.begin(), last = first; first != all.end(); first = last) {
    last = std::find_if(first, all.end(),
                        [&](const Removed& each) { return each.directory != first->directory; });
    WICK_TRY(parallel_for(tree_.loop, last - first, kRestoredAtOnce, [&](size_t index) {
      const Removed& removed = first[static_cast<ptrdiff_t>(index)];
      return progress.pass_over(removed.name, bring_back(other, removed.directory, removed.name));
    }));
  }
  visit->ends = tree_.loop.now() + (visit->left.empty() ? 0s : kStoppedFor);
  visit->has_removed = false;
  ++tree_.loop.counter("mount_link_removals_undone_total");
  run_detached(tree_.loop, Instant(), [path] {
    syslog(LOG_WARNING, "a program emptied the directory behind the link %s, so its names were restored",
           path.c_str());
  });
  return {};
}

}  // namespace wick::mount
