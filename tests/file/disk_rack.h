// The further disks of one simulated server, and the bays in which they are mounted.
#pragma once

#include <deque>

#include "file/file_testing.h"
#include "platform/sim/memory_disk.h"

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
  // From now on no volume in this bay can be opened, although its disk passes its tests.
  void refuse_volumes(size_t bay) { refusing_ = path_of(bay); }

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
  std::string refusing_;
  bool labelled_ = false;
  DiskList list_{{}};
  std::map<std::string, size_t> mounted_;
};

// A cluster whose servers all have racks, and the files that have been saved in it.
struct Racked {
  Racked(uint64_t seed, size_t servers, size_t disks);

  // Every third file is small.
  void save_more(size_t count, size_t size = 2 * kChunk + 100);
  // The same, and waits for their third copies.
  void fill(size_t count = 45);
  // Stops every server at once, runs `meanwhile`, and starts them. With `reboot`, their caches are emptied
  // too.
  void restart(bool reboot, const std::function<void()>& meanwhile = [] {});
  // Every listed holder is asked for every byte.
  void expect_whole();
  int64_t count(const char* counter) { return cluster.world().total(counter); }

  SimCluster cluster;
  std::deque<DiskRack> racks;
  std::vector<Saved> saved;
};

}  // namespace wick::test
