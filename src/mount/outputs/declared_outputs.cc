#include "mount/outputs/declared_outputs.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "mount/files/writing.h"
#include "mount/fuse/processes.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

// SQLite applies these files to the database that they lie beside, so they must change when it does.
constexpr std::array kEndings = {"", "-journal", "-wal"};

bool is_within(std::string_view path, std::string_view top) {
  return path.starts_with(top) && (path.size() == top.size() || path[top.size()] == '/');
}

}  // namespace

bool has_new_bytes(const Inode& inode) {
  const Writing* writing = inode.writing.get();
  return writing != nullptr && !writing->is(DraftState::saved) &&
         (writing->draft || writing->hides_entry || inode.entry.version == 0);
}

bool has_same_bytes(const Entry& one, const Entry& other) {
  return one.kind == other.kind && one.capability.object == other.capability.object &&
         (one.kind != EntryKind::symlink || one.content == other.content);
}

void DeclaredOutputs::declare(std::span<const std::string> paths, const MountedFolders& mounts) {
  mounts_ = mounts;
  for (const std::string& path : paths) add(path);
}

bool DeclaredOutputs::add(const std::string& path) {
  const size_t known = paths_.size();
  for (const char* ending : kEndings) {
    const std::string whole = path + ending;
    if (paths_.insert(whole).second) paths_by_name_[whole.substr(whole.rfind('/') + 1)].push_back(whole);
  }
  return paths_.size() > known;
}

void DeclaredOutputs::keep_from(IndexFeeder& index) const {
  for (const std::string& name : paths_by_name_ | std::views::keys) index.withhold(name);
}

bool DeclaredOutputs::is_journal(const std::string& name) const {
  return std::ranges::any_of(kEndings | std::views::drop(1), [&](std::string_view ending) {
    return name.ends_with(ending) && may_cover(name.substr(0, name.size() - ending.size()));
  });
}

DeclaredOutputs::Use& DeclaredOutputs::note_use(const Place& place) {
  Use& use = uses_[place.key()];
  use.place = place;
  use.last = std::chrono::steady_clock::now();
  return use;
}

std::chrono::steady_clock::time_point DeclaredOutputs::last_change() const {
  if (empty()) return last_plain_open_;
  std::chrono::steady_clock::time_point last;
  for (const Use& use : uses_ | std::views::values) {
    if (declares(use.place)) last = std::max(last, use.last);
  }
  return last;
}

void DeclaredOutputs::note_close(const Inode& file, pid_t thread, const Processes& processes) {
  if (!file.parent || !file.writing || !may_cover(file.entry.name)) return;
  const auto use = uses_.find(Place{file.parent, file.entry.name}.key());
  const Closer closer = processes.closer(thread);
  if (use == uses_.end() || !file.writing->openers.includes(closer.process)) return;
  Parent& parent = use->second.parents[closer.process];
  if (closer.stage != Closer::Stage::running) {
    ++parent.unseen_closes;
  } else if (!parent.had_as_stream) {
    parent.had_as_stream = processes.writes_to(thread, STDOUT_FILENO, file.number) ||
                           processes.writes_to(thread, STDERR_FILENO, file.number);
  }
  if (!parent.has_only_handed_on()) return;
  // A child's descriptors cannot be read here, since it may be in `execve`.
  for (const pid_t child : processes.children_of(closer.process)) parent.children.emplace(child, file.number);
}

bool DeclaredOutputs::has_opened(pid_t thread, uint64_t held) const {
  const auto has_handed_on = [&](const Parent& parent) {
    return parent.has_only_handed_on() && parent.children.contains({thread, held});
  };
  return thread != 0 && std::ranges::any_of(uses_ | std::views::values, [&](const Use& use) {
           return declares(use.place) &&
                  (use.openers.contains(thread) ||
                   std::ranges::any_of(use.parents | std::views::values, has_handed_on));
         });
}

void DeclaredOutputs::note_open(const Place& place, int flags, pid_t thread) {
  if ((flags & O_APPEND) == 0) last_plain_open_ = std::chrono::steady_clock::now();
  if (!place.parent || !may_cover(place.name)) return;
  note_use(place).openers.insert(thread);
  if ((flags & (O_APPEND | O_TRUNC)) == O_APPEND && !is_rewritten(place)) logs_.insert(place.key());
  // Nothing is reserved, so only the commit's condition keeps such a file exclusive.
  if ((flags & (O_APPEND | O_EXCL)) == O_EXCL) note_rewrite(place);
}

