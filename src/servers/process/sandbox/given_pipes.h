// What the records of preload/input_records.h say, for the keeper.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "wick/error.h"

namespace wick::process {

struct FileId {
  uint64_t mount = 0;
  uint64_t inode = 0;
  auto operator<=>(const FileId&) const = default;
};

// In the ticks of /proc. Process ids order those that started within one tick.
using ProcessStart = std::pair<uint64_t, pid_t>;

class GivenPipes {
 public:
  static Result<void> mount_folder();

  GivenPipes();

  // Reading a pipe that it has inherited counts too.
  bool was_given_any(pid_t process) const { return takers_.contains(process); }
  // Whether an earlier process has had the pipe as its input, or its maker has kept it.
  bool has_inherited(const ProcessStart& process, const FileId& pipe) const;
  // False if a record may have been refused for lack of room.
  bool are_complete() const { return are_complete_; }

 private:
  std::map<FileId, ProcessStart> first_;  // With the time of the record.
  std::set<pid_t> takers_;
  bool are_complete_ = false;
};

}  // namespace wick::process
