// Reserves names, mostly without a call while many are being made.
//
// During such a run it reserves all the free names of each directory at once. That claim hides nothing, so no
// reader recalls it. But nobody else can make a name there on the condition that it is absent. So a name
// whose absence is leased can be given out here. It gets a reservation of its own at a recall, or if it is
// kept long.
#pragma once

#include <map>

#include "client/claims/claim.h"
#include "wick/names.h"

namespace wick {

class NameReserver {
 public:
  explicit NameReserver(const Client& client) : client_(client) {}

  // The target is a directory and one name. The result may outlive this object. Blocks.
  Result<std::unique_ptr<Reservation>> reserve(const Target& target);
  bool is_in_run() const;
  // During a run, the same commit reserves the new directory's names. Blocks.
  Result<Entry> make_directory(const Target& target, uint32_t mode);

 private:
  struct Name;
  class Held;

  struct Folder {
    Folder(Loop& loop, const Capability& directory) : directory(directory), turn(loop, 1) {}

    Capability directory;
    Semaphore turn;       // For giving its names their own reservations.
    bool is_open = true;  // The claim has been neither refused, recalled nor lost.
    Instant last_used;
    std::unique_ptr<Claim> claim;
  };
  using FolderRef = std::shared_ptr<Folder>;
  using Key = std::pair<uint64_t, std::string>;  // A directory's object, and a name.

  FolderRef new_folder(const Capability& directory);
  Result<FolderRef> folder_for(const Capability& directory);
  Result<bool> is_surely_free(Folder& folder, const std::string& name);
  std::vector<std::shared_ptr<Name>> resting_on(const Folder& folder) const;
  Result<void> reserve_singly(Folder& folder, Instant made_by);
  void give_up(Folder& folder);
  void keep_up();

  Client client_;
  Loop& loop_ = client_.session.loop();
  std::map<uint64_t, FolderRef> folders_;  // By object.
  std::map<uint64_t, Instant> shared_until_;
  std::multimap<Key, std::weak_ptr<Name>> names_;
  struct {
    size_t length = 0;
    Key last;
    Instant ends = {};
  } run_;
  Threads upkeep_{loop_};
};

}  // namespace wick
