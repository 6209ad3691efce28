// Decides which claims a job takes, and when. A claim costs about as much as one change that waits for the
// servers, and costs other machines their cached copies. So it is taken once the job has shown that more
// changes are likely to follow.
#pragma once

#include <map>
#include <set>

#include "mount/behind/commit_queue.h"
#include "mount/behind/habits.h"

namespace wick::mount {

class Claimer {
 public:
  enum class Change : uint8_t {
    makes_name,
    reserves_name,  // An exclusive create, which is usually of a temporary file.
    other,
    counted,  // The same change has been seen before.
  };

  Claimer(Tree& tree, CommitQueue& queue);

  // Counts the change, and claims the directory if that is worth it. Null unless changes to it may be left
  // behind now. Blocks.
  ClaimedRef directory_for(const Inode& directory, Change change);
  // Has the next job of this kind claim the name ahead.
  void note_write(const Place& place, Habits::Write::Kind kind);
  // For a file that has just been made or emptied. Starts to take the claim that its close will need.
  void expect_close(const InodeRef& inode);
  // Whether others must ask this mount before they look at the draft's name, so that its close need not wait.
  // Blocks.
  bool covers_close(const Inode& inode);
  // Blocks.
  Result<std::unique_ptr<Reservation>> reserve(const Place& place);
  // Whether the draft has a reservation that lookups recall.
  bool hides_name(const Writing& writing) const;

 private:
  struct Interest {
    uint32_t changes = 0;
    uint32_t changed_subdirectories = 0;
  };

  std::vector<WantedClaim> claims_for(const Inode& directory, Change change);
  void add_subdirectories(const Inode& parent, std::vector<WantedClaim>& wanted);
  bool is_quiet(const Inode& directory) const;
  bool claim_name(const Inode& inode);

  Tree& tree_;
  CommitQueue& queue_;
  std::map<uint64_t, Interest> interest_;  // By the directory's object.
  std::set<uint64_t> hiding_;              // The tokens of the latest reservations that lookups recall.
  Threads threads_;
};

}  // namespace wick::mount
