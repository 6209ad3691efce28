// FUSE sends a write's offset and its descriptor's flags, but not the flags of its call. So a write with
// `RWF_NOAPPEND` equals an append that began when Linux took that offset for the size. Only the call itself
// tells them apart.
#pragma once

#include <vector>

#include "mount/drafts/processes.h"

namespace wick::mount {

// For a thread that waits in a write through a descriptor with `O_APPEND`. Nothing if its call cannot be
// seen. Blocks.
std::optional<bool> is_appending(const Processes& processes, pid_t thread, Instant deadline);

// The sizes, other than the mount's, at which Linux may start an append while an open with `O_TRUNC` is not
// known to have returned. An unseen write at any other offset is refused.
class StaleSizes {
 public:
  // The first is told whether earlier such opens may still be under way.
  void note_truncation(uint64_t old_size, bool has_rivals, Instant now);
  void note(uint64_t size);
  // For an append to the empty file, before it is answered. Blocks if only time can settle the matter.
  void note_first_append(const Processes& processes, pid_t thread, Instant deadline);

  bool includes(uint64_t size) const;

 private:
  // What would show that Linux has emptied the file.
  enum class Proof : uint8_t { given, first_append, time, none };

  std::vector<uint64_t> sizes_;
  Proof proof_ = Proof::given;
  Instant truncated_at_;
};

}  // namespace wick::mount
