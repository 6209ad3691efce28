// The locks under which a task has changed its outputs, and has since let go.
//
// A *bracket* is an `flock` or `fcntl` lock, a name that the task makes exclusively and later gives up, or a
// *token*, which is a name that it takes away and later makes again, with a change to an output in between.
// Nothing but use tells a lock from a scratch folder. So a bracket counts only if it is *shared*: another has
// taken it too, or may have.
//
// The outputs may appear once each of their brackets is *passed*: it has been free or the task's at some
// moment since which nobody has looked at them. Then no holder of the lock can be working from an old
// version. Passing a lock takes it for an instant, which makes it shared for any task that had it earlier.
#pragma once

#include <map>
#include <memory>

#include "client/claims/file_lock.h"
#include "mount/behind/claimed_directories.h"
#include "mount/drafts/lock_digests.h"
#include "mount/drafts/output_looks.h"

namespace wick::mount {

class Brackets {
 public:
  struct Bracket {
    Target name;         // The lock's, or the locked file's.
    std::string folder;  // Its path, which may come to lead to another folder.
    std::map<PlaceKey, std::optional<uint64_t>> outputs = {};  // With the versions that the task saw.
    std::vector<uint64_t> digests = {};
    bool is_shared = false;
    Moment free_at = 0;

    bool is_token = false;  // The lock is free while the name exists.
    bool is_own = false;    // The task has it now.
    // The task made this token itself. If it leaves it away, this was the gap between two uses of a lock
    // file.
    bool may_be_a_gap = false;
    // The servers end this claim when another changes the name.
    std::unique_ptr<Claim> watch = nullptr;
    // While the task has claimed the lock's folder, nobody can take the lock, so its own claims are put off.
    ClaimedRef put_off_under = nullptr;

    std::shared_ptr<FileLock> lock = nullptr;
    uint64_t recalls = 0;  // The lock's count when the task took it.
    LockRanges ranges = {};
  };

  explicit Brackets(Tree& tree) : tree_(tree) {}

  // The digests of the locks that others cannot have now.
  std::set<uint64_t> held() const;
  bool may_hold_any() const { return !taken_[0].empty() || !taken_[1].empty() || !locked_.empty(); }

  void made(const Place& place, bool exclusively);
  // These three come before the change, and block if it ends a bracket. The first is for any name but an
  // output's.
  void before_change(const Place& place);
  void before_removal(const Place& place);
  void before_rename(const Place& from, const Place& to);
  void removed(const Place& place);
  void renamed(const Place& from, const Place& to, bool exclusively);

  // Takes the claims that were put off in the folder, or in all. Blocks.
  void claim_put_off(std::optional<uint64_t> folder);
  // Has those claims and the intents taken before the folder is given back.
  void claim_at_return_of(ClaimedDirectory& folder);

  void locked(const FileLock& lock, FileLock::Owner owner, const Inode& file);
  // The owner is about to keep only these ranges. Blocks if that ends a bracket.
  void before_unlock(const std::shared_ptr<FileLock>& lock, FileLock::Owner owner, const LockRanges& kept);

  // Whether nobody else has a lock of the output now, as far as a few calls can tell. Blocks.
  bool are_free(const PlaceKey& output);
  // Passes all that it can, and gives one that another holds, if any. Blocks.
  Result<Bracket*> pass();
  // Blocks until the bracket may be free, and keeps it until the next `pass` if it can. `holder` is called
  // now and then with a number for its holder, and may end the wait with an error.
  Result<void> wait_for(Bracket& busy, const std::function<Result<void>(uint64_t holder)>& check);
  bool has_seen(const PlaceKey& output) const;
  // Whether the task saw no other version of the output inside a shared bracket. Blocks.
  Result<bool> allows(const PlaceKey& output, uint64_t version);

 private:
  using Changes = std::vector<OutputLooks::Change>;
  // A lock's kind and serial, or 0, a name and whether it is a token.
  using Key = std::tuple<int, PlaceKey, bool>;
  struct Taken {
    Moment at = 0;
    uint64_t mark = 0;  // The serial of what was made or moved, or a lock's count of recalls.
    Place file = {};    // Where a locked file was.
    LockDigests digests = {};
    // It was taken by giving up the other kind of lock on its name, unless that had been taken so itself.
    bool follows_other = false;
  };

  Taken take(uint64_t mark);
  std::optional<uint64_t> serial_at(const Place& place) const;
  void take_name(const Place& place, bool is_token, uint64_t serial, bool follows_other);
  void note_presence(const Place& place, bool exists);
  void vanished(const Place& place, uint64_t serial);
  void end_made(const Place& place, const Place* target);
  void end_name(const Place& place, const Changes& changes, bool is_token);
  Bracket* add(const Key& key, const Place& place, const Changes& changes);
  void add_digests(Bracket& bracket, const LockDigests& digests);
  void claim(Bracket& bracket, bool watches);
  auto in_folder(uint64_t folder);

  bool is_passed(const Bracket& bracket) const;
  Result<bool> pass(Bracket& bracket);
  Result<bool> pass_name(Bracket& bracket);
  Result<bool> pass_file(Bracket& bracket);
  Result<bool> pass_lock(const Bracket& bracket, bool waits);
  Result<std::optional<Entry>> entry_at(const Bracket& bracket);

  Tree& tree_;
  // These two are for the names that have been made, and then for the tokens.
  std::array<std::map<PlaceKey, Taken>, 2> taken_;
  // When there first was no room. Any name that is lacking may have been taken since.
  std::array<std::optional<Moment>, 2> full_at_;
  std::map<std::tuple<const FileLock*, FileLock::Owner, LockMode>, Taken> locked_;
  std::pair<PlaceKey, uint64_t> removing_;  // The last folder whose removal has begun, with its number.
  std::map<Key, Bracket> brackets_;
  std::map<PlaceKey, Target> outputs_;
  size_t recorded_ = 0;  // Counts the brackets' outputs.
  size_t watches_ = 0;
  size_t early_passes_ = 0;
  Bracket overflow_ = {.is_shared = true};  // Stands for all those that there was no room for.
  std::shared_ptr<FileLock> awaited_;
};

}  // namespace wick::mount
