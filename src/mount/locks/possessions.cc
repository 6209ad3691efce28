#include "mount/locks/possessions.h"

#include <sstream>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr Duration kPatience = 5s;

// Another mount on this machine has the same inode numbers. A job has only one, and so gives no device.
void add_descriptors(const ProcFolder& proc, pid_t process, const std::string& device, Possessions& found) {
  for (const int descriptor : proc.numbers(fmt::format("{}/fdinfo", process))) {
    if (!device.empty() && proc.device_of(process, fmt::format("fd/{}", descriptor)) != device) continue;
    const std::string info = proc.read(process, fmt::format("fdinfo/{}", descriptor));
    const uint64_t number = field(info, "ino");
    found.open.insert(number);
    if ((field(info, "flags", 8) & O_ACCMODE) != O_RDONLY) found.writable.insert(number);
  }
}

void add_mappings(const ProcFolder& proc, pid_t process, Possessions& found) {
  std::istringstream maps(proc.read(process, "maps"));
  if (maps.view().empty()) {
    // Linux shows nothing of a process whose first thread has ended either.
    const std::string status = proc.read(process, "status");
    found.unsure |= process == 0 || !is_exiting(status) ||
                    (status.contains("\nState:\tZ") && field(status, "Threads") > 1);
  }
  for (std::string line; std::getline(maps, line);) {
    // The second field is the mode, such as `rw-s`, and the fifth is the inode number.
    if (!line.contains("s ")) continue;
    std::istringstream fields(line);
    std::string mode;
    std::string skipped;
    uint64_t number = 0;
    if (fields >> skipped >> mode >> skipped >> skipped >> number && mode.ends_with('s'))
      found.mapped.insert(number);
  }
}

}  // namespace

// A process may hold a lock on its /proc folder while it waits for the mount, so a separate thread looks.
Possessions possessions_of(const Tree& tree, const std::set<pid_t>& processes) {
  const auto found = std::make_shared<Possessions>();
  const auto look = [=, proc = tree.processes.folder(), device = tree.device] {
    for (const pid_t process : processes) {
      add_descriptors(*proc, process, device, *found);
      add_mappings(*proc, process, *found);
    }
  };
  return run_detached(tree.loop, tree.loop.now() + kPatience, look) ? *found : Possessions{.unsure = true};
}

}  // namespace wick::mount
