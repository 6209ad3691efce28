#include "mount/fuse/link_walks.h"

#include <algorithm>
#include <ranges>

#include "client/connect/name_guards.h"
#include "mount/drafts/proc_folder.h"
#include "mount/fuse/callers.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostApproaches = 4096;
constexpr size_t kMostNoted = 16384;
constexpr size_t kMostWalks = 1024;
constexpr size_t kLatestOpens = 1024;
constexpr Duration kLookPeriod = 1s;
// A remover goes on at once, and a program that shows a listing waits for its user.
constexpr Duration kRest = 2s;
// A remover may wait for its user once it has scanned a tree, or for the reader of its output.
constexpr Duration kLongRest = 10min;

bool is_link(const Inode& inode) { return inode.parent && is_link_to_directory(inode.entry); }

uint64_t program_of(const Processes& processes, pid_t thread) {
  return processes.folder()->identity_of(thread, "exe").number;
}

// One that is stopped, starved or waiting for the mount has more to do.
bool is_at_rest(const Processes& processes, pid_t process) {
  const ProcFolder& proc = *processes.folder();
  return std::ranges::all_of(proc.numbers(fmt::format("{}/task", process)), [&](pid_t thread) {
    return proc.read(thread, "status").contains("\nState:\tS") && !processes.waits_for_fuse(thread);
  });
}

}  // namespace

void LinkWalks::looked_up(pid_t thread, const Inode& parent, const Inode* found) {
  if (is_link(parent)) {
    const auto known = approaches_.find(thread);
    if (known != approaches_.end() && known->second.link == parent.id) approaches_.erase(known);
  }
  if (found == nullptr || !is_link(*found)) return;
  if (approaches_.size() >= kMostApproaches) approaches_.clear();
  if (Approach& approach = approaches_[thread]; approach.link != found->id) approach = {found->id};
}

// Perl's `remove_tree` makes sure that it has no symlink, and then works from inside.
void LinkWalks::described(pid_t thread, const Inode& inode) {
  if (!is_link(inode) || !approaches_.contains(thread)) return;
  const std::optional<SystemCall> call = call_of(tree_.processes, thread, tree_.client.deadline());
  if (call && !call->is_lstat()) {
    approaches_[thread].follows_links = call->is_stat();
    return;
  }
  if (call) approaches_[thread] = {inode.id, true};
  if (works_in(thread, inode) != false) return;
  if (Walk& walk = walk_at(thread, inode); walk.listed == Reach::nothing) walk.shuns_links = call.has_value();
}

void LinkWalks::opened(uint64_t handle, pid_t thread, const InodeRef& directory, int flags) {
  Open& open = opens_[handle] = {thread, directory, (flags & O_NOFOLLOW) != 0};
  if (const auto last = approaches_.extract(thread); last && last.mapped().link == directory->id)
    open.approach = last.mapped();
  for (const Key& key : binding(thread, *directory)) open.walks.push_back(walks_.at(key));
}

void LinkWalks::listed(uint64_t handle, pid_t thread) {
  Open& open = opens_.at(handle);
  const Inode& directory = *open.directory;
  if (!std::exchange(open.listed, true) && is_link(directory) && begins_walk(thread, open)) {
    Walk& walk = walk_at(thread, directory);
    walk.binds_others = open.no_follow;
    const Approach approach = open.approach.value_or(Approach());
    walk.shuns_links |= open.no_follow || approach.shuns_links ||
                        (!approach.follows_links && listed_.contains({thread, directory.parent->id}));
    const std::string output = tree_.processes.folder()->link_text(thread, "fd/1");
    if (walk.binds_others && output.starts_with("pipe:")) walk.pipe = output;
  }
  if (listed_.size() >= kMostNoted) listed_.clear();
  listed_.emplace(thread, directory.id);
  open.walks.clear();
  for (const Key& key : binding(thread, directory)) {
    Walk& walk = *open.walks.emplace_back(walks_.at(key));
    walk.rested = {};
    if (key.first == directory.id) {
      walk.listed = std::max(walk.listed, Reach::link);
      walk.was_refused = false;
    } else if (walk.listed == Reach::link && !is_in_own_folder(thread, directory)) {
      walk.listed = Reach::below;
    }
  }
}

void LinkWalks::made(pid_t thread, const Place& place) {
  const Inode* above = place.parent.get();
  for (size_t depth = 0; depth < kDeepestHinted && above->parent && !is_link(*above); ++depth)
    above = above->parent.get();
  if (!is_link(*above)) return;
  if (made_.size() >= kMostNoted) made_.clear();
  for (const InodeRef& each : tree_.inodes.at_name(*place.parent, place.name))
    made_.emplace(tree_.processes.process_of(thread), each->serial);
}

// A file that one of its commands makes says nothing of what `find` itself is after.
void LinkWalks::made_file(pid_t thread, const Place& place) {
  made(thread, place);
  for (const Key& key : binding(thread, *place.parent)) {
    walks_.at(key)->binds_others = false;
    if (key.second == tree_.processes.process_of(thread)) walks_.erase(key);
  }
}

