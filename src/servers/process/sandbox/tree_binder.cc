#include "servers/process/sandbox/tree_binder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <set>
#include <sstream>

#include "platform/linux/mount_table.h"
#include "platform/linux/read_file.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/proc_folders.h"

namespace wick::process {
namespace {

const std::string kName = "trees";
constexpr const char* kType = "fuse.wick-sealed";

uint32_t minor_of(const Descriptor& folder) {
  struct statx status{};
  statx(folder.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status);
  return status.stx_dev_minor;
}

// A handle is its size and type, and then, for FUSE, the two halves of the id and a generation.
uint64_t fuse_id_of(const Descriptor& folder) {
  std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t)};
  int mount = 0;
  if (syscall(SYS_name_to_handle_at, folder.get(), "", handle.data(), &mount, AT_EMPTY_PATH) != 0) return 0;
  return uint64_t{handle[2]} << 32 | handle[3];
}

std::set<uint64_t> mounts_of(uint64_t tree) {
  std::set<uint64_t> ids;
  for (const MountRecord& mount : read_mount_table()) {
    if (mount.type == kType && mount.root == fmt::format("/{}", tree)) ids.insert(number_after(mount.id, ""));
  }
  return ids;
}

// Whether a process has its program or a directory there, from which it could make other paths. One that
// cannot be inspected counts.
bool is_anybody_inside(const std::set<uint64_t>& mounts) {
  using std::filesystem::path;
  const auto leads_inside = [&](const path& link) {
    struct statx file{};
    if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_MNT_ID, &file) != 0)
      return errno == EACCES;
    return mounts.contains(file.stx_mnt_id) && (S_ISDIR(file.stx_mode) || link.filename() == "exe");
  };
  return any_numbered_in("/proc", [&](const path& process) {
    return process.filename() != "1" &&
           (leads_inside(process / "exe") || any_numbered_in(process / "fd", leads_inside) ||
            any_numbered_in(process / "task",
                            [&](const path& thread) { return leads_inside(thread / "cwd"); }));
  });
}

// Gives another open file of the same inode, through which the mark can be looked for.
Descriptor mark(const TreeOrder& order) {
  constexpr int kMostLooks = 10'000;
  const std::string thread = fmt::format("/proc/{}/", order.thread);
  std::string call;
  // The thread may have sent its request and not yet gone to sleep.
  for (int looks = 0; looks < kMostLooks; ++looks, usleep(500)) {
    call = read_file(AT_FDCWD, thread + "syscall");
    if (!call.starts_with("running")) break;
  }
  long number = -1;
  uint64_t descriptor = 0;
  if (!(std::istringstream(call) >> number >> std::hex >> descriptor) || number != SYS_flock) return {};
  const uint64_t process_id = number_after(read_file(AT_FDCWD, thread + "status"), "\nTgid:");
  const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  const Descriptor file(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
  struct flock lock = {.l_type = F_RDLCK, .l_start = order.mark, .l_len = 1};
  if (!file || fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return {};
  // Closing `file` teaches Linux that this connection takes no FLUSH, so the node's close cannot wait for the
  // node.
  return must_open(AT_FDCWD, fmt::format("/proc/self/fd/{}", file.get()), O_RDONLY).value_or(Descriptor());
}

}  // namespace

Result<void> mount_sealed_trees(int fuse, Identity owner) {
  const std::string path = "/segments/" + kName;
  const std::string options =
      fmt::format("fd={},rootmode=40555,user_id={},group_id={},allow_other,default_permissions", fuse,
                  owner.uid, owner.gid);
  WICK_TRY(make_unsynced_folders(path));
  return must(
      mount("wick", path.c_str(), kType, MS_RDONLY | MS_NOSUID | MS_NODEV | MS_NOATIME, options.c_str()),
      "mount the sealed trees");
}

Result<void> TreeBinder::start(int all_segments) {
  all_trees_ = WICK_TRY(must_open(all_segments, kName, O_PATH));
  name_space_ = WICK_TRY(must_open(AT_FDCWD, "/wick", O_PATH));
  devices_ = fmt::format("{} {}", minor_of(all_trees_), minor_of(name_space_));
  // Linux then repeats each binding in the submitter's mounts.
  return must(mount(nullptr, "/wick", nullptr, MS_SHARED, nullptr), "let /wick pass its mounts on");
}

void TreeBinder::obey(int socket) {
  TreeOrder order;
  if (recv(socket, &order, sizeof order, MSG_DONTWAIT) != sizeof order) return;
  using Kind = TreeOrder::Kind;
  if (order.kind == Kind::mark) {
    if (const Descriptor probe = mark(order))
      std::ignore = send_note(socket, {.kind = Note::Kind::ready}, {probe.get()});
    return;
  }
  if (order.kind == Kind::bind ? bind(order) : order.kind == Kind::unbind ? unbind(order) : shed()) {
    std::ignore = send_note(socket, {.kind = Note::Kind::ready},
                            {order.kind == Kind::bind ? bound_.at(order.inode).get() : -1});
  }
}

bool TreeBinder::bind(const TreeOrder& order) {
  const open_how how = {.flags = O_PATH | O_DIRECTORY | O_CLOEXEC,
                        .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS | RESOLVE_NO_XDEV};
  const Descriptor place(
      static_cast<int>(syscall(SYS_openat2, name_space_.get(), order.path.data(), &how, sizeof how)));
  // The path may lead elsewhere by now. If it comes to do so later, Linux removes the binding itself.
  if (!place || fuse_id_of(place) != order.inode) return false;
  Descriptor tree(
      open_tree(all_trees_.get(), std::to_string(order.tree).c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!tree ||
      move_mount(tree.get(), "", place.get(), "", MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH) != 0)
    return false;
  bound_[order.inode] = std::move(tree);
  return true;
}

bool TreeBinder::unbind(const TreeOrder& order) {
  const std::set<uint64_t> mounts = mounts_of(order.tree);
  if (!bound_.contains(order.inode) || is_anybody_inside(mounts)) return false;
  const auto tree = bound_.extract(order.inode);
  return umount2(fmt::format("/proc/self/fd/{}", tree.mapped().get()).c_str(), MNT_DETACH) == 0 &&
         !is_anybody_inside(mounts);
}

// A remount drops every name that is not in use, and takes no lock that a request could hold.
bool TreeBinder::shed() const {
  const Descriptor settings(fspick(all_trees_.get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC));
  return settings && fsconfig(settings.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) == 0;
}

}  // namespace wick::process
