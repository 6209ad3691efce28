// The name space. Each change is atomic and versioned, and once it has returned, every lookup anywhere sees
// it or something newer. Symlinks are entries like any other: only the mount follows them.
// An operation on a whole tree is many changes, and gives `incomplete` if it stops partway or has to pass
// over some names.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "wick/entry.h"
#include "wick/session.h"

namespace wick {

// Holds a name for an exclusive create, unseen by lookups, until it is destroyed or used. Another that wants
// the name while this node is cut off takes it, and the change that uses this one then fails with `exists`.
class Reservation {
 public:
  virtual ~Reservation() = default;

  // 0 once it has been used or released.
  virtual uint64_t token() const = 0;
  // Blocks until the name is free again. The destructor only starts that.
  virtual Result<void> release() = 0;
  // `Names` calls this when a change has used it.
  virtual void mark_used() const = 0;
};

// For a save that writes the file at a name, as `open` does, and so changes nothing but its bytes and time.
// The file keeps its serial, unless it has other names. Another's reservation of the name is not in the way.
struct Rewrite {
  uint64_t base = 0;        // `if_version` also passes if the name has this file's object, and no other name.
  uint64_t new_serial = 0;  // For when there is no file to take the serial from.
  bool keeps_mode = false;  // The mode is kept too, if the file has the serial that the options give.
  bool yields = false;      // It loses the race to another's pending version that depends on the present one.
  // As a pending version, it is named before another's change that would add to the present one or move it.
  bool goes_first = false;
  // Unless `saver` is 0, the directory remembers these for days, so that a saver who hears no answer can ask.
  // It refuses a save whose number is not above that saver's last.
  uint64_t saver = 0;
  uint64_t save_number = 0;
  uint64_t saved_through = 0;
};

// For a task that moves a file onto a declared output: what the servers need to put the old name back, which
// they do if the attempt is fenced before a save has settled the move.
struct WayBack {
  struct Folder {
    std::string name;
    uint32_t mode = 0;
  };

  uint64_t id = 0;  // Random and secret.
  // In case the directory is removed: the folders that lead from here to the name.
  Capability root = {};
  std::vector<Folder> folders = {};
};

struct MoveId {
  uint32_t group = 0;  // Of the old name's directory.
  uint64_t id = 0;
};

// What a processor of release 0.4.0 says with the save of a declared output.
struct OutputWrite {
  uint64_t intent = 0;    // The claim that says when. Without one it counts as written now.
  bool is_blind = false;  // Nothing in it comes from the name's old version.
  bool is_newer = false;  // It has been written again since that claim was taken.
};

// Who made a change. It is empty for a change by the servers themselves, or by a release before 0.5.0.
struct Author {
  std::string user;  // The account's name. If the servers cannot find that out, `#` and its number.
  std::string node;  // A processor's name, or any other machine's IP address.
  uint64_t job = 0;
};

struct NameOptions {
  std::optional<uint64_t> if_version = std::nullopt;  // 0: the name must not exist.
  std::optional<uint32_t> mode = std::nullopt;
  std::optional<int64_t> modified = std::nullopt;
  const Reservation* reservation = nullptr;
  std::optional<uint64_t> serial = std::nullopt;  // Random unless given.
  std::optional<uint32_t> links = std::nullopt;   // Lowers `Entry::links`, once other names have gone.
  // The time of a change that a program was told had succeeded before it was sent. The servers ignore a time
  // that is far from their own.
  std::optional<int64_t> changed = std::nullopt;
  // Unless it is 0, the name must have some version of the file with this serial, and that no other name.
  uint64_t if_serial = 0;

  // These three are for a removal. If it is half of a rename, the history does not count the name as removed.
  bool renamed = false;
  bool tidies = false;  // The process that made the name removes it, so `restore_tree` leaves it.
  std::optional<WayBack> way_back = std::nullopt;

  // The rest are for saves and links.
  bool unfinished = false;  // It goes only into the name's history, and the name stays as it is.
  bool interim = false;     // It is a log that is still being written.
  // The version of a growing log that this one extends. The history need not keep that version.
  uint64_t outgrows = 0;
  std::optional<Rewrite> rewrite = std::nullopt;
  bool builds_on = false;  // It adds to or edits what the name has, so it lacks whatever that lacks.
  std::vector<MoveId> settles = {};  // These files' old names stay away once this has taken effect.
  bool puts_back = false;            // It fails with `exists` if they have been settled before.
  bool end_unseen = false;           // As in `Entry`.
  OutputWrite output = {};
  bool is_output = false;  // As in `Entry`.
  // Only for the founder, who restores a backup: it is recorded in place of the caller.
  std::optional<Author> author = std::nullopt;
};

// `sealed_tree` is like `any`, but also removes a sealed directory with all that is in it.
enum class Removal : uint8_t { any, not_directory, only_directory, sealed_tree };

// One of the changes in a batch.
struct NameChange {
  struct MakeDirectory {
    bool with_parent = false;  // Keeps it in its parent's group, whatever the load.
    // The name that it will be renamed to. Its versions start above those of the trees that were there.
    std::string future_name = {};
  };
  struct Symlink {
    std::string points_to;
  };
  struct SetAttributes {};
  struct Restore {
    uint64_t version = 0;
  };
  // For a directory whose subdirectories are sealed already and were made `with_parent`. See `Names::seal`.
  struct Seal {};
  // A capability is linked, and an upload is saved.
  using Action =
      std::variant<MakeDirectory, Capability, Symlink, Upload, SetAttributes, Restore, Seal, Removal>;