bool LinkWalks::refuses_removal(pid_t thread, const Place& place) {
  const Inode& directory = *place.parent;
  return std::ranges::any_of(binding(thread, directory), [&](const Key& key) {
    Walk& walk = *walks_.at(key);
    if (walk.listed < (key.first == directory.id ? Reach::link : Reach::below)) return false;
    const bool has_only_listed = walks_.at(key).use_count() == 1 && !walk.was_refused && !walk.binds_others;
    const bool has_only_glanced = walk.listed == Reach::link && !walk.shuns_links;
    if (has_only_listed && (has_only_glanced || is_own(thread, walk, place))) return false;
    walk.rested = {};
    return walk.was_refused = true;
  });
}

bool LinkWalks::is_in_own_folder(pid_t thread, const Inode& directory) const {
  const pid_t process = tree_.processes.process_of(thread);
  for (const Inode* each = &directory; each->parent && !is_link(*each); each = each->parent.get()) {
    if (made_.contains({process, each->serial})) return true;
  }
  return false;
}

// Such as its lock file, or a target that a command of `make` has spoiled.
bool LinkWalks::is_own(pid_t thread, const Walk& walk, const Place& place) const {
  const auto is_new = [&](const InodeRef& each) {
    return made_.contains({tree_.processes.process_of(thread), each->serial}) ||
           (each->was_opened && each->entry.changed >= walk.began);
  };
  return std::ranges::any_of(tree_.inodes.at_name(*place.parent, place.name), is_new);
}

std::optional<bool> LinkWalks::works_in(pid_t thread, const Inode& link) const {
  return working_directory(tree_, thread).transform([&](const std::vector<InodeRef>& inodes) {
    return std::ranges::any_of(inodes, [&](const InodeRef& each) { return is_at_or_below(*each, link); });
  });
}

// A program that works in a link may still meet it from above, or be given its name to remove.
bool LinkWalks::begins_walk(pid_t thread, const Open& open) const {
  const Inode& link = *open.directory;
  if (!works_in(thread, link).value_or(!open.approach)) return true;
  if (!open.approach) return false;
  const auto lists_parent = [&](const Open& other) {
    return other.thread == thread && other.listed && other.directory == link.parent;
  };
  return open.no_follow || open.approach->shuns_links ||
         std::ranges::any_of(
             opens_ | std::views::values | std::views::reverse | std::views::take(kLatestOpens),
             lists_parent);
}

LinkWalks::Walk& LinkWalks::walk_at(pid_t thread, const Inode& link) {
  if (walks_.size() >= kMostWalks) {
    const auto worth = [](const auto& each) {
      const Walk& walk = *each.second;
      return std::tuple(each.second.use_count() > 1, -walk.rested, walk.was_refused, walk.listed);
    };
    walks_.erase(std::ranges::min_element(walks_, {}, worth));
  }
  WalkRef& walk = walks_[{link.id, tree_.processes.process_of(thread)}];
  const uint64_t program = program_of(tree_.processes, thread);
  if (!walk || walk->program != program) walk = std::make_shared<Walk>(program);
  walk->rested = {};
  if (walk->began == 0) walk->began = tree_.committer.wall_time();
  if (threads_.size() == 0) threads_.spawn([this] { end_rested_walks(); });
  return *walk;
}

std::vector<LinkWalks::Key> LinkWalks::binding(pid_t thread, const Inode& directory) const {
  std::vector<Key> found;
  std::set<pid_t> line;  // The thread's process and its ancestors.
  std::set<std::string> inputs;
  const auto trace = [&](pid_t process) {
    line.insert(process);
    inputs.insert(tree_.processes.folder()->link_text(process, "fd/0"));
    return false;
  };
  for (const Inode* each = &directory; each != nullptr && !walks_.empty(); each = each->parent.get()) {
    for (auto at = walks_.lower_bound({each->id, 0}); at != walks_.end() && at->first.first == each->id;
         ++at) {
      const auto& [key, walk] = *at;
      const pid_t process = tree_.processes.process_of(thread);
      if (key.second != process) {
        if (!walk->binds_others) continue;
        if (line.empty()) tree_.processes.is_or_descends_from(process, trace);
        if (!line.contains(key.second) && (walk->pipe.empty() || !inputs.contains(walk->pipe))) continue;
      } else if (walk->program != program_of(tree_.processes, thread)) {
        continue;
      }
      found.push_back(key);
    }
  }
  return found;
}

void LinkWalks::end_rested_walks() {
  while (!walks_.empty()) {
    tree_.loop.sleep_for(kLookPeriod);
    std::erase_if(walks_, [this](const auto& each) {
      const pid_t process = each.first.second;
      Walk& walk = *each.second;
      if (each.second.use_count() > 1) return false;
      const bool has_ended = process != 0 && tree_.processes.has_ended(process);
      if (has_ended && walk.pipe.empty()) return true;
      walk.rested = has_ended || is_at_rest(tree_.processes, process) ? walk.rested + kLookPeriod : 0s;
      // All processes outside the mount's pid namespace show as 0.
      return walk.rested >
             (process != 0 && (walk.was_refused || walk.binds_others || walk.listed == Reach::below)
                  ? kLongRest
                  : kRest);
    });
  }
}

}  // namespace wick::mount
