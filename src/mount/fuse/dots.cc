#include "mount/fuse/dots.h"

#include <algorithm>
#include <ranges>

#include "client/leases/leases.h"
#include "client/names/cached_directories.h"
#include "mount/files/patience.h"
#include "mount/fuse/callers.h"
#include "mount/fuse/detached.h"
#include "mount/fuse/proc_folder.h"

namespace wick::mount {
namespace {

constexpr size_t kArgumentsWithPaths = 4;

// A directory, and the name under which Linux has it.
struct Step {
  bool is(const Entry& entry) const { return entry.home && entry.capability.same_object(directory); }

  Place place;
  Capability directory;
};

// This saves most requests a look in /proc. A mount that users share hears of no `chdir` at all, since Linux
// checks its modes.
bool may_lie_above_a_process(const Tree& tree, const Directory& directory) {
  const Directory& root = *tree.inodes.at(kRootId)->directory;
  const bool hears_of_entering = root.was_entered || root.leads_to_entered;
  return hears_of_entering ? directory.leads_to_entered : !directory.children.empty();
}

// Empty unless the thread works below the inode. A link has no parent of its own.
std::vector<Step> steps_up_to(const Tree& tree, pid_t thread, const Inode& top) {
  std::vector<Step> steps;
  for (const InodeRef& start : working_directory(tree, thread).value_or(std::vector<InodeRef>())) {
    if (!is_at_or_below(*start, top)) continue;
    for (const Inode* each = start.get(); each != &top && steps.size() < kDeepestHinted;
         each = each->parent.get()) {
      if (each->entry.home) steps.push_back({{each->parent, each->entry.name}, each->entry.capability});
    }
  }
  return steps;
}

bool is_known_to_hold(Tree& tree, const Step& step) {
  const Capability& parent = step.place.parent->entry.capability;
  if (const ClaimedRef own = tree.claimed.find_open(parent)) {
    const Entry* entry = own->find(step.place.name);
    return entry != nullptr && step.is(*entry);
  }
  Session& session = tree.client.session;
  const CachedDirectory* cached = session.name_cache().cached(parent);
  const CachedDirectory::Answer* answer = cached == nullptr ? nullptr : cached->find(step.place.name);
  return answer != nullptr && *answer && step.is(**answer) &&
         session.leases().use(group_of(parent.object)) > tree.loop.now();
}

// One that has been renamed in its parent, or removed, keeps that parent.
Result<bool> holds(Tree& tree, const Step& step) {
  const Target name = step.place.target();
  if (const auto entry = WICK_TRY(tree.committer.current(name)); entry && step.is(*entry)) return true;
  for (const PastEntry& past : WICK_TRY(Names(tree.client).history(name))) {
    if (step.is(past.entry)) return true;
  }
  for (std::string after;;) {
    const std::vector<Entry> page = WICK_TRY(tree.committer.list_page(tree.client, name.start, after)).value;
    if (page.empty()) return false;
    if (std::ranges::any_of(page, [&](const Entry& entry) { return step.is(entry); })) return true;
    after = page.back().name;
  }
}

// Whether its call has a relative path with dots. False if Linux does not show that.
bool climbs(Tree& tree, pid_t thread) {
  const std::optional<SystemCall> call = call_of(tree.processes, thread, local_deadline(tree.client));
  if (!call) return false;
  const auto found = std::make_shared<bool>();
  const auto look = [=, arguments = call->arguments, proc = tree.processes.folder()] {
    *found = std::ranges::any_of(arguments | std::views::take(kArgumentsWithPaths), [&](uint64_t address) {
      const std::string path = proc->string_at(thread, address);
      return !path.starts_with('/') && fmt::format("/{}/", path).contains("/../");
    });
  };
  return run_detached(tree.loop, local_deadline(tree.client), look) && *found;
}

}  // namespace

Result<bool> came_by_outdated_dots(Tree& tree, pid_t thread, const Inode& inode) {
  if (!inode.directory || !may_lie_above_a_process(tree, *inode.directory)) return false;
  std::vector<Step> steps = steps_up_to(tree, thread, inode);
  std::erase_if(steps, [&](const Step& step) { return is_known_to_hold(tree, step); });
  if (steps.empty() || !climbs(tree, thread)) return false;
  for (const Step& step : steps) {
    const Result<bool> still = holds(tree, step);
    if (!still && is_outage(still.error())) return fail(still.error());
    if (still && !*still) return true;
  }
  return false;
}

}  // namespace wick::mount
