#include "mount/locks/heirs.h"

#include <linux/kcmp.h>
#include <sys/syscall.h>

#include <cstring>
#include <future>
#include <thread>

#include "mount/fuse/proc_folder.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

// The whole mount waits, and it must not fall silent for so long that it loses other locks.
constexpr auto kPatience = 500ms;
// A stranger's id may pass to an heir's child.
constexpr Duration kStrangerStaysFor = 1s;

// A file's versions share an inode number. FUSE's file handle begins with the id, which tells them apart.
uint64_t inode_id_at(const std::string& path) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> space = {};
  auto* handle = new (space.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  int mount = 0;
  if (name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount, AT_SYMLINK_FOLLOW) != 0) return 0;
  std::array<uint32_t, 2> halves = {};
  std::memcpy(halves.data(), space.data() + sizeof(file_handle), sizeof halves);
  return uint64_t{halves[0]} << 32 | halves[1];
}

// One of the descriptors of an open.
struct Open {
  bool operator==(const Open& other) const {
    return (process == other.process && descriptor == other.descriptor) ||
           syscall(SYS_kcmp, process, other.process, KCMP_FILE, descriptor, other.descriptor) == 0;
  }

  pid_t process = 0;
  int descriptor = 0;
};

bool is_in_execve(const ProcFolder& proc, pid_t process) {
  return mount::is_in_execve(proc.read(process, "status"));
}

// An `O_PATH` descriptor has no handle, so it may be anybody's.
std::vector<Open> opens_of(const ProcFolder& proc, pid_t process, const std::string& device, uint64_t id) {
  std::vector<Open> opens;
  for (const int descriptor : proc.numbers(fmt::format("{}/fd", process))) {
    if (proc.device_of(process, fmt::format("fd/{}", descriptor)) != device ||
        inode_id_at(fmt::format("/proc/{}/fd/{}", process, descriptor)) != id)
      continue;
    const std::string info = proc.read(process, fmt::format("fdinfo/{}", descriptor));
    const Open open = {process, descriptor};
    if (!info.empty() && (field(info, "flags", 8) & O_PATH) == 0 && std::ranges::count(opens, open) == 0)
      opens.push_back(open);
  }
  return opens;
}

// For each process that has none of the file's opens or has a lost one: whether it is the latter.
std::map<pid_t, bool> sort_out(const ProcFolder& proc, const std::vector<pid_t>& processes,
                               const SoundOpens& sound, const std::string& device, uint64_t id) {
  const auto has_stray_open = [&](pid_t process, const std::vector<Open>& opens) {
    std::vector<Open> stray = opens;
    for (const auto& [opener, count] : sound) {
      if (is_in_execve(proc, opener)) continue;
      const std::vector<Open> its = opener == process ? opens : opens_of(proc, opener, device, id);
      if (its.size() <= count)
        std::erase_if(stray, [&](const Open& open) { return std::ranges::count(its, open) > 0; });
    }
    return !stray.empty();
  };
  std::map<pid_t, bool> seen;
  for (const pid_t each : processes) {
    if (is_in_execve(proc, each)) continue;
    const std::vector<Open> opens = opens_of(proc, each, device, id);
    if (opens.empty() || has_stray_open(each, opens)) seen[each] = !opens.empty();
  }
  return seen;
}

}  // namespace

void Heirs::look_at_all(const Tree& tree, const Inode& locked, const SoundOpens& sound) {
  search(tree, locked, sound, tree.processes.folder()->numbers("."));
}

void Heirs::look_at(const Tree& tree, const Inode& locked, const SoundOpens& sound, pid_t process) {
  if (tree.loop.now() >= strangers_expire_) {
    strangers_.clear();
    strangers_expire_ = tree.loop.now() + kStrangerStaysFor;
  }
  if (includes(process) || strangers_.contains(process) || is_in_execve(*tree.processes.folder(), process))
    return;
  search(tree, locked, sound, {process});
}

// A process that enters `execve` may lock its /proc folder and wait for the mount, so another thread looks.
void Heirs::search(const Tree& tree, const Inode& locked, const SoundOpens& sound,
                   std::vector<pid_t> processes) {
  std::packaged_task<std::map<pid_t, bool>()> look(
      [processes = std::move(processes), sound, proc = tree.processes.folder(), device = tree.device,
       id = locked.id] { return sort_out(*proc, processes, sound, device, id); });
  auto seen = look.get_future();
  std::thread(std::move(look)).detach();
  if (seen.wait_for(kPatience) != std::future_status::ready) return;
  for (const auto& [process, is_heir] : seen.get()) (is_heir ? found_ : strangers_).insert(process);
}

}  // namespace wick::mount
