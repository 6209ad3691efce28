// Changes that a job has been told are made, and that are committed together. They are all in one group.
// Apart from the passing files, which come first, no two are to the same name. So only a directory's removal
// must come after another of them.
#pragma once

#include <list>
#include <map>
#include <variant>

#include "mount/files/inodes.h"
#include "mount/names/claimed_directories.h"
#include "mount/names/claimed_names.h"
#include "protocol/directory.pb.h"

namespace wick::mount {

struct Batch {
  // A closed draft. On this mount it stands for its name until the batch is committed.
  struct Save {
    enum class Fate : uint8_t { stays, replaced, removed, renamed };

    InodeRef inode;
    bool replaces = false;  // The servers have an entry at its name, which must go even if this is removed.
    // The name of a hard link to it, which this batch saves in the same directory.
    std::string other_name = {};
    bool is_emptied = false;  // The draft that continues it has none of its bytes.
    Fate fate = Fate::stays;
    bool is_tidied = false;  // See fuse/makers.h.
  };
  struct MakeDirectory {
    ClaimedRef directory;
    uint32_t mode = 0;
  };
  struct Rename {
    Capability from_directory;
    std::string from_name;
  };
  struct RenamedAway {};
  struct Change {
    std::variant<Save, MakeDirectory, NameChange, Rename, RenamedAway> what;
    // The provisional version of the entry that this change has made in a claimed directory.
    uint64_t own_version = 0;
    int64_t changed = 0;  // That entry's time of change.
  };

  using Named = std::pair<const std::string, Change>;

  struct Part {
    InodeRef directory;
    ClaimedRef claimed;  // Null if the directory is not claimed.
    std::map<std::string, Change> changes = {};
    // In order: saves that have lost their names again, which the history must have, and removals of claimed
    // names.
    std::list<Named> passing = {};
    int64_t modified = 0;
    std::vector<ClaimedRef> removed = {};  // Its subdirectories that go.
    bool made = false;                     // By this batch.
    uint64_t spare_of = 0;                 // If so, this is the claim whose spare number it was given.
  };

  Change* find(const Inode& directory, const std::string& name);
  // Whether it makes the directory, or changes anything in it.
  bool touches(uint64_t directory) const { return parts.contains(directory); }
  bool makes(uint64_t directory) const;
  // Whether a passing file had the name; with no name, any in the directory.
  bool has_passed(uint64_t directory, std::string_view name) const;
  // Whether all that it does to the directory, if anything, is to remove names.
  bool only_empties(uint64_t directory) const;

  uint64_t number = 0;
  GroupId group = 0;
  std::map<uint64_t, Part> parts;     // By the directory's object.
  std::vector<uint64_t> removed;      // The directories that it removes, in order.
  std::vector<ClaimedNameRef> names;  // The claims on single names that it rests on.
  size_t size = 0;                    // An upper bound on the number of its changes and parts.
  Instant due = kNever;
  // It has the job's declared outputs, which must be committed all together or not at all.
  bool has_outputs = false;
  // It has a removal or a `mkdir` at a claimed name. All its changes then rest on claims, and are never sent
  // one by one.
  bool is_indivisible = false;
  // The reservations of names that the job has given up. Another machine may use such a name as a lock, so it
  // must stay reserved until what was done under it is committed.
  std::vector<std::pair<std::string, std::unique_ptr<Reservation>>> reservations;
};

// A batch on the wire, and where the reply's entries belong.
struct BatchCall {
  using Place = std::pair<Batch::Part*, Batch::Named*>;

  // The node's cache keeps only those of the new entries for which `may_cache` is true.
  Result<std::vector<Entry>> send(const Client& client,
                                  const std::function<bool(const TouchedName&)>& may_cache);

  Capability addressee;
  proto::BatchRequest request;
  std::string bulk;
  std::vector<Place> places;
  std::vector<TouchedName> cached;        // The names in directories that are not claimed.
  std::map<size_t, size_t> kept_entries;  // For those that stay, by index: the index of the place.
  std::vector<std::pair<proto::NameEdit*, Upload>> uploads;
};

// `change_for` gives a save its upload and options.
BatchCall write_batch(const Client& client, Batch& batch,
                      const std::function<NameChange(Inode&)>& change_for);

}  // namespace wick::mount
