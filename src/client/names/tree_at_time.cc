// `restore -r --at`: works out from the history what a tree was at some time.
//
// A name then stood for the first of its versions that ended later, if that had begun by then. The record of
// a move or of new attributes shows no capability, so the thing itself is looked for in the rest of the tree.
#include <fmt/format.h>

#include <map>
#include <unordered_map>

#include "client/names/endings.h"
#include "client/names/name_calls.h"
#include "client/names/past_paths.h"
#include "client/names/remaking.h"
#include "client/names/scaffold.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"

namespace wick {
namespace {

// The two halves of a move have different servers' times.
constexpr Duration kDoubt = 2s;
// Its second half may also be late, if a group was down.
constexpr Duration kLongestMove = 1min;

constexpr std::string_view kForgotten = "its history has been forgotten";

class TreeAtTime {
 public:
  TreeAtTime(const Client& client, int64_t time, TreeProgress& progress, const TreeProgress::Report& remark)
      : client_(client), time_(time), progress_(progress), remark_(remark) {}

  // Things may have been moved from the tree to the one that is to be filled, if that is another.
  Result<void> read(const Capability& top, const Capability& to_fill) {
    WICK_TRY(read_below(Branch(top, ".")));
    WICK_TRY(read_below(Branch(to_fill, ".")));
    for (std::vector<std::pair<uint64_t, std::string>> next{{top.object, "."}}; !next.empty();) {
      const auto [object, path] = std::move(next.back());
      next.pop_back();
      const auto found = directories_.find(object);
      if (found == directories_.end() || std::exchange(found->second.is_settled, true)) continue;
      WICK_TRY(settle(found->second, path));
      for (const Entry& entry : found->second.past.entries) {
        if (entry.home) next.emplace_back(entry.capability.object, path + "/" + entry.name);
      }
    }
    return {};
  }

  Result<PastDirectory> operator()(const Capability& directory) const {
    const auto found = directories_.find(directory.object);
    if (found == directories_.end()) return fail(Code::not_found, "it has been destroyed, or forgotten");
    if (found->second.fault) return fail(*found->second.fault);
    return found->second.past;
  }

  // Whether one of the past tree's names stood for the directory, which may have been moved out since.
  bool had(const Capability& folder) const {
    const auto is_it = [&](const Event& event) { return event.identity.first == folder.object; };
    return std::ranges::any_of(directories_, [&](const auto& each) {
      return each.second.is_settled && std::ranges::any_of(each.second.events, is_it);
    });
  }

  // Whether the directory may have been below a name whose past is unknown. If it was empty then, all that it
  // has now has come since, and `spare_strays` keeps what may be the tree's.
  bool may_have_had(const Capability& folder) const {
    const Directory& directory = directories_.at(folder.object);
    return has_lost_moves_ && (!directory.known.empty() || !directory.gaps.empty());
  }

  // What has come by a move of which the history has no first half may be from a name that stays as it is.
  // Removing it would leave the tree with neither name.
  Result<std::set<PlaceOfName>> spare_strays() {
    std::set<PlaceOfName> strays;
    for (const auto& [identity, thing] : things_) {
      const auto is_late = [&](int64_t time) { return time > time_; };
      const auto is_from_gap = [&](const Departure& each) {
        return directories_.at(each.from.first).gaps.contains(each.from.second);
      };
      const auto is_explained = [&](const Departure& each) {
        return is_late(each.time) && !is_from_gap(each);
      };
      const bool may_be_stray =
          has_lost_moves_ || was_under_way(thing) || std::ranges::any_of(thing.departures, is_from_gap);
      if (thing.was_in_tree || !may_be_stray) continue;
      if (std::ranges::count_if(thing.arrivals, is_late) <=
          std::ranges::count_if(thing.departures, is_explained))
        continue;
      for (const PlaceOfName& place : thing.places) {
        const Directory& directory = directories_.at(place.first);
        // Under 0.5.0, what has replaced a known version is taken for a save.
        if (!thing.has_surely_moved && directory.known.contains(place.second)) continue;
        if (!directory.recent.contains(place.second) || directory.gaps.contains(place.second) ||
            !strays.insert(place).second)
          continue;
        WICK_TRY(leave(directory.path, place.second, "it has been moved here from a name that is not known"));
      }
    }
    return strays;
  }

 private:
  using Identity = std::pair<uint64_t, uint64_t>;  // An object, if it has one, and a serial.

