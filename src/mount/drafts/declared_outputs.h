// Rule 2: the names that other machines see change only once the attempt has succeeded.
//
// What is written or moved to such a name stays a draft, which `Drafts` holds. A removal is noted here, and
// hides the servers' entry from the job. So does the removal of a directory with nothing but hidden entries.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "mount/drafts/committer.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

class DeclaredOutputs {
 public:
  explicit DeclaredOutputs(Committer& committer) : committer_(committer) {}

  // The paths are from the root, in their normal form.
  void declare(std::span<const std::string> paths);
  bool covers(const Place& place) const {
    return names_.contains(place.name) && paths_.contains(place.path());
  }

  // `directory` is the object that the entry stands for, if it is one.
  void hide(const Place& place, std::optional<uint64_t> directory);
  bool hides(const Inode& directory, const std::string& name) const;
  bool hides_any_in(const Inode& directory) const;
  // Stops hiding the entry, because it is wanted after all or has been replaced.
  void show(const Place& place);
  // The declared paths that lead to or through a hidden entry.
  std::vector<std::string> hidden_paths() const;
  // Removes the hidden entries at or below the path from the servers. Blocks.
  Result<void> remove_hidden(std::string_view path);

 private:
  using Key = std::pair<uint64_t, std::string>;  // A directory's object number, and a name.

  std::string path_of(Place place) const;

  Committer& committer_;
  std::set<std::string> paths_;
  std::set<std::string> names_;  // The last name of each path.
  std::map<Key, Place> hidden_;
  std::map<uint64_t, Place> removed_;  // Where each hidden directory was, by its object number.
};

}  // namespace wick::mount
