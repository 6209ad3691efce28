#include "servers/process/sandbox/given_pipes.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <sstream>

#include "platform/linux/read_file.h"
#include "preload/input_records.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

using preload::kNobody;

Result<void> GivenPipes::mount_folder(int jobs_input) {
  WICK_TRY(mount_memory(preload::kInputRecordsPath,
                        fmt::format("mode=1777,size=4k,nr_inodes={}", preload::kMostInputRecords)));
  struct statx pipe{};
  WICK_TRY(must(statx(jobs_input, "", AT_EMPTY_PATH, STATX_INO | STATX_MNT_ID, &pipe), "identify a pipe"));
  const std::string path = fmt::format("{}/{} {} {} {} ", preload::kInputRecordsPath, int{preload::kGiven},
                                       pipe.stx_mnt_id, pipe.stx_ino, kNobody);
  return must(symlink(fmt::format("{} 0", kNobody).c_str(), path.c_str()), "record the job's input");
}

GivenPipes::GivenPipes() {
  const uint64_t tick = 1'000'000'000 / sysconf(_SC_CLK_TCK);
  std::vector<std::pair<FileId, pid_t>> readers;
  for (const std::filesystem::directory_entry& entry : entries_of(preload::kInputRecordsPath)) {
    std::error_code error;
    std::istringstream words(entry.path().filename().string() + ' ' + read_symlink(entry, error).string());
    int kind = 0;
    FileId pipe;
    pid_t process = 0;
    uint64_t number = 0;
    if (!(words >> kind >> pipe.mount >> pipe.inode >> process)) continue;
    if (kind == preload::kGiven && words >> process >> number) {
      first_.emplace(pipe, ProcessStart(number / tick, process));
      takers_.insert(process);
    } else if (kind == preload::kSpent && words >> process >> number) {
      spent_.emplace(pipe, ProcessStart(number / tick, process));
    } else if (kind == preload::kInherited) {
      words >> number;
      counts_[process][pipe] = number;
    } else if (kind == preload::kRead) {
      readers.emplace_back(pipe, process);
    }
  }
  for (const auto& [pipe, process] : readers) {
    const auto first = first_.find(pipe);
    // The reader's parent had the pipe only if it started after the pipe was given.
    if (first != first_.end() && first->second.second != kNobody && first->second.second < process)
      takers_.insert(process);
  }
  struct statvfs room{};
  are_complete_ = statvfs(preload::kInputRecordsPath, &room) == 0 && room.f_ffree > 0;
}

bool GivenPipes::was_any_given_before(const ProcessStart& process) const {
  return std::ranges::any_of(first_ | std::views::values, [&](const ProcessStart& first) {
    return first.second != kNobody && first < process;
  });
}

std::vector<FileId> GivenPipes::inherited_by(pid_t process) const {
  const auto found = counts_.find(process);
  if (found == counts_.end()) return {};
  const auto pipes = found->second | std::views::keys;
  return {pipes.begin(), pipes.end()};
}

bool GivenPipes::had_no_input(const ProcessStart& process, const FileId& pipe) const {
  const auto first = first_.find(pipe);
  if (first != first_.end() && first->second.second == kNobody) return true;
  const auto spent = spent_.find(pipe);
  return (spent != spent_.end() && spent->second < process) ||
         count_of(process.second, pipe) == preload::kAnyCount;
}

bool GivenPipes::has_read_nothing(pid_t process, const FileId& pipe) const {
  const uint64_t count = count_of(process, pipe);
  return count != 0 &&
         count == number_after(read_file(AT_FDCWD, fmt::format("/proc/{}/io", process)), "rchar:");
}

uint64_t GivenPipes::count_of(pid_t process, const FileId& pipe) const {
  const auto found = counts_.find(process);
  return found != counts_.end() && found->second.contains(pipe) ? found->second.at(pipe) : 0;
}

}  // namespace wick::process
