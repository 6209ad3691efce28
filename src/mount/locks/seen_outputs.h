// The versions of its declared outputs that a job saw while it held a lock.
//
// An unlock cannot publish a declared output, so the lock's next holder sees the old version too. Whichever
// task ends later must not replace a version that it has never seen.
#pragma once

#include <map>
#include <optional>

#include "mount/fuse/inodes.h"

namespace wick::mount {

class SeenOutputs {
 public:
  // The job takes a lock while it holds no other.
  void begin_turn() { ++turn_; }

  // The version is 0 if the name does not exist. The first sight in a turn counts.
  void saw(const Place& place, uint64_t version, bool reads) {
    Sight& sight = sights_.try_emplace(key_of(*place.parent, place.name), version, turn_).first->second;
    if (sight.turn != turn_ && !sight.binds) sight = {version, turn_, sight.was_read};
    sight.was_read = sight.was_read || reads;
  }

  // For each draft at a declared name, at an unlock. True if it may have been made from what was read there.
  bool bind(const Inode& draft) {
    const auto found = sights_.find(key_of(*draft.parent, draft.entry.name));
    if (found == sights_.end() || found->second.turn != turn_) return false;
    found->second.binds = true;
    return found->second.was_read;
  }

  // The only version that the draft may replace, if that is so.
  std::optional<uint64_t> bound_version(const Inode& draft) const {
    const auto found = sights_.find(key_of(*draft.parent, draft.entry.name));
    return found != sights_.end() && found->second.binds ? std::optional(found->second.version)
                                                         : std::nullopt;
  }

 private:
  using Key = std::pair<uint64_t, std::string>;
  struct Sight {
    uint64_t version = 0;
    uint64_t turn = 0;
    bool was_read = false;
    bool binds = false;
  };

  static Key key_of(const Inode& directory, const std::string& name) {
    return {directory.entry.capability.object, name};
  }

  std::map<Key, Sight> sights_;
  uint64_t turn_ = 0;
};

}  // namespace wick::mount