void DeclaredOutputs::note_rewrite(const Place& place) {
  note_use(place);
  logs_.erase(place.key());
  rewritten_.insert(place.key());
}

Result<void> DeclaredOutputs::recognise(const Place& place) {
  const auto namesakes = paths_by_name_.find(place.name);
  if (!place.parent || namesakes == paths_by_name_.end()) return {};
  std::vector<std::string> found;
  if (std::string own = place.path(); paths_.contains(own)) {
    found.push_back(std::move(own));
  } else {
    for (const std::string& path : namesakes->second) {
      if (WICK_TRY(is_in(path, place.parent->entry.capability))) found.push_back(path);
    }
  }
  recognised_.erase(place.key());
  if (!found.empty()) recognised_.emplace(place.key(), std::move(found));
  return {};
}

// Each path is followed once, however many outputs have its last name.
Result<void> DeclaredOutputs::recognise_all(std::vector<Place> places) {
  std::ranges::copy(hidden_ | std::views::values, std::back_inserter(places));
  std::set<std::string> names;
  for (const Place& place : places) {
    if (may_cover(place.name)) names.insert(place.name);
  }
  std::map<PlaceKey, std::vector<std::string>> found;
  std::map<uint64_t, Entry> folders;
  for (const std::string& name : names) {
    for (const auto paths = paths_by_name_.at(name); const std::string& path : paths) {
      if (const auto folder = WICK_TRY(folder_at(path.substr(0, path.size() - name.size())))) {
        found[{folder->object, name}].push_back(path);
        folders[folder->object].capability = *folder;
      }
    }
  }
  for (const Place& place : places) {
    recognised_.erase(place.key());
    // The folder may have been revoked meanwhile, and the outputs get only one try.
    Entry& own = place.parent->entry;
    const auto present = folders.find(own.capability.object);
    if (present != folders.end() && is_same_folder(own, present->second))
      own.capability = present->second.capability;
  }
  recognised_.merge(found);
  return {};
}

Result<void> DeclaredOutputs::check_not_moved(const Place& place) {
  const std::string own = place.path();
  if (!paths_.contains(own) || WICK_TRY(is_in(own, place.parent->entry.capability))) return {};
  return fail(Code::version_conflict,
              "the folder of its output " + quoted_name(own) + " was moved elsewhere");
}

// Whether the path's last name is in the directory.
Result<bool> DeclaredOutputs::is_in(std::string_view path, const Capability& directory) {
  const std::optional<Capability> folder =
      WICK_TRY(folder_at(std::string(path.substr(0, path.rfind('/') + 1))));
  return folder && folder->same_object(directory);
}

Result<std::optional<Capability>> DeclaredOutputs::folder_at(const std::string& path) {
  const Result<FollowedPath> found =
      follow_path(path, mounts_, {}, std::bind_front(&DeclaredOutputs::look_up, this));
  if (!found && is_outage(found.error())) return fail(found.error());
  if (!found || !found->entry || found->entry->kind != EntryKind::directory) return std::nullopt;
  return found->entry->capability;
}

Result<std::optional<PlaceKey>> DeclaredOutputs::key_at(const std::string& path) {
  const size_t name = path.rfind('/') + 1;
  const std::optional<Capability> folder = WICK_TRY(folder_at(path.substr(0, name)));
  if (!folder) return std::nullopt;
  return PlaceKey(folder->object, path.substr(name));
}

Result<std::set<std::string>> DeclaredOutputs::spellings_of(const std::string& path) {
  Result<FollowedPath> found =
      follow_path(path, mounts_, {}, std::bind_front(&DeclaredOutputs::look_up, this));
  if (!found && is_outage(found.error())) return fail(found.error());
  return found ? std::move(found->spellings) : std::set<std::string>();
}

// As the job sees it, with its changes that are not yet committed.
Result<Entry> DeclaredOutputs::look_up(const std::string& path) {
  client_.session.loop().yield();  // A cached answer does not block, and there may be a thousand paths.
  const Target target = WICK_TRY(Target::parse(client_.login.root, path));
  Entry reached = {.capability = target.start, .kind = EntryKind::directory};
  for (const std::string& name : target.names) {
    if (reached.kind != EntryKind::directory) return fail(Code::not_directory);
    std::optional<Entry> found = WICK_TRY(committer_.lookup(client_, reached.capability, name)).value;
    if (!found) return fail(Code::not_found);
    reached = *std::move(found);
  }
  return reached;
}

