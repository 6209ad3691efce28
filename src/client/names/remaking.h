// Makes a tree equal to an earlier state of it, by changing only what differs. It is many changes, and one
// that has stopped can be run again.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client/names/stored_entries.h"
#include "client/names/tree_progress.h"
#include "wick/snapshots.h"

namespace wick {

struct PastDirectory {
  std::vector<ListedEntry> entries = {};
  std::set<std::string> unknown = {};  // These names are left as they are.
  std::optional<int64_t> modified = std::nullopt;
  // By name: where the servers have each entry that they do not have under its own name and version.
  std::map<std::string, StoredEntry> elsewhere = {};
};

// A directory's number, and a name in it.
using PlaceOfName = std::pair<uint64_t, std::string>;

// Is given the top, and the homes in what it has returned, each up to twice.
using PastTree = std::function<Result<PastDirectory>(const Capability& directory)>;

struct RemakeOptions {
  bool is_dry_run = false;
  // Hears of each change: "restore" or "remove", and the path.
  std::function<void(std::string_view verb, std::string_view path)> tell = {};
  std::optional<Target> path = std::nullopt;  // Of the top. Folders in a show are reserved again by it.
  bool is_copy = false;  // The original stays as it is, so none of its removed directories is revived.
  // A removed directory whose history counts as the tree's.
  std::optional<Capability> former_top = std::nullopt;
  std::set<PlaceOfName> spared = {};  // Present names that stay, with the directories that they are in.
};

// Returns how many names it has changed. A dry run may have no `top`.
Result<uint64_t> remake_tree(const Client& client, const PastTree& past, const Capability& past_top,
                             const std::optional<Capability>& top, TreeProgress& progress,
                             const RemakeOptions& options = {});

// The top's mode is kept in its parent, which only a target that names the top's home leads to. Returns how
// many names it has changed.
Result<uint64_t> remake_top(const Client& client, const Target& tree, const Entry& top, uint32_t mode,
                            TreeProgress& progress, const RemakeOptions& options = {});

// Takes the snapshot that undoes `remake`, and runs that. The snapshot goes again if nothing has changed.
Result<RolledBack> with_way_back(const Client& client, const Target& tree, TreeProgress& progress,
                                 const std::function<Result<uint64_t>()>& remake);

}  // namespace wick
