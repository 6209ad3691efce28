// Snapshots: a tree as it was at one instant. `PATH/.snapshots/NAME` then leads to it, and it reads like a
// sealed tree. Taking one costs the same at any size. Its files take space until it is removed.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wick/names.h"

namespace wick {

struct Snapshot {
  std::string name;
  Capability top;     // It has only `r`.
  int64_t taken = 0;  // Nanoseconds since 1970.
  Author by = {};
  bool scheduled = false;  // Its schedule will remove it.
};

struct SnapshotSchedule {
  Duration every{};
  uint32_t keep = 0;
};

struct SnapshotList {
  std::vector<Snapshot> snapshots;  // Oldest first.
  std::optional<SnapshotSchedule> schedule;
};

struct RolledBack {
  uint64_t names = 0;  // How many it has changed.
  std::string undo;    // The snapshot that has the tree as it was before, unless nothing was changed.
};

class Snapshots {
 public:
  explicit Snapshots(const Client& client) : client_(client) {}

  // It needs `r` and `w`. The directory cannot be removed while it has snapshots.
  Result<Snapshot> create(const Target& tree, std::string_view name);
  Result<SnapshotList> list(const Target& tree);
  // It needs `d`.
  Result<void> remove(const Target& tree, std::string_view name);
  // Makes the tree equal to the snapshot, by many changes, as `Names::remove_tree` does. It needs `r`, `w`
  // and `d`. `report` hears of each name that is passed over.
  Result<RolledBack> roll_back(const Target& tree, std::string_view name,
                               const std::function<void(std::string_view line)>& report = {});
  // Has the servers take snapshots, and remove the oldest of those. With nothing, it ends that, and they
  // stay.
  Result<void> schedule(const Target& tree, const std::optional<SnapshotSchedule>& schedule);

 private:
  Client client_;
};

}  // namespace wick
