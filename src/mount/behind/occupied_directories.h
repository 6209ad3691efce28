// The servers do not know of a new file until it is saved, so they would take its directory for empty. A
// mount therefore *occupies* the directory: it holds a claim that only the directory's removal recalls, and
// keeps that claim while it has such a file there.
//
// One claim serves all of a directory's new files, and outlasts them for a while, so most creates need no
// call. An isolated job waits for it only before it can tell anybody of the file.
#pragma once

#include <map>
#include <set>

#include "client/claims/claim.h"
#include "wick/names.h"

namespace wick::mount {

struct Tree;

class OccupiedDirectories {
 public:
  OccupiedDirectories(Tree& tree, Loop& loop) : tree_(tree), loop_(loop), upkeep_(loop) {}

  // Call it before a draft that has never been saved comes into the directory, and keep the result until the
  // draft is there. Blocks, except in an isolated job.
  Result<std::shared_ptr<void>> enter(const Capability& directory);
  // Occupies it in the same commit, since a file usually follows. Not for an isolated job. Blocks.
  Result<Entry> make_directory(const Target& target, uint32_t mode);
  // For an isolated job that is about to let something be known. Blocks until it has asked for the claims
  // that it has put off.
  void catch_up();
  // For a job that has ended. Its files are about to be saved or dropped, so they are worth no more claims.
  void end() { ended_ = true; }

 private:
  struct Occupancy {
    Occupancy(Loop& loop, const Capability& directory) : directory(directory), turn(loop, 1) {}

    Capability directory;
    Semaphore turn;  // For asking.
    size_t entering = 0;
    Instant kept_until;
    bool put_off = false;  // An isolated job has yet to ask for it.
    bool stands = false;   // It has been asked for, and neither given up nor lost since.
    bool refused = false;  // Asking again is of no use.
    std::unique_ptr<Claim> claim;
  };
  using OccupancyRef = std::shared_ptr<Occupancy>;

  std::set<uint64_t> with_new_files(bool unless_claimed = false) const;
  std::unique_ptr<Claim> new_claim(Occupancy& occupancy);
  void start_upkeep();
  Result<void> take(Occupancy& occupancy);
  proto::RecallReply recalled(Occupancy& occupancy);
  void take_all(std::vector<OccupancyRef> wanted);
  void keep_up();

  Tree& tree_;
  Loop& loop_;
  // A claim ends with the grant through which it was taken, and its holder is not told. So each has its own.
  std::map<std::pair<uint64_t, GrantId>, OccupancyRef> occupied_;
  bool ended_ = false;
  Threads upkeep_;
};

}  // namespace wick::mount
