// The records of who has had each pipe as its standard input. The sandbox's keeper tells filters by these.
//
// A record is a symlink, because making one is a single call that only the first can win. It needs no
// descriptor and no memory, so it is safe after `vfork`.
#pragma once

#include <cstdint>

namespace wick::preload {

// A folder in memory, of each sandbox's own. Once it is full, nothing more is recorded.
inline constexpr const char* kInputRecordsPath = "/etc/wick-inputs";
inline constexpr unsigned kMostInputRecords = 32768;

// A record's name is "KIND MOUNT INODE PROCESS ". Times are in nanoseconds since the boot.
enum InputRecord : uint8_t {
  // Its text is "PROCESS TIME", for the first that had the pipe. Later ones have only inherited it.
  kGiven,
  // Its text is "PROCESS TIME". No process that started after that one and that time has found input.
  kSpent,
  // The process's first program started with the pipe. Its text, if any, is "COUNT". The process has taken no
  // input as long as that is Linux's count of the bytes that it and its ended children have read.
  kInherited,
  // The process was seen to read the pipe.
  kRead,
};

// This is the process in the names of the first two kinds. It is also who was given a pipe that feeds no
// filter: the job's own input, or one that its maker reads, as a shell does for a here-document.
inline constexpr int kNobody = 0;

// The count of a program that started with a spent pipe.
inline constexpr uint64_t kAnyCount = UINT64_MAX;

}  // namespace wick::preload
