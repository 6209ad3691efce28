// Undoes the emptying of a directory by a program that was given a link to it, and took that for a tree.
//
// Until its last call, such a program does what `find LINK -name X -delete` does, which must work. So the
// mount only notes what a process removes behind a link that it has opened. It gives itself away when nothing
// is left there that it could remove, and it either goes on to the link itself or has been refused a name.
// The names then come back from the history, and the call fails, so that the program knows.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "mount/fuse/inodes.h"

namespace wick::mount {

class Request;
struct Tree;

class LinkRemovals {
 public:
  explicit LinkRemovals(Tree& tree) : tree_(tree) {}

  void opened(pid_t thread, const Inode& directory);
  // Call it before each removal. Returns 0, or the error number to refuse with. May block.
  Result<int> refusal(const Request& request, const Place& place);
  // For a directory that could not be removed because it has names. May block.
  Result<void> failed(pid_t thread, const Place& place);

 private:
  // What a process has had to leave in a directory: something below it, also its own files, or all of it.
  enum class Left : uint8_t { below, files, all };
  // What one process has done behind one link.
  struct Visit {
    Instant began;
    Instant last_active = began;
    bool has_removed = false;
    // A program that has been undone may still be on its way up. It is refused all until the visit ends.
    Instant ends = kNever;
    std::map<uint64_t, Left> left = {};  // By directory.
  };
  using VisitRef = std::shared_ptr<Visit>;
  struct Passed {
    VisitRef visit;
    InodeRef link;
  };
  struct Removed {
    std::weak_ptr<Visit> visit;
    Capability directory;
    std::string name;
  };

  bool would_drop_draft(pid_t thread, const Place& place) const;
  VisitRef visit_to(pid_t thread, const Inode& directory) const;
  std::vector<Passed> visits_above(pid_t thread, const Place& place) const;
  std::vector<Removed> removed_in(const VisitRef& visit) const;
  // Those with a `bool` return whether they have undone a visit.
  Result<bool> undo_at_link(pid_t thread, const Place& place);
  Result<void> note_left(pid_t thread, const Place& place, Left in_parent, Left in_place);
  Result<bool> undo_if_emptied(const Passed& passed, const std::set<PlaceKey>& excused);
  Result<void> undo(const Passed& passed);

  Tree& tree_;
  std::map<std::pair<pid_t, uint64_t>, VisitRef> visits_;  // By process and directory.
  std::deque<Removed> removed_;  // Or tried to be, oldest first. So a directory comes after what was in it.
};

}  // namespace wick::mount
