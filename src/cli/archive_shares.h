// A name that was got through shares ends with them, so an archive says which, by their directories' paths.
// Only the administrator can read or set that. Nobody else's tree has both a share and its guests' homes.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "backup/inventory.h"
#include "cli/archive_places.h"
#include "cli/tar.h"

namespace wick::cli {

class ShareReader {
 public:
  ShareReader(const Client& client, ArchivePlaces& places) : client_(client), places_(places) {}

  // For `TarEntry::shares`. It leaves out the entry's own directory, and those that are not under `top`.
  Result<std::vector<std::string>> shares_behind(const Branch& top, const Capability& directory,
                                                 const Entry& entry);

 private:
  using Anchors = google::protobuf::RepeatedPtrField<proto::Dependence>;

  Result<void> read_anchors_in(const backup::Inventory& inventory, uint64_t directory);

  const Client& client_;
  ArchivePlaces& places_;
  std::set<uint64_t> read_;
  std::map<std::pair<uint64_t, std::string>, Anchors> anchors_;  // By directory and name.
};

// Has the name, which has been imported from that entry, end with its shares of directories under `top`.
Result<void> tie_to_shares(const Client& client, const Target& top, const TarEntry& entry,
                           const Target& name);

}  // namespace wick::cli
