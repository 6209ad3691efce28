// The record of which process was the first to have each pipe as its standard input. That one was given the
// pipe, and later ones have only inherited it. The sandbox's keeper tells filters by this.
//
// A record is a symlink, because making one is a single call that only the first can win. It needs no
// descriptor and no memory, so it is safe after `vfork`.
#pragma once

namespace wick::preload {

// A folder in memory, of each sandbox's own. Once it is full, nothing more is recorded.
inline constexpr const char* kInputRecordsPath = "/etc/wick-inputs";
inline constexpr unsigned kMostInputRecords = 32768;

// A record's name is "MOUNT INODE" and its text "PROCESS TIME", with the time in nanoseconds since the boot.
// A process that reads a pipe which it has made itself, as a shell does for a here-document, was not given
// it. The record then has this in place of its id.
inline constexpr int kNobody = 0;

// A launcher may leave its pipe to a child. So one that is seen to read the pipe has a record too, with the
// name "MOUNT INODE PROCESS" and a blank text.

}  // namespace wick::preload
