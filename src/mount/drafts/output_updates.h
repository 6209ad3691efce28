// Keeps a declared output that was made from an old version from replacing a newer one.
//
// Others go on seeing the old version until the job ends, so even tasks that take turns build on the same
// one. An output that the job has read therefore replaces only the version that it read last.
//
// A *lock file* is any name that the job makes exclusively and later gives up, unless it is plainly
// `mktemp`'s. If an output was changed in between, the first version that was read in between counts. An
// append that follows a read is then not added to another's version either. A scratch folder looks the same,
// so it never binds an output that was not read.
//
// Only a name that says so is surely a lock. Under such a *named lock*, finding an output *blank*, which is
// missing or empty, binds it too. And the job takes it again while its outputs are named, since its next
// holder may be a program whose save has no condition.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "mount/fuse/inodes.h"
#include "wick/names.h"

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
  // For a draft that the job reads or moves aside, which shows it the version that the draft began from.
  void saw_draft(const PlaceKey& output, const Inode& draft);
  // For a symlink that Linux is given. If it is an output, whoever reads its target has read that output.
  void note_symlink(const Place& place, const std::string& points_to);
  // Whether Linux must not cache the name, since only a lookup shows a look at a blank output.
  bool needs_lookups(const Place& place, const Inode* found) const;
  void looked_up(const Place& place, const Inode* found, pid_t thread);
  // For a call that writes or replaces the name without reading it. The lookup that led there was no look.
  void overwrites(const Place& place, pid_t thread);
  void note_change(const Place& output);
  // For a name that the job changes while it is no output.
  void forget(const Place& place);

  void made_exclusively(const Place& place, const Entry& made);
  void removed(const Place& place);
  void renamed(const Place& from, const Place& to);

  // Call it before the held drafts are named. Fails if one comes too late already, and gives the others their
  // conditions. Blocks.
  Result<void> guard();
  // `guard` also takes the locks under which the outputs were written, which this gives up.
  void give_locks_back();
  // Makes `guard` fail instead of waiting for a lock.
  void give_up_waiting() { may_wait_ = false; }
  Result<void> check_may_wait(const std::string& lock) const;

 private:
  struct Sight {
    uint64_t object = 0;
    uint64_t last_at = 0;
    bool is_certain = false;  // An open alone counts as a read where Linux would not show one.
    bool binds_zero = false;  // It counts although the output had no file, or only a symlink.
  };
  struct Blank {
    uint64_t object = 0;  // 0 if it was missing.
    uint64_t at = 0;
    pid_t thread = 0;        // 0 once it is known to have been a look.
    bool by_copier = false;  // These examine their target first, but replace whatever they find.
  };
  struct Output {
    std::vector<Sight> sights;  // The oldest comes first.
    uint64_t changed_at = 0;
    std::optional<size_t> under_lock;  // The sight that counts.
    std::vector<Blank> blanks;         // Since a named lock was taken. A read of its draft counts as one.
    std::optional<uint64_t> blank_under_lock;
  };

  // A named lock under which an output was looked at and changed.
  struct Guard {
    Place place;
    bool is_needed = false;  // An output had an old version then.
    bool is_own = false;     // The job has used the name since, and not given it up.
    bool is_waived = false;
    std::optional<uint64_t> holder = std::nullopt;  // The name's version, when it was last awaited.
    Instant deadline = {};
    std::unique_ptr<Reservation> reservation = nullptr;
  };

  bool is_blank(const Place& place, const Inode* found) const;
  static void keep_blanks(Output& output, pid_t thread);
  static void add_blank(Output& output, Blank blank);
  static void bind(Output& output, uint64_t object);
  void took_named_lock(const Place& place);
  void gave_up_named_lock(const Place& place, uint64_t since);
  void guard_with(const Place& lock, uint64_t seen_object);
  // Gives the first that another has, if any.
  Result<Guard*> try_named_locks();
  Result<void> wait_for(Guard& guard, Instant give_up);
  Result<void> take_locks();

  // The object of the only file that the draft may replace. Nothing if it may replace any.
  std::optional<uint64_t> base_of(const Inode& draft) const;
  Result<void> guard(Inode& draft);

  Tree& tree_;
  uint64_t clock_ = 0;  // Orders the events.
  std::map<PlaceKey, Output> outputs_;
  std::map<uint64_t, std::pair<PlaceKey, uint64_t>> watched_;  // Each one's output and object, by inode id.
  std::map<uint64_t, PlaceKey> watched_drafts_;
  std::map<std::string, std::set<PlaceKey>> symlinks_;  // By their targets' last names.
  std::map<PlaceKey, uint64_t> made_at_;
  std::set<uint64_t> temporary_folders_;  // By object number.
  std::set<PlaceKey> named_locks_;        // Those that the job has now.
  std::map<PlaceKey, Guard> guards_;
  bool may_wait_ = true;
  // When `made_at_` first had no room. Any name that it lacks may have been made since.
  std::optional<uint64_t> full_at_;
};

}  // namespace wick::mount
