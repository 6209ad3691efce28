// `restore -r --at`: works out from the history what a tree was at some time.
//
// A name then stood for the first of its versions that ended later, if that had begun by then. The record of
// a move or of new attributes shows no capability, so the thing itself is looked for in the rest of the tree.
#include <fmt/format.h>

#include <map>
#include <unordered_map>

#include "client/names/name_calls.h"
#include "client/names/remaking.h"
#include "client/names/scaffold.h"
#include "client/names/snapshot_calls.h"
#include "client/names/tree_walk.h"
#include "client/names/trees.h"

namespace wick {
namespace {

// The two halves of a move have different servers' times.
constexpr Duration kDoubt = 2s;
// Its second half may also be late, if a group was down.
constexpr Duration kLongestMove = 1min;

class TreeAtTime {
 public:
  TreeAtTime(const Client& client, int64_t time, TreeProgress& progress, const TreeProgress::Report& remark)
      : client_(client), time_(time), progress_(progress), remark_(remark) {}

  Result<void> read(const Capability& top) {
    const Branch branch(top, ".");
    WICK_TRY(read_below(branch));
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

 private:
  using Identity = std::pair<uint64_t, uint64_t>;  // An object, if it has one, and a serial.

  // What became of the version that a name had.
  struct Event {
    Entry entry;
    Identity identity;
    int64_t ended = 0;
    bool left_directory = false;
  };
  struct Directory {
    PastDirectory past;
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
    std::vector<Entry> present;
    const Result<void> listed = Names(client_).list({capability}, [&](const Entry& entry) -> Result<void> {
      present.push_back(entry);
      return {};
    });
    if (!listed && listed.error().code != Code::not_found) return listed;
    std::set<std::string> decided;
    const auto note_thing = [&](const Entry& entry) {
      if (entry.changed > time_ - kLongestMove.count()) things_.insert_or_assign(identity_of(entry), entry);
      if (entry.home && !is_scaffold(entry)) homes.push_back(entry);
    };
    // Whether the name stood for it.
    const auto decides = [&](const Entry& entry) {
      if (!decided.insert(entry.name).second) return false;
      if (entry.changed <= time_) directory.gaps.erase(entry.name);
      if (entry.changed > time_ && entry.grown_since != 0 && entry.grown_since <= time_)
        directory.gaps[entry.name] = "it is a log that has grown since";
      return entry.changed <= time_;
    };
    std::set<std::string> known;
    const auto stood = [&](const Entry& entry) { return decides(entry) && known.insert(entry.name).second; };
    proto::EndingsRequest request;
    request.set_since(time_ - kDoubt.count());
    do {
      auto page = WICK_TRY(
          ask_about_snapshots(client_, capability, &proto::DirectorySnapshotsStub::list_endings, request));
      if (time_ < page.whole_since())
        return fail(Code::unavailable,
                    "the history does not go back that far, or not in this release; a snapshot may");
      for (proto::Endings::Ending& ending : *page.mutable_endings()) {
        Entry entry = WICK_TRY(name_calls::entry_from(std::move(*ending.mutable_entry())));
        if (ending.ended() <= time_) {
          if (ending.left_directory()) directory.close_calls.push_back(entry.name);
        } else if (ending.is_forgotten()) {
          if (!known.contains(entry.name)) directory.gaps[entry.name] = "its history has been forgotten";
        } else if (!ending.is_event()) {
          note_thing(entry);
          if (stood(entry)) directory.past.entries.push_back(std::move(entry));
        } else if (stood(entry)) {
          const Identity identity{ending.object(), entry.serial};
          directory.events.push_back({std::move(entry), identity, ending.ended(), ending.left_directory()});
        }
      }
      request.set_after(page.after());
    } while (!request.after().empty());
    for (Entry& entry : present) {
      note_thing(entry);
      if (stood(entry)) directory.past.entries.push_back(std::move(entry));
    }
    return {};
  }

  void doubt(const std::string& path) const {
    if (remark_)
      remark_(path + " was moved at about that time, so it may be under both of its names, or neither");
  }

  Result<void> settle(Directory& directory, const std::string& path) {
    for (const std::string& name : directory.close_calls) doubt(fmt::format("{}/{}", path, name));
    for (const Event& event : directory.events) {
      const auto found = things_.find(event.identity);
      if (found == things_.end()) {
        directory.gaps[event.entry.name] = "it has been moved out of the tree, or forgotten";
        continue;
      }
      Entry entry = found->second;
      const bool had_arrived = entry.changed <= time_ && entry.changed > event.entry.changed;
      if (event.left_directory && (had_arrived || event.ended < time_ + kDoubt.count()))
        doubt(path + "/" + event.entry.name);
      if (event.left_directory && had_arrived) continue;
      entry.name = event.entry.name;
      entry.mode = event.entry.mode;
      entry.modified = event.entry.modified;
      entry.links = event.entry.links;
      directory.past.entries.push_back(std::move(entry));
    }
    for (const auto& [name, why] : directory.gaps) {
      directory.past.unknown.insert(name);
      WICK_TRY(progress_.pass_over(fmt::format("{}/{}", path, name),
                                   Error{Code::not_found, fmt::format("{}, so it stays as it is", why)}));
    }
    return {};
  }

  Client client_;
  int64_t time_;
  TreeProgress& progress_;
  const TreeProgress::Report& remark_;
  TreeWalk walk_{client_};
  std::unordered_map<uint64_t, Directory> directories_;
  std::map<Identity, Entry> things_;  // Those that may have come from another name.
};

// The directory that has the name, or else the last that had it.
Result<std::pair<Entry, bool>> top_of(Names& names, const Target& tree) {
  Result<Entry> present = names.lookup(tree);
  if (present) return std::pair(*std::move(present), true);
  if (present.error().code != Code::not_found) return fail(present.error());
  const auto history = names.history(tree);
  if (!history || history->empty()) return fail(present.error());
  return std::pair(history->back().entry, false);
}

}  // namespace

Result<RolledBack> trees::restore_at(const Client& client, const Target& tree, int64_t time,
                                     const RestoreAt& options) {
  Names names(client);
  if (time > client.session.loop().wall_time()) return fail(Code::invalid, "that time has not come yet");
  const auto [top, exists] = WICK_TRY(top_of(names, tree));
  if (top.kind != EntryKind::directory || top.sealed)
    return fail(Code::not_directory, "only a directory that can change has earlier states");
  if (options.to && names.lookup(*options.to)) return fail(Code::exists, "the new name exists already");
  TreeProgress progress(options.report);
  TreeAtTime past(client, time, progress, options.remark);
  WICK_TRY(past.read(top.capability));
  if (top.version != 0 && top.changed > time && options.remark)
    options.remark("the directory has been made, moved or changed since, and may have had another name then");
  const auto remake = [&](const std::optional<Capability>& into) {
    return remake_tree(client, std::cref(past), top.capability, into, progress,
                       {options.is_dry_run, options.tell});
  };
  const bool is_in_place = exists && !options.to;
  if (is_in_place && !options.is_dry_run)
    return with_way_back(client, tree, progress, [&] { return remake(top.capability); });
  std::optional<Capability> into = is_in_place ? std::optional(top.capability) : std::nullopt;
  if (!options.is_dry_run) {
    into = WICK_TRY(progress.note(options.to ? names.mkdir(*options.to, {.mode = top.mode})
                                             : names.restore(tree, top.version)))
               .capability;
  }
  return RolledBack{WICK_TRY(progress.conclude(remake(into), "a part of the tree has been restored")), ""};
}

}  // namespace wick