std::vector<std::string> DeclaredOutputs::paths_to(const Place& place) const {
  const auto found = recognised_.find(place.key());
  std::vector<std::string> paths = found == recognised_.end() ? std::vector<std::string>() : found->second;
  paths.push_back(path_of(place));
  return paths;
}

// A hidden directory's inode has no parent any more, so the way up goes through the place that it had.
std::string DeclaredOutputs::path_of(Place place) const {
  std::string path = place.path();
  for (size_t steps = 0; steps < removed_.size(); ++steps) {
    const Inode* top = place.parent.get();
    while (top->parent) top = top->parent.get();
    const auto above = removed_.find(top->entry.capability.object);
    if (top->id == kRootId || above == removed_.end()) break;
    place = above->second;
    path.insert(0, place.path());
  }
  return path;
}

Result<void> DeclaredOutputs::hide(const Place& place, std::optional<uint64_t> directory) {
  if (directory) {
    removed_.insert_or_assign(*directory, place);
  } else {
    const auto found = WICK_TRY(committer_.lookup(client_, place.parent->entry.capability, place.name));
    when_hidden_[place.key()] = found.value.value_or(Entry());
  }
  hidden_.emplace(place.key(), place);
  return {};
}

bool DeclaredOutputs::hides(const Inode& directory, const std::string& name) const {
  return !hidden_.empty() && hidden_.contains({directory.entry.capability.object, name});
}

bool DeclaredOutputs::hides_file(const Place& place) const {
  const auto is_there = [&](const Place& directory) { return directory.key() == place.key(); };
  return hides(*place.parent, place.name) && std::ranges::none_of(removed_ | std::views::values, is_there);
}

bool DeclaredOutputs::hides_any_in(const Inode& directory) const {
  const auto first = hidden_.lower_bound({directory.entry.capability.object, {}});
  return first != hidden_.end() && first->first.first == directory.entry.capability.object;
}

void DeclaredOutputs::show(const Place& place) {
  hidden_.erase(place.key());
  when_hidden_.erase(place.key());
}

std::vector<std::string> DeclaredOutputs::hidden_paths() const {
  std::vector<std::string> found;
  for (const Place& place : hidden_ | std::views::values) {
    for (const std::string& top : paths_to(place)) {
      for (auto path = paths_.lower_bound(top); path != paths_.end() && path->starts_with(top); ++path) {
        if (is_within(*path, top)) found.push_back(*path);
      }
    }
  }
  return found;
}

std::vector<Place> DeclaredOutputs::hidden_journals() const {
  std::vector<Place> found;
  for (const Place& place : hidden_ | std::views::values) {
    if (covers(place) && is_journal(place.name)) found.push_back(place);
  }
  return found;
}

Result<void> DeclaredOutputs::remove(const Place& hidden) {
  const auto found = when_hidden_.find(hidden.key());
  if (found == when_hidden_.end()) {
    WICK_TRY(committer_.change(hidden.target(), Removal::any));
    return {};
  }
  const Entry old = found->second;
  for (const Instant deadline = client_.deadline();;) {
    const std::optional<Entry> current = WICK_TRY(committer_.current(hidden.target()));
    if (!current || !has_same_bytes(*current, old)) return {};
    const Result<Entry> removed =
        committer_.change(hidden.target(), Removal::any, {.if_version = current->version});
    if (removed) return {};
    if (removed.error().code != Code::version_conflict || client_.session.loop().now() > deadline)
      return fail(removed.error());
  }
}

Result<void> DeclaredOutputs::remove_hidden(std::string_view path) {
  // In this order a directory comes after what is in it.
  std::map<std::string, Place, std::greater<>> wanted;
  for (const Place& place : hidden_ | std::views::values) {
    if (std::string own = path_of(place); is_within(own, path)) wanted.emplace(std::move(own), place);
  }
  for (const Place& place : wanted | std::views::values) {
    const Result<void> removed = remove(place);
    if (!removed && removed.error().code != Code::not_found) return fail(removed.error());
    show(place);
  }
  return {};
}

}  // namespace wick::mount