  // What became of the version that a name had.
  struct Event {
    ListedEntry entry;
    Identity identity;
    int64_t ended = 0;
    bool left_directory = false;
  };
  struct Departure {
    PlaceOfName from;
    int64_t time = 0;
  };
  // A file, directory or link that has changed about the time or since.
  struct Thing {
    std::optional<ListedEntry> entry;  // One that has its capability, and where that is.
    StoredEntry stored;
    std::vector<int64_t> arrivals;
    std::vector<Departure> departures;
    std::set<PlaceOfName> places;  // Those that it has come to since the time.
    bool was_in_tree = false;
    bool has_surely_moved = false;
  };
  struct Directory {
    std::string path;  // Where it was found.
    PastDirectory past;
    std::set<std::string> recent;  // Its present names that have changed since the time.
    std::set<std::string> known;   // Those whose version of that time is on record.
    std::vector<Event> events;
    std::map<std::string, std::string_view> gaps;  // By name: why nobody knows.
    std::vector<std::string> close_calls;          // These moved away just before the time.
    std::optional<Error> fault;
    bool is_settled = false;
  };

  static Identity identity_of(const Entry& entry) {
    const bool has_object = entry.kind == EntryKind::file || entry.kind == EntryKind::directory;
    return {has_object ? entry.capability.object : 0, entry.serial};
  }

  Result<void> read_below(const Branch& branch) {
    const auto [place, is_new] = directories_.try_emplace(branch.directory().object);
    if (!is_new) return {};
    Directory& directory = place->second;
    directory.path = branch.path();
    std::vector<Entry> homes;
    if (const Result<void> listed = read_one(branch.directory(), directory, homes); !listed) {
      // It matters only if the directory was in the tree then.
      if (branch.depth() == 0 || !spoils_one_name(listed.error())) return listed;
      directory.fault = listed.error();
    }
    return walk_.descend(branch, homes, is_own_tree, progress_,
                         [&](const Branch& child) { return read_below(child); });
  }

  Result<void> read_one(const Capability& capability, Directory& directory, std::vector<Entry>& homes) {
    // The names are listed first, so that whatever changes meanwhile is in the history.
    Result<std::vector<ListedEntry>> listed = list_all(client_, capability);
    if (!listed && listed.error().code != Code::not_found) return fail(listed.error());
    std::vector<ListedEntry> present = std::move(listed).value_or(std::vector<ListedEntry>());
    std::vector<std::pair<proto::Endings::Ending, ListedEntry>> endings;
    const HistoryBounds bounds =
        WICK_TRY(each_ending(client_, capability, since(), [&](const auto& ending, ListedEntry entry) {
          endings.emplace_back(ending, std::move(entry));
        }));
    if (time_ < bounds.whole_since)
      return fail(Code::unavailable,
                  "the history does not go back that far, or not in this release; a snapshot may");
    const auto arrived = WICK_TRY(find_arrivals(capability, present));
    std::set<std::string> decided;
    const auto note_version = [&](const Identity& identity, const Entry& entry, bool is_moved_in) {
      if (entry.changed <= since()) return;
      Thing& thing = things_[identity];
      thing.has_surely_moved |= is_moved_in;
      if (is_moved_in || entry.changed < bounds.kinds_since) thing.arrivals.push_back(entry.changed);
      if (entry.changed > time_) thing.places.emplace(capability.object, entry.name);
    };
    const auto note_thing = [&](const ListedEntry& entry, bool is_moved_in) {
      note_version(identity_of(entry), entry, is_moved_in);
      if (entry.home && !is_scaffold(entry)) homes.push_back(entry);
      if (entry.changed <= since()) return;
      Thing& thing = things_[identity_of(entry)];
      // An earlier version may have been revoked, or have had more rights than its mover left it.
      if (thing.entry && thing.entry->changed > entry.changed) return;
      thing.entry = entry;
      thing.stored = {capability, entry.name, entry.version};
    };
    // Whether the name stood for it.
    const auto decides = [&](const ListedEntry& entry) {
      if (!decided.insert(entry.name).second) return false;
      if (entry.changed <= time_) directory.gaps.erase(entry.name);
      if (entry.changed > time_ && entry.grown_since != 0 && entry.grown_since <= time_)
        directory.gaps[entry.name] = "it is a log that has grown since";
      const int64_t began = entry.grown_since != 0 ? entry.grown_since : entry.changed;
      if ((entry.is_interim || entry.grown_since != 0) && began > time_ && began < bounds.kinds_since)
        directory.gaps[entry.name] = "it may be a log that has grown since, which 0.5.0 did not record";
      return entry.changed <= time_;
    };
    std::set<std::string>& known = directory.known;
    const auto stood = [&](const ListedEntry& entry) {
      return decides(entry) && known.insert(entry.name).second;
    };
    for (auto& [ending, entry] : endings) {
      const Identity identity =
          ending.is_event() ? Identity{ending.object(), entry.serial} : identity_of(entry);
      const bool has_left = ending.left_directory() || ending.is_narrowed();
      if (!ending.is_forgotten() && (has_left || !ending.moved_to().empty()))
        things_[identity].departures.push_back({{capability.object, entry.name}, ending.ended()});
      if (ending.ended() <= time_) {
        if (ending.left_directory() && ending.ended() > time_ - kDoubt.count())
          directory.close_calls.push_back(entry.name);
        if (!ending.is_forgotten()) note_version(identity, entry, ending.is_moved_in());
      } else if (ending.is_forgotten()) {
        if (!known.contains(entry.name)) directory.gaps[entry.name] = kForgotten;
      } else if (!ending.is_event()) {
        note_thing(entry, ending.is_moved_in());
        if (stood(entry)) directory.past.entries.push_back(std::move(entry));
      } else {
        note_version(identity, entry, ending.is_moved_in());
        if (stood(entry))
          directory.events.push_back({std::move(entry), identity, ending.ended(), ending.left_directory()});
      }
    }
    for (ListedEntry& entry : present) {
      note_thing(entry, arrived.contains({entry.name, entry.changed}));
      if (entry.changed > time_) directory.recent.insert(entry.name);
      if (stood(entry)) directory.past.entries.push_back(std::move(entry));
    }
    return {};
  }

