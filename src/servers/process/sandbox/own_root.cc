#include "servers/process/sandbox/own_root.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>

#include "platform/linux/mount_table.h"
#include "preload/index_layout.h"
#include "protocol/descriptor.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

// Mounts a folder in memory on `stage` that has the entries of `folder`, except one. `carry` brings over each
// that is no symlink.
Result<void> stage_copy(const fs::path& stage, const fs::path& folder, const fs::path& left_out,
                        Result<void> (*carry)(const std::string& from, const std::string& to)) {
  WICK_TRY(mount_memory(stage, "mode=755"));
  std::error_code error;
  for (const fs::directory_entry& entry : entries_of(folder)) {
    const std::string staged = stage / entry.path().filename();
    if (entry.path() == left_out) continue;
    if (entry.is_symlink(error)) {
      WICK_TRY(must(symlink(fs::read_symlink(entry, error).c_str(), staged.c_str()), "copy a link"));
    } else {
      WICK_TRY(make_mount_point(staged, entry.is_directory(error)));
      WICK_TRY(carry(entry.path(), staged));
    }
  }
  return {};
}

Result<void> move(const std::string& from, const std::string& to) {
  return must(mount(from.c_str(), to.c_str(), nullptr, MS_MOVE, nullptr), "move the mount on " + from);
}

Result<void> seal(const std::string& path) {
  mount_attr attributes{.attr_set = MOUNT_ATTR_RDONLY};
  return must(mount_setattr(AT_FDCWD, path.c_str(), 0, &attributes, sizeof attributes),
              "make " + path + " read-only");
}

// The first name on the way to `place` that is no folder.
fs::path first_missing(fs::path place) {
  for (std::error_code error; !fs::is_directory(place.parent_path(), error);) place = place.parent_path();
  return place;
}

// The processor's own folders are read-only, so a new name in one of them is made in a copy that covers it.
// The caller seals the copy.
Result<void> cover_parent_of(const fs::path& missing) {
  const std::string kStage = "/segments";  // No mount may be shown there, and the copy is moved away again.
  WICK_TRY(stage_copy(kStage, missing.parent_path(), missing, bind));
  return move(kStage, missing.parent_path());
}

Result<void> make_place(const fs::path& place) {
  std::error_code error;
  if (fs::is_directory(place, error)) return {};
  const fs::path missing = first_missing(place);
  const fs::path parent = missing.parent_path();
  if (access(parent.c_str(), W_OK) == 0) {
    unlink(missing.c_str());  // The processor may have a file of that name.
    return make_unsynced_folders(place);
  }
  WICK_TRY(cover_parent_of(missing));
  WICK_TRY(make_unsynced_folders(place));
  return seal(parent);
}

Descriptor open_folder(const std::string& path, uint64_t resolve) {
  open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = resolve};
  return Descriptor(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
}

// The submitter chooses the path, and can fill the name space with symlinks. None is followed.
Descriptor open_in_name_space(const std::string& path) {
  return open_folder(path == "/" ? "/wick" : "/wick" + path, RESOLVE_NO_SYMLINKS);
}

// As /dev/fd/3 does. The keeper's descriptors lead out of the sandbox.
bool leads_through_descriptor(const std::string& path) {
  return !open_folder(path, RESOLVE_NO_MAGICLINKS) && errno == ELOOP;
}

}  // namespace

// The shared root is covered and not unmounted: `pivot_root` would visit every thread of the machine.
Result<void> enter_own_root() {
  const std::string kStage = "/tmp";
  WICK_TRY(stage_copy(kStage, "/", kStage, [](const std::string& from, const std::string& to) {
    return from == "/wick" ? Result<void>() : move(from, to);
  }));
  WICK_TRY(make_unsynced_folders(kStage + kStage));
  WICK_TRY(must(chdir(kStage.c_str()), "enter the job's root"));
  WICK_TRY(move(".", "/"));
  return must(chroot("."), "change the root");
}

Result<void> bind_at_new_places(const std::map<std::string, std::string>& sources) {
  std::vector<fs::path> covered;
  for (const auto& [place, source] : sources) {
    if (std::error_code error; !fs::exists(place, error)) {
      if (const fs::path missing = first_missing(place); access(missing.parent_path().c_str(), W_OK) != 0) {
        WICK_TRY(cover_parent_of(missing));
        covered.push_back(missing.parent_path());
      }
      WICK_TRY(make_unsynced_folders(fs::path(place).parent_path()));
      WICK_TRY(make_mount_point(place, fs::is_directory(source, error)));
    }
    WICK_TRY(bind(source, place));
  }
  for (const fs::path& folder : covered) WICK_TRY(seal(folder));
  return {};
}

Result<void> finish_own_root(const proto::Plan& plan) {
  // Every place is resolved before the first is mounted, so that no path leads through the name space.
  std::vector<std::pair<fs::path, const proto::MountedFolder*>> places;
  for (const proto::MountedFolder& mounted : plan.mounts()) {
    if (leads_through_descriptor(mounted.folder())) continue;
    std::error_code error;
    const fs::path place = fs::weakly_canonical(mounted.folder(), error);
    if (!error && can_show_mount_at(place)) places.emplace_back(place, &mounted);
  }
  std::ranges::sort(places);

  const std::string& index = plan.index_file();
  std::string mount_list = index.substr(index.find(preload::kBeforeJobPage) + 1) + "\n";
  fs::path previous;
  for (const auto& [place, mounted] : places) {
    const Descriptor shown = open_in_name_space(mounted->shows());
    if (!shown || place == "/wick" || is_within(place, previous)) continue;
    WICK_TRY(make_place(place));
    WICK_TRY(bind(fmt::format("/proc/self/fd/{}", shown.get()), place));
    previous = place;
    const std::string line = place.string() + "\n";
    if (!place.string().contains('\n') && mount_list.size() + line.size() < preload::kMountListSize)
      mount_list += line;
  }
  WICK_TRY(must(symlink(mount_list.c_str(), preload::kMountListPath), "list the job's mounts"));
  return seal("/");
}

}  // namespace wick::process
