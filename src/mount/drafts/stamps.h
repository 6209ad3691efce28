// A *stamp* is any name but an output that an attempt has changed. It stays if the attempt fails, and may
// tell the next one to skip a step whose lines in a declared log were dropped.
//
// An attempt *trusts* a stamp if it reads it, or looks at it and then leaves it. It does not if it only goes
// on to change it, as `>`, `cp` and `rm` do, nor if that is a folder in which it writes or a file that it
// locks.
//
// A trail has room for only so many paths. The other stamps are known by the time in which they were changed,
// or else by their folders.
// Others may have changed names then too, so those count only if the later attempt has changed fewer names.
#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "mount/fuse/inodes.h"
#include "protocol/directory.pb.h"

namespace wick::mount {

struct Tree;

class Stamps {
 public:
  explicit Stamps(Tree& tree) : tree_(tree) {}

  // For a retry, which must then go without the shared index. Any other attempt counts as having looked at
  // all that it leaves.
  void see_every_look() { sees_every_look_ = true; }
  bool sees_every_look() const { return sees_every_look_; }

  // These do nothing unless the task has declared outputs, and never block.
  void looked_up(const Place& place, const Inode* found, pid_t thread);
  void listed(const Inode& directory);
  void opened_to_read(const Inode& file);
  void locked(const Inode& file);
  // For a request that may change it, and then for one that does.
  void may_change(const Place& place, pid_t thread);
  void note_change(const Place& place);

  // The attempt will change nothing more.
  void end();

  // Rises whenever the servers must be given the trail again.
  size_t edition() const { return edition_; }
  proto::Trail trail() const;
  // A stamp of an earlier attempt that this one trusts, in words for a report. Blocks.
  Result<std::optional<std::string>> find_trusted(const proto::Trail& earlier);

 private:
  struct Look {
    pid_t thread = 0;
    bool found = false;
    uint64_t at = 0;
    uint64_t missed_in = 0;  // The folder, if the name was not there and is no output.
    // Only a retry keeps these two, of what it has found.
    std::string name = {};
    int64_t changed = 0;
  };
  struct Use {
    std::optional<Look> look;  // The first since another last made or removed it, and before any change.
    bool existed = false;      // When this attempt first went to change it.
    bool is_changed = false;
    bool is_trusted = false;
    bool is_tool = false;  // It is a folder that is written in, or a file that is locked.
  };

  struct Left {
    Place place;
    proto::Trail::Stamp stamp;
    bool is_early = false;  // No declared log had a line yet.
  };

  bool is_preparation(const Left& left) const;
  Use* use_of(const PlaceKey& key);
  Use* use_of(const Inode& inode);
  Use known(const PlaceKey& key) const;
  Result<bool> trusts(const proto::Trail::Stamp& stamp);
  void note_crowded(const InodeRef& folder, bool existed);
  Result<bool> has_searched(const proto::Trail::Stamp& crowded);
  std::optional<std::string> find_unrecorded(const proto::Trail& earlier) const;

  Tree& tree_;
  bool sees_every_look_ = false;
  uint64_t clock_ = 0;
  std::unordered_map<uint64_t, Use> uses_;  // By a digest of the place. An empty name stands for a listing.
  bool has_missed_uses_ = false;
  std::unordered_map<pid_t, uint64_t> wrote_output_at_;  // By thread.
  std::map<PlaceKey, Left> left_;
  // For new names, and for those that existed. A removed name has no time, so it must not be crowded out.
  std::array<size_t, 2> left_bytes_ = {};
  // The folders of the stamps that did not fit, and whether those existed. An empty path stands for any.
  std::set<std::pair<std::string, bool>> crowded_;
  size_t crowded_bytes_ = 0;
  bool has_more_ = false;
  size_t count_ = 0;
  size_t edition_ = 0;
  int64_t began_ = 0;
  int64_t ends_by_ = 0;
};

}  // namespace wick::mount
