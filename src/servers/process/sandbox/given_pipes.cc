#include "servers/process/sandbox/given_pipes.h"

#include <fmt/core.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <sstream>
#include <vector>

#include "preload/input_records.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

Result<void> GivenPipes::mount_folder() {
  return mount_memory(preload::kInputRecordsPath,
                      fmt::format("mode=1777,size=4k,nr_inodes={}", preload::kMostInputRecords));
}

GivenPipes::GivenPipes() {
  const uint64_t tick = 1'000'000'000 / sysconf(_SC_CLK_TCK);
  std::vector<std::pair<FileId, pid_t>> readers;
  for (const std::filesystem::directory_entry& entry : entries_of(preload::kInputRecordsPath)) {
    std::error_code error;
    std::istringstream words(entry.path().filename().string() + ' ' + read_symlink(entry, error).string());
    FileId pipe;
    pid_t process = 0;
    uint64_t time = 0;
    if (!(words >> pipe.mount >> pipe.inode >> process)) continue;
    if (words >> time) {
      first_.emplace(pipe, ProcessStart(time / tick, process));
      takers_.insert(process);
    } else {
      readers.emplace_back(pipe, process);
    }
  }
  for (const auto& [pipe, process] : readers) {
    const auto first = first_.find(pipe);
    // The reader's parent had the pipe only if it started after the pipe was given.
    if (first != first_.end() && first->second.second != preload::kNobody && first->second.second < process)
      takers_.insert(process);
  }
  struct statvfs room{};
  are_complete_ = statvfs(preload::kInputRecordsPath, &room) == 0 && room.f_ffree > 0;
}

// A static program records nothing, so the first record of its pipe may be its own child's, which is later.
bool GivenPipes::has_inherited(const ProcessStart& process, const FileId& pipe) const {
  const auto first = first_.find(pipe);
  return first != first_.end() && (first->second.second == preload::kNobody || first->second < process);
}

}  // namespace wick::process
