#include "mount/locks/mapped_pages.h"

#include <algorithm>
#include <sstream>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"

namespace wick::mount {
namespace {

constexpr Duration kPatience = 1s;

// The inode numbers of all that the process has mapped as shared, or nothing if that cannot be found out. One
// of its threads may hold the lock on its mappings while it waits for the mount, so a separate thread looks.
std::optional<std::set<uint64_t>> shared_mappings(const Processes& processes, pid_t process) {
  const auto found = std::make_shared<std::optional<std::set<uint64_t>>>();
  const auto look = [=, proc = processes.folder()] {
    std::istringstream maps(proc->read(process, "maps"));
    if (!maps.view().empty()) found->emplace();
    for (std::string line; std::getline(maps, line);) {
      // The second field is the mode, such as `rw-s`, and the fifth is the inode number.
      if (!line.contains("s ")) continue;
      std::istringstream fields(line);
      std::string mode;
      std::string skipped;
      uint64_t number = 0;
      if (fields >> skipped >> mode >> skipped >> skipped >> number && mode.ends_with('s'))
        (*found)->insert(number);
    }
  };
  return run_detached(processes.loop(), processes.loop().now() + kPatience, look) ? *found : std::nullopt;
}

}  // namespace

// That costs a file its cached pages, so it is done only for those that may be mapped.
Result<void> collect_mapped_pages(Tree& tree, pid_t process, const Inode& except) {
  std::vector<InodeRef> files = tree.drafts.open_files();
  std::erase_if(files, [&](const InodeRef& each) {
    const Writers& writers = each->writing->writers;
    return each.get() == &except || !writers.is_mappable() || each->entry.size == 0 ||
           std::ranges::count(writers.processes(), process) == 0;
  });
  if (files.empty()) return {};
  const auto mapped = shared_mappings(tree.processes, process);
  for (const InodeRef& each : files) {
    if (!mapped || mapped->contains(each->number))
      WICK_TRY(tree.kernel_cache.drop_pages(*each, 0, 0, tree.client.deadline()));
  }
  return {};
}

}  // namespace wick::mount
