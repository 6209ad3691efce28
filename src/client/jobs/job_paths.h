// Follows paths in a process's name space as its command would: through symlinks, which only a mount follows.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/jobs/job_files.h"
#include "protocol/descriptor.h"

namespace wick {

struct FollowedPath {
  std::string path;                          // From the root, with no symlink in it.
  std::optional<Entry> entry = {};           // Nothing if it is missing.
  std::vector<std::string> last_links = {};  // The symlinks that stood for the last name itself.
  // Every path by which it may be changed: as it was given, each of those symlinks, what each says, and where
  // they end. Symlinks on the way are kept in some, since they may come to lead elsewhere.
  std::set<std::string> spellings = {};
};

// Looks up a path from the root that is in its normal form. May block.
using PathLookup = std::function<Result<Entry>(const std::string& path)>;

// `..` never climbs above the root.
std::string normal_path(const std::string& path);

// `held` overrides what `look_up` would say.
Result<FollowedPath> follow_path(const std::string& path, const MountedFolders& mounts,
                                 const HeldOutputs& held, const PathLookup& look_up);

}  // namespace wick
