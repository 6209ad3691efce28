#include "client/jobs/job_paths.h"

#include <filesystem>

#include "client/names/shown_links.h"
#include "platform/linux/mount_table.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // As in Linux.

// The path from the root that an absolute path in the sandbox stands for.
Result<std::string> from_root(const std::string& path, const MountedFolders& mounts) {
  if (is_within(path, "/wick")) return rebased(path, "/wick", "/");
  for (const proto::MountedFolder& mount : mounts) {
    if (is_within(path, mount.folder())) return rebased(path, mount.folder(), mount.shows());
  }
  return fail(Code::invalid, "a symlink leads out of the name space, to " + quoted_name(path));
}

// Removes the first name of the path, and returns it.
std::string take_name(std::string& path) {
  path.erase(0, path.find_first_not_of('/'));
  std::string name = path.substr(0, path.find('/'));
  path.erase(0, name.size());
  return name;
}

bool has_held_folder(const fs::path& path, const HeldOutputs& held) {
  for (fs::path folder = path.parent_path(); !held.empty() && folder.has_filename();
       folder = folder.parent_path()) {
    if (held.contains(folder)) return true;
  }
  return false;
}

// With `..` after a symlink, the normal form is another path.
std::string spelling_of(const std::string& path) { return path.contains("/../") ? path : normal_path(path); }

}  // namespace

std::string normal_path(const std::string& path) {
  std::string normal = (fs::path("/") / fs::path(path).relative_path()).lexically_normal();
  if (normal.size() > 1 && normal.ends_with('/')) normal.pop_back();
  return normal;
}

Result<FollowedPath> follow_path(const std::string& path, const MountedFolders& mounts,
                                 const HeldOutputs& held, const PathLookup& look_up) {
  const auto find = [&](const std::string& whole) -> Result<FollowedPath> {
    if (const auto ours = held.find(whole); ours != held.end()) return FollowedPath{whole, ours->second};
    Result<Entry> entry = look_up(whole);
    if (!entry && entry.error().code == Code::not_found) return FollowedPath{whole};
    return FollowedPath{whole, WICK_TRY(std::move(entry))};
  };
  const auto is_link = [](const FollowedPath& found) {
    return found.entry && found.entry->kind == EntryKind::symlink;
  };
  // The name, or that of the link whose hidden name it is.
  const auto own_name = [&](const fs::path& folder, const std::string& name) -> Result<std::string> {
    const std::string link(link_name_in(name));
    if (link.empty() || (name.size() <= kMaxNameSize && WICK_TRY(find(folder / name)).entry)) return name;
    const std::optional<Entry> entry = WICK_TRY(find(folder / link)).entry;
    return entry && is_writable_link(*entry) ? link : name;
  };
  // Most paths have no symlink, and one lookup shows that.
  if (!path.contains("..") && !may_have_hidden_names(path) && !has_held_folder(normal_path(path), held)) {
    Result<FollowedPath> plain = find(normal_path(path));
    if (plain) plain->spellings = {plain->path};
    if (plain ? !is_link(*plain) : plain.error().code != Code::not_directory) return plain;
  }

  fs::path reached = "/";
  std::vector<std::string> last_links;
  std::set<std::string> spellings = {spelling_of(path)};
  int links = 0;
  for (std::string rest = path, name; !(name = take_name(rest)).empty();) {
    if (name == "." || name == "..") {
      if (name == "..") reached = reached.parent_path();
      continue;
    }
    name = WICK_TRY(own_name(reached, name));
    const FollowedPath found = WICK_TRY(find(reached / name));
    if (!is_link(found)) {
      reached /= name;
      continue;
    }
    if (++links > kMostLinks) return fail(Code::invalid, "there are too many symlinks on the way");
    const bool is_last = rest.empty();
    const std::string& target = found.entry->content;
    if (target.starts_with('/')) reached = "/";
    rest.insert(0, target.starts_with('/') ? WICK_TRY(from_root(target, mounts)) : target);
    if (!is_last) continue;
    last_links.push_back(found.path);
    spellings.insert({found.path, spelling_of(reached / fs::path(rest).relative_path())});
  }
  FollowedPath found = WICK_TRY(find(reached));
  found.last_links = std::move(last_links);
  found.spellings = std::move(spellings);
  found.spellings.insert(found.path);
  return found;
}

}  // namespace wick
