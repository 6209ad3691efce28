#include "mount/freshness/own_turn_helper.h"

#include "mount/fuse/proc_folder.h"
#include "platform/linux/turn_helper.h"

namespace wick::mount {
namespace {

// For a mount that has left its folder, as after a lazy unmount. Whoever needs the turn has the file open.
void go_by_descriptors(const ProcFolder& proc, const std::string& device, const TurnOrder& order) {
  for (const pid_t process : proc.numbers(".")) {
    for (const std::string& number : proc.list(fmt::format("{}/fd", process))) {
      if (proc.device_of(process, "fd/" + number) != device ||
          field(proc.read(process, "fdinfo/" + number), "ino") != order.inode_number)
        continue;
      // The process may give the number to another file at any time.
      const Descriptor file(open(fmt::format("/proc/{}/fd/{}", process, number).c_str(), O_PATH | O_CLOEXEC));
      const std::string own = fmt::format("/proc/thread-self/fd/{}", file.get());
      if (device_at(AT_FDCWD, own) == device && make_turn_call(order, AT_FDCWD, own.c_str())) return;
    }
  }
}

}  // namespace

Result<Descriptor> start_own_turn_helper(const MountRecord& place) {
  return start_turn_helper([place](const TurnOrder& order) {
    const Descriptor root(open(place.folder.c_str(), O_PATH | O_CLOEXEC));
    if (device_at(root.get(), "") == place.device && make_turn_call(order, root.get(), order.path.data()))
      return;
    if (order.inode_number == 0) return;
    const Descriptor proc(open("/proc", O_PATH | O_CLOEXEC));
    go_by_descriptors(ProcFolder(proc.get()), place.device, order);
  });
}

}  // namespace wick::mount