  int64_t since() const { return time_ - kLongestMove.count(); }

  // The names and times of the present entries that have come by a move.
  Result<std::set<std::pair<std::string, int64_t>>> find_arrivals(
      const Capability& directory, std::span<const ListedEntry> present) const {
    std::set<std::pair<std::string, int64_t>> arrived;
    const auto note = [&](const auto& /*ending*/, const Entry& entry) {
      arrived.emplace(entry.name, entry.changed);
    };
    if (std::ranges::any_of(present, [&](const Entry& entry) { return entry.changed > since(); }))
      WICK_TRY(each_ending(client_, directory, since(), note, true));
    return arrived;
  }

  // Whether the last that is known of it before the time is that it left a name.
  bool was_under_way(const Thing& thing) const {
    return std::ranges::any_of(thing.departures, [&](const Departure& departure) {
      const auto ends_move = [&](int64_t began) {
        return began <= time_ && began >= departure.time - kDoubt.count();
      };
      return departure.time <= time_ && std::ranges::none_of(thing.arrivals, ends_move);
    });
  }

  // Whether the other half of the move has an earlier time, so that its new name is in the past already.
  bool had_arrived(const Thing& thing, const Event& event) const {
    // Another of the file's names may have made that move.
    if (event.entry.links >= kSeveralNames && event.ended >= time_ + kDoubt.count()) return false;
    std::optional<int64_t> nearest;
    for (const int64_t arrival : thing.arrivals) {
      if (arrival != event.entry.changed &&
          (!nearest || std::abs(arrival - event.ended) < std::abs(*nearest - event.ended)))
        nearest = arrival;
    }
    return nearest && *nearest <= time_ && *nearest > event.entry.changed;
  }

  Result<void> leave(const std::string& path, const std::string& name, std::string_view why) {
    return progress_.pass_over(fmt::format("{}/{}", path, name),
                               Error{Code::not_found, fmt::format("{}, so it stays as it is", why)});
  }

  void doubt(const std::string& path) const {
    if (remark_)
      remark_(path + " was moved at about that time, so it may be under both of its names, or neither");
  }

  Result<void> settle(Directory& directory, const std::string& path) {
    for (const std::string& name : directory.close_calls) doubt(fmt::format("{}/{}", path, name));
    for (const Event& event : directory.events) {
      const auto found = things_.find(event.identity);
      if (found == things_.end() || !found->second.entry) {
        directory.gaps[event.entry.name] = "it has been moved out of the tree, or forgotten";
        has_lost_moves_ = true;
        continue;
      }
      const Thing& thing = found->second;
      const bool is_there = event.left_directory && had_arrived(thing, event);
      if (is_there || (event.left_directory && event.ended < time_ + kDoubt.count()))
        doubt(path + "/" + event.entry.name);
      if (is_there) continue;
      ListedEntry entry = *thing.entry;
      entry.name = event.entry.name;
      entry.mode = event.entry.mode;
      entry.modified = event.entry.modified;
      entry.links = event.entry.links;
      if (event.entry.link_set != 0) entry.link_set = event.entry.link_set;
      directory.past.elsewhere[entry.name] = thing.stored;
      directory.past.entries.push_back(std::move(entry));
    }
    for (const Entry& entry : directory.past.entries) {
      if (const auto found = things_.find(identity_of(entry)); found != things_.end())
        found->second.was_in_tree = true;
    }
    has_lost_moves_ |= directory.fault.has_value();
    for (const auto& [name, why] : directory.gaps) {
      has_lost_moves_ |= why == kForgotten;
      directory.past.unknown.insert(name);
      WICK_TRY(leave(path, name, why));
    }
    return {};
  }

