#include "mount/locks/heirs.h"

#include <cstring>
#include <future>
#include <thread>

#include "mount/drafts/proc_folder.h"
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

// An `O_PATH` descriptor has no handle, so it may be anybody's.
bool has_open(const ProcFolder& proc, pid_t process, const std::string& device, uint64_t id) {
  return std::ranges::any_of(proc.numbers(fmt::format("{}/fd", process)), [&](int descriptor) {
    if (proc.device_of(process, fmt::format("fd/{}", descriptor)) != device ||
        inode_id_at(fmt::format("/proc/{}/fd/{}", process, descriptor)) != id)
      return false;
    const std::string info = proc.read(process, fmt::format("fdinfo/{}", descriptor));
    return !info.empty() && (field(info, "flags", 8) & O_PATH) == 0;
  });
}

bool is_in_execve(const ProcFolder& proc, pid_t process) {
  return mount::is_in_execve(proc.read(process, "status"));
}

}  // namespace

void Heirs::look_at_all(const Tree& tree, const Inode& locked) {
  search(tree, locked, tree.processes.folder()->numbers("."));
}

void Heirs::look_at(const Tree& tree, const Inode& locked, pid_t process) {
  if (tree.loop.now() >= strangers_expire_) {
    strangers_.clear();
    strangers_expire_ = tree.loop.now() + kStrangerStaysFor;
  }
  if (includes(process) || strangers_.contains(process) || is_in_execve(*tree.processes.folder(), process))
    return;
  search(tree, locked, {process});
}

// A process that enters `execve` may lock its /proc folder and wait for the mount, so another thread looks.
void Heirs::search(const Tree& tree, const Inode& locked, std::vector<pid_t> processes) {
  std::packaged_task<std::map<pid_t, bool>()> look([processes = std::move(processes),
                                                    proc = tree.processes.folder(), device = tree.device,
                                                    id = locked.id] {
    std::map<pid_t, bool> seen;
    for (const pid_t each : processes) {
      if (!is_in_execve(*proc, each)) seen[each] = has_open(*proc, each, device, id);
    }
    return seen;
  });
  auto seen = look.get_future();
  std::thread(std::move(look)).detach();
  if (seen.wait_for(kPatience) != std::future_status::ready) return;
  for (const auto& [process, is_heir] : seen.get()) (is_heir ? found_ : strangers_).insert(process);
}

}  // namespace wick::mount
