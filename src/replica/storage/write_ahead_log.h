// The write-ahead log that all of a server's groups share: two files, written in turn and not shortened, so
// that a sync seldom has more to do than flush the data.
//
// A file holds frames, each at a multiple of 4 KiB, or of 512 bytes if 0.1.0 wrote it. A power cut may spoil
// all of a sector that is being written, so no frame shares one with the next. Numbers are big-endian.
//
//   "WLG1" | size of payload (4) | salt (8) | sequence (8) | XXH3-64 of all the rest (8) | payload
//
// One frame is written and synced at a time, so only the last can be torn; a bad frame with a good one after
// it is damage. The salt is random for each log, so users' data cannot pass for a frame.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>

#include "platform/bad_sectors.h"
#include "platform/disk.h"
#include "wick/loop.h"

namespace wick::replica {

inline constexpr std::string_view kLogFolder = "replica/log";

class WriteAheadLog {
 public:
  using Visitor = std::function<void(std::string_view payload)>;

  // Visits the frames, oldest first. A damaged log is set aside, and none of it is visited. So is one with a
  // bad sector, given `consent`.
  static Result<WriteAheadLog> open(Loop& loop, Disk& disk, const Visitor& visit,
                                    const Consent& consent = always);

  // Visits the intact frames at the start of each file, and changes nothing.
  static Result<void> peek(Disk& disk, const Visitor& visit);

  // With `turn`, the frame starts the other file, and what that held is lost. After an error, try again with
  // the same `turn`.
  Result<void> append(const Bytes& payload, bool turn);
  // Bytes written since the last turn.
  uint64_t used() const { return offset_; }

 private:
  std::array<std::unique_ptr<DiskFile>, 2> files_;
  size_t current_ = 0;
  uint64_t offset_ = 0;
  uint64_t salt_ = 0;
  uint64_t sequence_ = 0;    // The sequence number of the last frame.
  bool has_failed_ = false;  // The last append did.
  Bytes zeros_;
};

}  // namespace wick::replica