  std::string name;
  Action action;
  NameOptions options = {};
};

inline constexpr size_t kMaxBatchSize = 1024;

// What has happened to a name without leaving a version in its history.
enum class NameEvent : uint8_t { none, moved, amended, revoked, forgotten, destroyed };

// What a name used to stand for.
struct PastEntry {
  Entry entry;              // An event that is no earlier version has no capability or content.
  int64_t ended = 0;        // Nanoseconds since 1970.
  bool removed = false;     // The name was removed, and not replaced.
  bool unfinished = false;  // Its writer failed, so the name never stood for it.
  bool tidied = false;      // The process that had made the name removed it.
  NameEvent event = NameEvent::none;
  std::string moved_to = {};  // The new name, if it is in the same directory.
  Author by = {};             // Who saved, linked or restored it.
  Author ended_by = {};
};

enum class HistoryScope : uint8_t {
  kept,      // The versions that were replaced or removed, without their authors.
  versions,  // With authors, and also the files that were renamed in their directory to make way for others.
  all,       // Also every other event, in the order of their ends.
};

class Names {
 public:
  explicit Names(const Client& client) : client_(client) {}

  // A path with no slash in front goes from the working directory if that is in a mount, else from the root.
  Result<Target> target(std::string_view text) const;

  // A target with no names gives an entry for the capability itself, with version 0.
  Result<Entry> lookup(const Target& target);
  // The same for a caller that will read the file. `bytes` gets all of it if that costs no further call, as
  // with a job's small output just after the job. Otherwise it is left empty.
  Result<Entry> lookup_to_read(const Target& target, Bytes& bytes);
  // The next entries in byte order after the name `after`; none at the end.
  Result<std::vector<Entry>> list_page(const Capability& directory, std::string_view after);
  // All of them, a page at a time. An error from `visit` ends the listing.
  Result<void> list(const Target& directory, const std::function<Result<void>(const Entry&)>& visit);
  // When a name in the directory last changed, or what `set_attributes` has set since.
  Result<int64_t> directory_time(const Capability& directory);

  // Each of these returns the entry as a lookup would show it right afterwards.
  Result<Entry> mkdir(const Target& target, const NameOptions& options = {});
  Result<Entry> mkdir_with_parents(const Target& target);
  Result<Entry> link(const Target& target, const Capability& capability, const NameOptions& options = {});
  Result<Entry> symlink(const Target& target, std::string_view points_to, const NameOptions& options = {});
  // Makes the file and names it in one commit. It is reclaimed some time after its last name has gone.
  Result<Entry> save(const Target& target, const Upload& upload, const NameOptions& options = {});
  Result<Entry> set_attributes(const Target& target, const NameOptions& options);
  // `options.if_version` is for the new name.
  Result<Entry> rename(const Target& from, const Target& to, const NameOptions& options = {});
  // Gives a second name to the file or symlink at `from`, which must have this serial. The new name must have
  // this version, and by default must not exist.
  Result<Entry> hard_link(const Target& from, uint64_t serial, const Target& to, uint64_t if_version = 0);

  // A directory's home entry goes only when the directory is empty. It can be restored from the history.
  Result<void> unlink(const Target& target, std::optional<uint64_t> if_version = std::nullopt,
                      Removal removal = Removal::any);
  Result<void> remove_tree(const Target& target);

  // Makes all the changes or none, to different names of one directory. Returns the entries that they leave.
  Result<std::vector<Entry>> change(const Capability& directory, std::span<const NameChange> changes);

  // What the name has stood for within the retention time, oldest first.
  Result<std::vector<PastEntry>> history(const Target& target, HistoryScope scope = HistoryScope::kept);
  // Who saved, linked or restored this version of the name. It is empty if that has left the history.
  Result<Author> author(const Target& target, uint64_t version);
  // Gives the name a new version that equals an earlier one; by default, the latest. A directory comes back
  // empty, with the history of its names.
  Result<Entry> restore(const Target& target, std::optional<uint64_t> version = std::nullopt);
  // Gives each free name at or below the target what was last removed from it, at or after the time `since`
  // by this machine's clock, which need not be right. Returns how many names came back. It fails if a removed
  // directory is left behind, but not for a removed file whose name is in use. It leaves what was tidied
  // away.
  Result<uint64_t> restore_tree(const Target& target, int64_t since = 0);
  // Ends the name's history now, so that its files' space comes back; with `below`, also that of every name
  // under it. It needs `d` on the directories.
  Result<void> forget(const Target& target, bool below = false);

  // Names a copy of the tree that can never change. The copy shares the files, and holds only `r`.
  // `version_conflict` if the tree changes meanwhile.
  Result<Entry> seal(const Target& tree, const Target& copy);

  // `exists` if the name exists or is reserved.
  Result<std::unique_ptr<Reservation>> reserve(const Target& target);

  // A capability with only the rights that are also in `keep`, for somebody else. If it is a directory's,
  // revoking that directory also ends all that has been got through it.
  Result<Capability> share(const Capability& capability, Rights keep);

  // Revokes the object and, if the target has names, puts the new capability in its entry.
  Result<Capability> revoke(const Target& target);

 private:
  Result<Entry> change_one(const Target& target, NameChange::Action action, const NameOptions& options);

  Client client_;
};

}  // namespace wick
