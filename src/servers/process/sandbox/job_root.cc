#include "servers/process/sandbox/job_root.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "preload/image.h"
#include "preload/index_layout.h"
#include "servers/process/sandbox/gpu_mounts.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/secrets.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;
using Item = MachineView::Item;

// The new root is put together here, in a mount that only its builder sees.
const std::string kStage = "/tmp";

// clang-format off
constexpr std::pair<const char*, const char*> kLinks[] = {
    {"/dev/fd", "/proc/self/fd"}, {"/dev/stdin", "fd/0"}, {"/dev/stdout", "fd/1"}, {"/dev/stderr", "fd/2"},
    {"/dev/ptmx", "pts/ptmx"}, {"/etc/mtab", "/proc/self/mounts"}};
// clang-format on

// Each top-level folder is a mount, so that a sandbox can move it into a root of its own.
Result<void> make_folder(const fs::path& folder) {
  if (folder == "/") return {};
  const fs::path top = kStage / *folder.relative_path().begin();
  if (mkdir(top.c_str(), 0755) == 0) WICK_TRY(mount_memory(top, "mode=755"));
  return make_unsynced_folders(kStage + folder.string());
}

Result<void> show(const fs::path& path, const Item& item, const Secrets& secrets) {
  const fs::path staged = kStage + path.string();
  WICK_TRY(make_folder(path.parent_path()));
  if (item.kind == Item::Kind::link)
    return must(symlink(item.source.c_str(), staged.c_str()), "link " + path.string());
  std::error_code error;
  if (!fs::exists(item.source, error)) return {};
  if (item.kind != Item::Kind::bind && secrets.include(item.source)) return {};
  if (item.kind == Item::Kind::folder) return make_unsynced_folders(staged);
  if (item.kind == Item::Kind::copy) {
    const fs::file_time_type written = fs::last_write_time(item.source, error);
    if (fs::copy_file(item.source, staged, error)) fs::last_write_time(staged, written, error);
    return error ? system_error("cannot show " + path.string() + " to jobs", error.value()) : Result<void>();
  }
  WICK_TRY(make_mount_point(staged, fs::is_directory(item.source, error)));
  return bind(item.source, staged);
}

Result<void> write_own_files(const std::string& host_name) {
  for (const char* folder : {"/proc", "/tmp", "/wick", "/segments"})
    WICK_TRY(make_unsynced_folders(kStage + folder));
  for (const char* folder : {"/etc", "/dev/pts", "/dev/shm", "/var/tmp"}) WICK_TRY(make_folder(folder));
  for (const auto& [name, target] : kLinks) {
    WICK_TRY(must(symlink(target, (kStage + name).c_str()), "make a link"));
  }
  const std::pair<const char*, std::string> files[] = {
      {"/etc/passwd", ""},
      {"/etc/group", ""},
      {"/etc/hosts", fmt::format("127.0.0.1 localhost {}\n", host_name)},
      {"/etc/hostname", ""},
      {"/etc/resolv.conf", ""},
      {"/etc/ld.so.preload", preload::kLibraryPath},
      {preload::kLibraryPath, std::string(preload::library_image())},
      {preload::kIndexPath, ""}};
  for (const auto& [name, text] : files) WICK_TRY(write_file(AT_FDCWD, kStage + name, text));
  return {};
}

// Linux copies a mount only for a process in its namespace, so this pays a visit.
Result<void> take_over_segments(const JobRoot& previous, const Descriptor& own_namespace) {
  WICK_TRY(must(setns(previous.mount_namespace.get(), CLONE_NEWNS), "enter the jobs' last root"));
  const Descriptor copy(open_tree(AT_FDCWD, "/segments", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  WICK_TRY(must(copy.get(), "copy /segments"));
  WICK_TRY(must(setns(own_namespace.get(), CLONE_NEWNS), "return to the jobs' new root"));
  return must(move_mount(copy.get(), "", AT_FDCWD, "/segments", MOVE_MOUNT_F_EMPTY_PATH), "mount /segments");
}

// Runs in a process with a mount namespace of its own, and sends the parts of a `JobRoot` to `socket`.
Result<void> build_here(const LauncherOptions& options, const MachineView& view, const GpuFiles& gpu_files,
                        const JobRoot* previous, int socket) {
  const Secrets secrets = WICK_TRY(Secrets::find(options.hidden));
  WICK_TRY(must(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "keep mounts private"));
  WICK_TRY(mount_memory(kStage, "mode=755"));
  for (const auto& [path, item] : view.items()) {
    // What goes at any moment after it was listed is left out, as while a package is installed.
    if (Result<void> shown = show(path, item, secrets); !shown && shown.error().code != Code::not_found)
      return shown;
  }
  WICK_TRY(write_own_files(options.host_name));
  const bool changes_identity =
      geteuid() == 0 && chown((kStage + "/wick").c_str(), kJobAccount.uid, kJobAccount.gid) == 0;

  const GpuMounts gpus = WICK_TRY(copy_gpu_mounts(previous != nullptr ? GpuFiles() : gpu_files));

  // Linux mounts a new /proc only where one is already visible.
  WICK_TRY(bind("/proc", kStage + "/proc"));
  WICK_TRY(change_root(kStage));
  WICK_TRY(secrets.cover());
  WICK_TRY(secrets.check_covered());
  WICK_TRY(make_read_only("/"));
  WICK_TRY(mount_proc());
  const Descriptor own_namespace = WICK_TRY(must_open(AT_FDCWD, "/proc/self/ns/mnt", O_RDONLY));
  WICK_TRY(previous != nullptr ? take_over_segments(*previous, own_namespace)
                               : mount_memory("/segments", "mode=700"));
  WICK_TRY(store_gpu_mounts(gpus));
  const Descriptor proc = WICK_TRY(must_open(AT_FDCWD, "/proc", O_PATH));
  const Descriptor segments = WICK_TRY(must_open(AT_FDCWD, "/segments", O_PATH));
  return send_note(socket, {Note::Kind::ready, changes_identity},
                   {own_namespace.get(), proc.get(), segments.get()});
}

}  // namespace

Result<JobRoot> JobRoot::build(const LauncherOptions& options, const MachineView& view,
                               const GpuFiles& gpu_files, const JobRoot* previous) {
  DescriptorPair sockets = WICK_TRY(make_note_sockets());
  const pid_t builder = fork_into(CLONE_NEWNS);
  if (builder == 0) {
    const Result<void> built = build_here(options, view, gpu_files, previous, sockets[1].get());
    if (!built) std::ignore = send_note(sockets[1].get(), Note::failure(built.error().message));
    _exit(0);
  }
  WICK_TRY(must(builder, "make a mount namespace"));
  sockets[1] = {};
  Received built = WICK_TRY(expect_note(sockets[0].get(), Note::Kind::ready));
  std::vector<Descriptor>& parts = built.descriptors;
  if (parts.size() != 3) return fail(Code::io, "the launcher has too many open files");
  return JobRoot{std::move(parts[0]), std::move(parts[1]), std::move(parts[2]), built.note.value != 0};
}

Result<void> JobRoot::enter() const {
  WICK_TRY(must(setns(mount_namespace.get(), CLONE_NEWNS), "enter the jobs' root"));
  return must(unshare(CLONE_NEWNS), "copy the jobs' root");
}

}  // namespace wick::process
