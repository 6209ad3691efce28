// Reading what has become of the names of a directory, which may itself have been removed.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/names/stored_entries.h"
#include "client/names/tree_progress.h"
#include "protocol/snapshot.pb.h"
#include "wick/names.h"

namespace wick {

using EndingVisitor = std::function<void(const proto::Endings::Ending& ending, ListedEntry entry)>;

// As in `proto.Endings`.
struct HistoryBounds {
  int64_t whole_since = 0;
  int64_t kinds_since = 0;
};

// By name, and then oldest first.
Result<HistoryBounds> each_ending(const Client& client, const Capability& directory, int64_t since,
                                  const EndingVisitor& visit, bool of_present = false);

// The removals of directories that some histories have, by the directories' numbers.
class RemovedHomes {
 public:
  explicit RemovedHomes(const Client& client) : client_(client) {}

  // With `is_deep`, also the histories of the directories that it finds removed.
  Result<void> search(const Capability& directory, bool is_deep);
  bool has(uint64_t object) const { return removals_.contains(object); }
  // Nothing if the directory has gone for good, or has been anywhere else since.
  Result<std::optional<Entry>> revive(uint64_t object, bool sealed, const Target& target,
                                      TreeProgress& progress);

 private:
  struct Removal {
    StoredEntry home;
    Capability capability;
    bool sealed = false;
  };

  Result<Entry> restore_and_move(const Removal& removal, const Target& target, TreeProgress& progress) const;

  Client client_;
  std::map<uint64_t, std::vector<Removal>> removals_;
  std::set<std::string> searched_;  // Capabilities.
};

}  // namespace wick
