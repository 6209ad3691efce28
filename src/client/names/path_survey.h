// One pass over many paths, through the name cache and then through hints, which finds what is still to be
// fetched. It never blocks, and it points into the cache, so it lasts only until its owner blocks.
#pragma once

#include <array>
#include <bitset>
#include <deque>
#include <map>
#include <unordered_map>

#include "client/names/cached_directories.h"
#include "client/names/name_cache.h"
#include "client/names/path_hints.h"

namespace wick {

using GroupPorts = std::array<Port, kMostGroups>;

class PathSurvey {
 public:
  // Paths to be followed from one directory, as in `proto::PathsRequest`.
  struct Gap {
    Capability directory;
    std::vector<std::string> paths;
    bool probably_whole = false;  // If so, one listing answers all the paths that have a single name.
  };

  PathSurvey(CachedDirectories& directories, const GroupPorts& ports, const PathPrefetch& wanted);

  const std::deque<Gap>& gaps() const { return gaps_; }
  // The groups whose cached names the survey has used.
  std::bitset<kMostGroups> groups() const { return groups_; }
  // These two have only what the root leads to through the cache, without hints.
  std::vector<std::optional<Entry>> entries() const;
  std::string hints() const;

 private:
  // Where a name leads.
  struct Place {
    enum class Kind : uint8_t { directory, other, unknown };

    Kind kind = Kind::other;
    bool guessed = false;  // The way here rests on a hint, or on a name that is not known.
    bool probably_whole = false;
    Place* parent = nullptr;
    const Entry* entry = nullptr;
    Capability capability = {};
    const CachedDirectory* cached = nullptr;
    Gap* gap = nullptr;
    // For an unknown place: the last known directory on the way, the path from there, and the path's index in
    // that directory's gap.
    Place* anchor = nullptr;
    std::string path = {};
    std::optional<size_t> slot = std::nullopt;
    std::unordered_map<std::string_view, Place*> children = {};
  };

  Place& follow(Place& start, std::string_view path);
  Place& step(Place& from, std::string_view name);
  Place& look(Place& directory, std::string_view name);
  Place& enter(Place& directory, const Entry& entry, bool guessed);
  Place& follow_symlink(Place& directory, std::string_view points_to);
  Place& go_beyond(Place& from, std::string_view name);
  void list(Place& place);
  Gap& gap_of(Place& directory);

  CachedDirectories& directories_;
  const GroupPorts& ports_;
  const PathPrefetch& wanted_;
  std::optional<PathHints> hints_;  // Read only once a name is missing.
  std::deque<Entry> hinted_;
  std::deque<Place> places_;
  Place nowhere_;
  size_t symlinks_left_ = 0;
  std::vector<const Place*> ends_;
  std::vector<std::pair<const Place*, const Entry*>> edges_;
  std::deque<Gap> gaps_;
  std::bitset<kMostGroups> groups_;
};

}  // namespace wick
