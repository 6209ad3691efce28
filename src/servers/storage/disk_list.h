// Which disks a server keeps its files on, and how it reaches them.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "platform/disk.h"

namespace wick {

// The server's own data folder, which has its log and its indexes. Other paths may be relative to it.
inline constexpr std::string_view kOwnFolder = ".";
// Within that, for the indexes of the further disks.
inline constexpr std::string_view kIndexFolder = "indexes-1";
inline constexpr size_t kMostDisks = 128;

inline std::unexpected<Error> too_many_disks() {
  return fail(Code::too_large, "a server can have at most 128 disks");
}

struct DiskList {
  std::vector<std::string> disks = {std::string(kOwnFolder)};
  std::vector<std::string> retiring = {};  // Further ones, whose copies are moving off.
};

// They may block. A server that is given none has only its own folder.
struct DiskSource {
  // It is asked again every second.
  std::function<Result<DiskList>()> list = [] { return DiskList(); };
  // It creates nothing, and gives `not_found` if there is no such folder.
  std::function<Result<std::shared_ptr<Disk>>(const std::string& path)> open = {};
  // It changes when another disk is mounted there, and does not wait for the disk.
  std::function<uint64_t(const std::string& path)> mount_of = [](const std::string&) { return 0; };
  // What the disks should record of the log's progress. See disk_witness.h. It never blocks.
  std::function<uint64_t()> progress = [] { return 0; };
};

}  // namespace wick
