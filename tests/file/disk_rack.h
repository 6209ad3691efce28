// The further disks of one simulated server, and the bays in which they are mounted.
#pragma once

#include "platform/sim/memory_disk.h"
#include "support/sim_cluster.h"

namespace wick::test {

// At first disk N is in the bay "diskN". It must outlive `SimCluster::run`.
class DiskRack {
 public:
  DiskRack(SimCluster& cluster, std::string server, size_t count);
  DiskRack(const DiskRack&) = delete;
  DiskRack& operator=(const DiskRack&) = delete;

  sim::MemoryDisk& disk(size_t number) { return cluster_.machine(server_).further_disk(number); }
  // An open file stays on the disk that it was opened on, as in Linux.
  void mount(size_t bay, size_t disk) { mounted_[path_of(bay)] = disk; }

  // As `wick disk add` does, with whatever is mounted there.
  Result<void> add(size_t bay);
  void begin_retiring(size_t bay);
  void unlist(size_t bay);
  DiskList& list() { return list_; }

  std::optional<proto::DiskState> state(const std::string& path);
  bool becomes(size_t bay, proto::DiskState::State wanted, Duration patience = 2min);
  uint64_t stored(size_t bay) { return state(path_of(bay)).value().stored(); }
  // The bay that has the most.
  size_t fullest();
  // Every file of the disk, by name.
  std::map<std::string, std::string> contents(size_t number);

 private:
  static std::string path_of(size_t bay) { return "disk" + std::to_string(bay); }
  Result<void> label(size_t bay);

  SimCluster& cluster_;
  std::string server_;
  size_t count_;
  bool labelled_ = false;
  DiskList list_{{}};
  std::map<std::string, size_t> mounted_;
};

}  // namespace wick::test
