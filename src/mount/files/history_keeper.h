// A draft that is not published goes into its name's history, and is reported. A
// workstation's log whose save was refused is saved after all, as a `LateLog`.
//
// The saving belongs to the session and not to the mount, so it outlasts a job that ends while the servers
// are away.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "mount/files/writing.h"

namespace wick::mount {

struct LocalCopy {
  std::string name;
  uint64_t size = 0;
  // The first offset from this one on that is worth reading. The rest is left as zeros.
  std::function<uint64_t(uint64_t offset)> next;
  std::function<Bytes(uint64_t offset)> read;  // Gives at least a byte. Blocks.
};

// What the machine does when the servers will not. All may be called after the mount has ended.
struct LastResorts {
  // Writes it to this machine's own disk, and gives its path. Blocks.
  std::function<Result<std::string>(const LocalCopy&)> keep_copy;
  std::function<void(const std::string& path)> remove_copy;
  std::function<void(const std::string&)> write_to_system_log;
};

class HistoryKeeper {
 public:
  // On a workstation each case also goes to the system log, since no call may be left to hear of it.
  HistoryKeeper(const Client& client, LastResorts resorts, bool for_job);

  // Starts saving a spoiled draft that nobody writes any more. Never blocks.
  void keep(const Inode& inode);
  // One line that names them and says how to bring them back, or nothing if there are none. Blocks until
  // they are saved, or until the deadline, but on a workstation at least until its own disk has them.
  std::string report(Instant deadline);

 private:
  struct Case;

  Loop& loop_;
  LastResorts resorts_;
  Client client_;
  std::weak_ptr<Claimant> claimant_;  // The mount's.
  bool for_job_;
  std::vector<std::shared_ptr<Case>> reported_;  // The first few.
  size_t count_ = 0;
  std::shared_ptr<Signal> ended_;  // Each case that is being saved has a copy.
  std::shared_ptr<size_t> only_in_memory_ = std::make_shared<size_t>();  // Of a workstation's cases.
};

}  // namespace wick::mount
