// The changes in a tree. Each directory has a cursor of its own, which is a version, so none is missed and
// each comes in its directory's order. The groups only say which directories are worth reading again.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "protocol/changes.pb.h"
#include "wick/names.h"

namespace wick {

enum class ChangeKind : uint8_t { made, moved_in, moved_out, removed, amended, revoked, forgotten };

struct Change {
  ChangeKind what = ChangeKind::made;
  std::string path;
  std::string other_path = {};  // For a move, if its other half came at the same time.
  EntryKind kind = EntryKind::other;
  uint64_t version = 0;
  int64_t time = 0;  // Nanoseconds since 1970.
  Author by = {};
};

// As its enumerator, but a file that is made is "saved".
std::string_view action_name(const Change& change);

// A follower rests this long between two calls of `next`, or longer if the call was slow.
inline Duration rest_after(Duration call) { return std::max<Duration>(300ms, 3 * call); }

class ChangeFeed {
 public:
  // Paths begin with `path`. With no `ago`, it gives all that is on record, whatever the clocks say. A target
  // that is no directory stands for that one name.
  static Result<ChangeFeed> open(const Client& client, const Target& target, std::string path,
                                 std::optional<Duration> ago);

  // Oldest first: all that were acknowledged before the call, and that no earlier one gave. After an outage
  // it can be called again. `incomplete` if changes may have expired unread, or if the path has come to lead
  // to another folder.
  Result<std::vector<Change>> next(const Client& client);

  // For directories that it cannot read, and the like. The caller takes them out.
  std::vector<std::string> omissions;

 private:
  using Place = std::pair<uint64_t, std::string>;  // A directory and a name in it.

  struct Directory {
    Capability capability;
    Place place = {};            // Its latest home.
    std::set<Place> homes = {};  // It has two or none while only half of a move has been read.
    std::set<uint64_t> below = {};
    uint64_t read_through = 0;
    bool has_failed = false;
    bool is_restorable = false;  // Its parent says that it was removed, and has not been forgotten.
  };

  struct Group {
    proto::RecentPlace place;
    int64_t since = INT64_MAX;  // The starting time, by the earliest that its clock has put that.
  };

  struct Found {
    uint64_t directory = 0;
    proto::ChangesPage::Change change;
  };

  ChangeFeed() = default;

  Result<void> ask_groups(const Client& client, bool only_new);
  Result<void> read_stale(const Client& client);
  Result<void> read(const Client& client, uint64_t object);
  void note_home(uint64_t parent, const proto::ChangesPage::Home& home);
  void drop(uint64_t object);
  std::string path_of(uint64_t object) const;
  std::vector<Change> take_found();

  uint64_t top_ = 0;
  Target way_to_top_;
  std::string path_;
  std::optional<std::string> only_name_;
  int64_t since_ = 0;  // By the top's group's clock, when it was opened.
  // The same by this machine's steady clock, if a start was asked for.
  std::optional<Instant> start_;
  std::unordered_map<uint64_t, Directory> directories_;
  std::map<uint32_t, Group> groups_;
  std::set<uint64_t> stale_;
  std::map<uint64_t, Error> failed_;
  bool has_new_ = false;
  bool has_told_of_short_history_ = false;
  // Those that lost their homes in the last call, and in this one. They are followed a little longer, since
  // their own last changes may not have been read.
  std::set<uint64_t> left_earlier_;
  std::set<uint64_t> left_;
  std::vector<Found> found_;
};

}  // namespace wick
