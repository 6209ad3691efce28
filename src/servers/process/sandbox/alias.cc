#include "servers/process/sandbox/alias.h"

#include <sys/mount.h>
#include <sys/stat.h>

#include <filesystem>

#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

const std::string kStage = "/tmp/root";

Result<void> make_link(const fs::path& link, const std::string& target) {
  WICK_TRY(make_unsynced_folders(link.parent_path()));
  return must(symlink(target.c_str(), link.c_str()), "link " + link.string());
}

// All sandboxes share one root, so this one gets a copy of its top level.
Result<void> stage_root() {
  WICK_TRY(make_unsynced_folders(kStage));
  WICK_TRY(mount_memory(kStage, "mode=755"));
  WICK_TRY(must(mount(nullptr, kStage.c_str(), nullptr, MS_UNBINDABLE, nullptr), "set the new root apart"));
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator("/", error)) {
    const std::string staged = kStage + entry.path().string();
    if (entry.is_symlink(error)) {
      WICK_TRY(make_link(staged, fs::read_symlink(entry, error)));
    } else {
      WICK_TRY(make_mount_point(staged, entry.is_directory(error)));
      WICK_TRY(bind(entry.path(), staged));
    }
  }
  return {};
}

}  // namespace

Result<void> show_alias(const proto::Plan& plan) {
  const std::string& alias = plan.alias();
  const std::string target = "/wick" + plan.alias_of();
  if (alias.starts_with("/tmp/")) return make_link(alias, target);
  struct stat top{};
  if (lstat(alias.substr(0, alias.find('/', 1)).c_str(), &top) == 0) return {};

  WICK_TRY(stage_root());
  WICK_TRY(make_link(kStage + alias, target));
  WICK_TRY(
      must(mount(nullptr, kStage.c_str(), nullptr, MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NODEV, nullptr),
           "make the new root read-only"));
  WICK_TRY(change_root(kStage));
  return must(rmdir(kStage.c_str()), "remove " + kStage);
}

}  // namespace wick::process
