// Fetches the next frames while a program on a workstation plays a numbered sequence of large files.
#pragma once

#include "mount/files/inodes.h"
#include "mount/prefetch/sequence_follower.h"
#include "wick/session.h"

namespace wick::mount {

class Playback {
 public:
  explicit Playback(const Client& client) : client_(client), fetches_(client.session.loop()) {}

  // For each read of a file. Never blocks.
  void note_read(const Inode& file, uint64_t offset, size_t size);

 private:
  Client client_;
  SequenceFollower sequences_;
  uint64_t last_played_ = 0;  // An inode's id.
  Threads fetches_;
};

}  // namespace wick::mount
