// What the records of preload/input_records.h say, for the keeper.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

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
  static Result<void> mount_folder(int jobs_input);

  GivenPipes();

  // Being seen to read a pipe that it has inherited counts too.
  bool was_given_any(pid_t process) const { return takers_.contains(process); }
  bool was_any_given_before(const ProcessStart& process) const;
  // The pipes of others with which the process has started a program.
  std::vector<FileId> inherited_by(pid_t process) const;
  // Whether the pipe was spent before the process or its first program started, or feeds no filter.
  bool had_no_input(const ProcessStart& process, const FileId& pipe) const;
  // Whether it has read no byte, from anywhere, since it inherited the pipe. Living children are not counted.
  bool has_read_nothing(pid_t process, const FileId& pipe) const;
  // False if a record may have been refused for lack of room.
  bool are_complete() const { return are_complete_; }

 private:
  // It is 0 if none was recorded.
  uint64_t count_of(pid_t process, const FileId& pipe) const;

  std::map<FileId, ProcessStart> first_;  // With the time of the record.
  std::map<FileId, ProcessStart> spent_;
  std::map<pid_t, std::map<FileId, uint64_t>> counts_;
  std::set<pid_t> takers_;
  bool are_complete_ = false;
};

}  // namespace wick::process
