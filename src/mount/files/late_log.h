// A workstation's log whose last save met an outage or full disks, and that nobody has open any more.
#pragma once

#include "mount/files/writing.h"

namespace wick::mount {

// It holds nothing of the mount, which it may outlast.
class LateLog {
 public:
  explicit LateLog(const Inode& log);

  // Gives the servers what they lack of it. `version_conflict` if that would undo another's change, or if the
  // name has gone to another file. It may be called again after any error. Blocks.
  Result<void> save(const Client& client);

 private:
  Result<void> try_once(const Client& client);

  Target target_;
  Entry entry_;
  std::shared_ptr<Draft> draft_;
  Changes changes_;
  std::optional<UnheardSave> unheard_;
  uint64_t last_seen_ = 0;  // The name's version.
};

}  // namespace wick::mount
