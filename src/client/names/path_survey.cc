#include "client/names/path_survey.h"

#include "protocol/hidden_names.h"

namespace wick {
namespace {

// On one path, as in Linux.
constexpr size_t kMostSymlinks = 40;

}  // namespace

PathSurvey::PathSurvey(CachedDirectories& directories, const GroupPorts& ports, const PathPrefetch& wanted)
    : directories_(directories), ports_(ports), wanted_(wanted) {
  Place& root = places_.emplace_back(Place{.kind = Place::Kind::directory, .capability = wanted.root});
  root.cached = directories_.find(wanted.root);
  root.parent = &nowhere_;
  ends_.reserve(wanted.paths.size());
  std::string_view folder;
  Place* within = &root;
  for (const std::string_view path : wanted.paths) {
    symlinks_left_ = kMostSymlinks;
    // Neighbouring paths are mostly in the same directory.
    const size_t name_at = path.rfind('/') + 1;
    if (path.substr(0, name_at) != folder) within = &follow(root, folder = path.substr(0, name_at));
    if (name_at == path.size()) list(*within);
    ends_.push_back(&step(*within, path.substr(name_at)));
  }
}

PathSurvey::Place& PathSurvey::follow(Place& start, std::string_view path) {
  Place* place = &start;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    place = &step(*place, name);
    path.remove_prefix(std::min(path.size(), name.size() + 1));
  }
  return *place;
}

PathSurvey::Place& PathSurvey::step(Place& from, std::string_view name) {
  if (from.kind == Place::Kind::other) return nowhere_;
  if (name.empty() || name == ".") return from;
  // A hidden name is taken for its link's, which only fetches the wrong names if it is a stored one.
  if (const std::string_view link = link_name_in(name); !link.empty()) name = link;
  // Where this leads from an unknown place is found out in the next pass.
  if (name == "..") return from.kind == Place::Kind::directory ? *from.parent : nowhere_;
  // A name that is met again before it has been followed to its end is in a loop, and so leads nowhere.
  if (const auto [known, is_new] = from.children.try_emplace(name, &nowhere_); !is_new) return *known->second;
  Place& next = from.kind == Place::Kind::directory ? look(from, name) : go_beyond(from, name);
  if (next.kind == Place::Kind::other) {
    from.children.erase(name);
  } else {
    from.children[name] = &next;
  }
  return next;
}

PathSurvey::Place& PathSurvey::look(Place& directory, std::string_view name) {
  if (!directory.capability.allows(kRead)) return nowhere_;
  if (const CachedDirectory::Answer* answer = directory.cached ? directory.cached->find(name) : nullptr) {
    groups_.set(group_of(directory.capability.object));
    return *answer ? enter(directory, **answer, directory.guessed) : nowhere_;
  }
  if (const auto own = wanted_.claimed ? wanted_.claimed(directory.capability, name) : std::nullopt)
    return *own != nullptr ? enter(directory, **own, directory.guessed) : nowhere_;
  if (!hints_) hints_.emplace(wanted_.hints);
  std::optional<PathHints::Hint> hint = hints_->find(directory.capability, name);
  if (!hint || group_of(hint->entry.capability.object) >= kMostGroups) return go_beyond(directory, name);
  gap_of(directory).paths.emplace_back(name);
  Entry& entry = hinted_.emplace_back(std::move(hint->entry));
  entry.capability.port = ports_.at(group_of(entry.capability.object));
  Place& next = enter(directory, entry, true);
  if (entry.kind == EntryKind::directory) next.probably_whole = hint->whole;
  return next;
}

PathSurvey::Place& PathSurvey::enter(Place& directory, const Entry& entry, bool guessed) {
  if (!guessed && (entry.kind == EntryKind::directory || entry.kind == EntryKind::symlink))
    edges_.emplace_back(&directory, &entry);
  if (entry.kind == EntryKind::symlink) {
    Place& target = follow_symlink(directory, entry.content);
    if (!guessed || target.guessed || &target == &nowhere_) return target;
    // The target is certain, but the way to it was a guess, so this path gets a copy that is marked as
    // guessed.
    Place& twin = places_.emplace_back(Place{.kind = target.kind, .guessed = true, .parent = &nowhere_});
    twin.capability = target.capability;
    twin.cached = target.cached;
    return twin;
  }
  Place& place = places_.emplace_back(Place{.guessed = guessed, .parent = &directory, .entry = &entry});
  if (entry.kind == EntryKind::directory) {
    place.kind = Place::Kind::directory;
    place.capability = entry.capability;
    place.cached = directories_.find(entry.capability);
  }
  return place;
}

PathSurvey::Place& PathSurvey::follow_symlink(Place& directory, std::string_view points_to) {
  if (symlinks_left_ == 0) return nowhere_;
  --symlinks_left_;
  if (!points_to.starts_with('/')) return follow(directory, points_to);
  for (const std::string& mount : wanted_.mounted_at) {
    if (points_to == mount || (points_to.starts_with(mount) && points_to[mount.size()] == '/'))
      return follow(places_.front(), points_to.substr(mount.size()));
  }
  return nowhere_;
}

PathSurvey::Place& PathSurvey::go_beyond(Place& from, std::string_view name) {
  if (!name.empty() && !check_name(name)) return nowhere_;
  Place& place = places_.emplace_back(Place{.kind = Place::Kind::unknown, .guessed = true});
  const bool first = from.kind == Place::Kind::directory;
  place.anchor = first ? &from : from.anchor;
  place.path = first ? std::string(name) : from.path + '/' + std::string(name);
  // Fetching a longer path also fetches its prefix, so the first path through an unknown place takes over
  // that place's slot.
  std::vector<std::string>& paths = gap_of(*place.anchor).paths;
  place.slot = std::exchange(from.slot, std::nullopt).value_or(paths.size());
  paths.resize(std::max(paths.size(), *place.slot + 1));
  paths[*place.slot] = place.path;
  return place;
}

void PathSurvey::list(Place& place) {
  if (place.kind == Place::Kind::other) return;
  if (place.cached != nullptr && (place.cached->listable() || !place.cached->through().empty())) {
    groups_.set(group_of(place.capability.object));
  } else if (place.kind == Place::Kind::unknown || place.capability.allows(kRead)) {
    go_beyond(place, {});
  }
}

PathSurvey::Gap& PathSurvey::gap_of(Place& directory) {
  if (directory.gap == nullptr)
    directory.gap = &gaps_.emplace_back(Gap{directory.capability, {}, directory.probably_whole});
  return *directory.gap;
}

std::vector<std::optional<Entry>> PathSurvey::entries() const {
  std::vector<std::optional<Entry>> entries(ends_.size());
  for (size_t index = 0; index < ends_.size(); ++index) {
    if (!ends_[index]->guessed && ends_[index]->entry != nullptr) entries[index] = *ends_[index]->entry;
  }
  return entries;
}

std::string PathSurvey::hints() const {
  std::string text;
  for (const auto& [directory, entry] : edges_) {
    const CachedDirectory* below = directories_.find(entry->capability);
    PathHints::append(text, directory->capability, *entry, below != nullptr && below->whole());
  }
  return text;
}

}  // namespace wick