  Client client_;
  int64_t time_;
  TreeProgress& progress_;
  const TreeProgress::Report& remark_;
  TreeWalk walk_{client_};
  std::unordered_map<uint64_t, Directory> directories_;
  std::map<Identity, Thing> things_;
  bool has_lost_moves_ = false;  // Something may have left a name without a record that says where to.
};

// The directory to fill, for a tree that has no name now.
Result<Entry> make_top(const Client& client, const Target& tree, const Entry& past, TreeProgress& progress) {
  RemovedHomes removed(client);
  WICK_TRY(removed.search(WICK_TRY(name_calls::resolve_parent(client, tree)), false));
  const auto revived = WICK_TRY(removed.revive(past.capability.object, false, tree, progress));
  if (!revived) return progress.note(Names(client).mkdir(tree, {.mode = past.mode}));
  WICK_TRY(remake_top(client, tree, *revived, past.mode, progress));
  return *revived;
}

}  // namespace

Result<int64_t> trees::servers_time(const Client& client, const Target& tree) {
  const Result<Capability> top = name_calls::resolve_directory(client, tree.start, tree.names);
  auto info = name_calls::describe(client, top.value_or(tree.start));
  return WICK_TRY(std::move(info)).server_time();
}

Result<RolledBack> trees::restore_at(const Client& client, const Target& tree, int64_t time,
                                     const RestoreAt& options) {
  Names names(client);
  if (time > WICK_TRY(servers_time(client, tree))) return fail(Code::invalid, "that time has not come yet");
  const PastTop top = WICK_TRY(top_at_time(client, tree, time));
  const bool is_in_place = top.present && !options.to;
  const auto can_change = [](const Entry& entry) {
    return entry.kind == EntryKind::directory && !entry.sealed;
  };
  if (!can_change(top.past) || (is_in_place && !can_change(*top.present)))
    return fail(Code::not_directory, "only a directory that can change has earlier states");
  if (options.to && names.lookup(*options.to)) return fail(Code::exists, "the new name exists already");
  TreeProgress progress(options.report);
  TreeAtTime past(client, time, progress, options.remark);
  const Capability& past_top = top.past.capability;
  WICK_TRY(past.read(past_top, is_in_place ? top.present->capability : past_top));
  // It cannot be put back inside itself, and filling it would remove its own files.
  if (is_in_place && past.had(top.present->capability))
    return fail(Code::version_conflict,
                "this directory was inside the one that had its name then; move it back there first");
  if (is_in_place && !top.present->capability.same_object(past_top) &&
      past.may_have_had(top.present->capability))
    return fail(Code::version_conflict,
                "another directory had this name then, and this one may have been in a part of it that has "
                "been moved out or forgotten; move that back, or restore to a new name");
  if (!top.is_sure && WICK_TRY(past(past_top)).entries.empty())
    return fail(Code::not_found, "the history has no such directory at that time, so nothing was changed");
  if (!top.is_sure && !tree.names.empty() && options.remark)
    options.remark(
        "the directory has been moved since, or a part of its path has, so it had another name then");
  RemakeOptions how{
      .is_dry_run = options.is_dry_run, .tell = options.tell, .is_copy = options.to.has_value()};
  if (!options.to) how.path = tree;
  if (is_in_place) how.spared = WICK_TRY(past.spare_strays());
  if (!options.to && !name_calls::describe(client, past_top)) how.former_top = past_top;
  if (is_in_place && !top.present->capability.same_object(past_top) && options.remark)
    options.remark("another directory had this name then; this one gets its names, but keeps its own shares");
  const auto remake = [&](const std::optional<Capability>& into) -> Result<uint64_t> {
    const uint64_t changed =
        is_in_place ? WICK_TRY(remake_top(client, tree, *top.present, top.past.mode, progress, how)) : 0;
    return changed + WICK_TRY(remake_tree(client, std::cref(past), past_top, into, progress, how));
  };
  if (is_in_place && !options.is_dry_run)
    return with_way_back(client, tree, progress, [&] { return remake(top.present->capability); });
  std::optional<Capability> into = is_in_place ? std::optional(top.present->capability) : std::nullopt;
  if (!options.is_dry_run) {
    into = WICK_TRY(options.to ? progress.note(names.mkdir(*options.to, {.mode = top.past.mode}))
                               : make_top(client, tree, top.past, progress))
               .capability;
  }
  return RolledBack{WICK_TRY(progress.conclude(remake(into), "a part of the tree has been restored")), ""};
}

}  // namespace wick
