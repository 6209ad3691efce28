// An output has one writer. So a task's outputs replace only the versions that it first looked at.
//
// A *look* is a lookup of the name. Every call that takes its path makes one, since neither Linux nor the
// shared index keeps an output's name. A later symlink or rename may make any file with an output's last name
// that output, so those are all noted.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "mount/files/inodes.h"

namespace wick::mount {

struct Tree;

class FirstLooks {
 public:
  explicit FirstLooks(Tree& tree) : tree_(tree) {}

  void looked_up(const Place& place, const Inode* found);
  // For a name that the task changes while it is no output.
  void forget(const Place& place);
  // For an output that is about to change. Blocks if the task has come by it without a lookup.
  Result<void> before_change(const Place& output);

  // A task may go on to rewrite its log. So that counts as first seen with the task's own lines, until it has
  // anybody else's change too.
  void note_append(const Inode& file);
  void note_save(const Inode& file);

  // Blocks.
  Result<bool> has_looked_at(const std::string& path);
  std::optional<Entry> first_seen(const Place& output) const;
  // Those whose folders still have names.
  std::vector<Place> places() const;

  // Fails if anybody else has changed an output. Otherwise has each held draft take its name as a new file,
  // on the condition that this stays so. Blocks.
  Result<void> bind(std::span<const InodeRef> held);

 private:
  struct Look {
    Place place;
    // With no version if the name had no file or symlink. Nothing once it has been forgotten.
    std::optional<Entry> saved = std::nullopt;
    bool is_shared = false;
  };

  Look* look_at_log(const Inode& file);
  Result<Entry> saved_at(const Place& place);

  Tree& tree_;
  std::map<PlaceKey, Look> looks_;
  bool has_forgotten_ = false;
};

}  // namespace wick::mount
