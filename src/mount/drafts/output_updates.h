// Keeps a declared output that was made from an old version from replacing a newer one.
//
// Others go on seeing the old version until the job ends, so even tasks that take turns build on the same
// one. An output that the job has read therefore replaces only the version that it read last.
//
// A *lock file* is any name that the job makes exclusively and later gives up. If an output was changed in
// between, the first version that was read in between counts. An append that follows a read is then not added
// to another's version either. A scratch folder looks the same, so it never binds an output that was not
// read.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class OutputUpdates {
 public:
  explicit OutputUpdates(Tree& tree) : tree_(tree) {}

  // For any open that can read. If true, Linux must ask for the bytes, since only that shows a read.
  bool watch(const Inode& file, bool for_writing);
  // Linux has asked for a file's bytes.
  void note_read(const Inode& file);
  // For an output whose saved version the job has read, or that it has found absent if the object is 0.
  void saw(const PlaceKey& output, uint64_t object);
  void note_change(const Place& output);
  // For a name that the job changes while it is no output.
  void forget(const Place& place) { outputs_.erase(place.key()); }

  void made_exclusively(const Place& place);
  void removed(const Place& place);
  void renamed(const Place& from, const Place& to);

  // Call it before the held drafts are named. Fails if one comes too late already, and gives the others their
  // conditions. Blocks.
  Result<void> guard();

 private:
  struct Sight {
    uint64_t object = 0;
    uint64_t last_at = 0;
    bool is_certain = false;  // An open alone counts as a read where Linux would not show one.
  };
  struct Output {
    std::vector<Sight> sights;  // The oldest comes first.
    uint64_t changed_at = 0;
    std::optional<size_t> under_lock;  // The sight that counts.
  };

  // The object of the only file that the draft may replace. Nothing if it may replace any.
  std::optional<uint64_t> base_of(const Inode& draft) const;
  Result<void> guard(Inode& draft);

  Tree& tree_;
  uint64_t clock_ = 0;  // Orders the events.
  std::map<PlaceKey, Output> outputs_;
  std::map<uint64_t, std::pair<PlaceKey, uint64_t>> watched_;  // Each one's output and object, by inode id.
  std::map<PlaceKey, uint64_t> made_at_;
  // When `made_at_` first had no room. Any name that it lacks may have been made since.
  std::optional<uint64_t> full_at_;
};

}  // namespace wick::mount
