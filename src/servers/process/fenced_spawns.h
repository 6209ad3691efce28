// The spawned processes that declare outputs. Each gets a fence from the run service, so that the servers
// undo its moves if it fails or this processor is lost, as they do an attempt's.
#pragma once

#include <map>
#include <memory>

#include "protocol/process.wick.h"
#include "servers/process/objects.h"

namespace wick::process {

class FencedSpawns {
 public:
  FencedSpawns(Session& session, Objects& objects, const Capability& pool_pass, const proto::Boot& boot)
      : session_(session), objects_(objects), pool_pass_(pool_pass), boot_(boot) {}

  // As `Objects::spawn`. Blocks.
  Result<Capability> spawn(const std::string& owner, const proto::Descriptor& descriptor);
  void give_up_below(uint64_t epoch);
  uint64_t highest_epoch() const { return highest_epoch_; }

 private:
  struct Slot {
    uint64_t epoch = 0;  // 0 while the run service is being asked.
    std::weak_ptr<Process> process;
  };

  Result<uint32_t> take_slot();

  Session& session_;
  Objects& objects_;
  Capability pool_pass_;
  const proto::Boot& boot_;
  std::map<uint32_t, Slot> slots_;
  uint64_t highest_epoch_ = 0;
};

}  // namespace wick::process
