#include "mount/outputs/first_looks.h"

#include <fmt/format.h>

#include <ranges>

#include "mount/files/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kCallsAtOnce = 16;

// A task's own `mkdir` takes effect at once, so a directory must not count as another's change.
Entry without_directory(const Entry& entry) { return entry.kind == EntryKind::directory ? Entry() : entry; }

std::unexpected<Error> changed_by_another(const Place& output) {
  return fail(
      Code::version_conflict,
      fmt::format("its output {} was changed elsewhere after this task had looked at it; run the task "
                  "again, or leave a file that others write undeclared, and lock it",
                  quoted_name(output.path())));
}

}  // namespace

void FirstLooks::looked_up(const Place& place, const Inode* found) {
  Look& look = looks_.try_emplace(place.key(), place).first->second;
  if (look.saved ||
      (found != nullptr ? found->unpublished() : tree_.outputs.hides(*place.parent, place.name)))
    return;
  look.saved = found != nullptr ? without_directory(found->entry) : Entry();
}

void FirstLooks::forget(const Place& place) {
  const auto look = looks_.find(place.key());
  if (look == looks_.end()) return;
  look->second.saved.reset();
  has_forgotten_ = true;
}

Result<void> FirstLooks::before_change(const Place& output) {
  Look& look = looks_.try_emplace(output.key(), output).first->second;
  if (look.saved) return {};
  tree_.drafts.wait_for_releases();
  look.saved = WICK_TRY(saved_at(output));
  return {};
}

FirstLooks::Look* FirstLooks::look_at_log(const Inode& file) {
  if (!tree_.outputs.has_logs() || !file.parent) return nullptr;
  const Place place = {file.parent, file.entry.name};
  const auto look = looks_.find(place.key());
  return look != looks_.end() && look->second.saved && tree_.outputs.is_log(place) ? &look->second : nullptr;
}

void FirstLooks::note_append(const Inode& file) {
  if (Look* look = look_at_log(file))
    look->is_shared |= file.entry.capability.object != look->saved->capability.object;
}

void FirstLooks::note_save(const Inode& file) {
  if (Look* look = look_at_log(file); look != nullptr && !look->is_shared && !file.writing->is_merged())
    look->saved = file.entry;
}

Result<bool> FirstLooks::has_looked_at(const std::string& path) {
  const std::optional<PlaceKey> key = WICK_TRY(tree_.outputs.key_at(path));
  return key && looks_.contains(*key);
}

std::optional<Entry> FirstLooks::first_seen(const Place& output) const {
  const auto look = looks_.find(output.key());
  return look == looks_.end() ? std::nullopt : look->second.saved;
}

std::vector<Place> FirstLooks::places() const {
  std::vector<Place> found;
  for (const Look& look : looks_ | std::views::values) {
    if (look.place.parent->parent || look.place.parent->id == kRootId) found.push_back(look.place);
  }
  return found;
}

Result<Entry> FirstLooks::saved_at(const Place& place) {
  const auto found = WICK_TRY(tree_.committer.lookup(tree_.client, directory_of(place), place.name));
  return without_directory(found.value.value_or(Entry()));
}

Result<void> FirstLooks::bind(std::span<const InodeRef> held) {
  // What the task has saved there itself must have got its version.
  if (has_forgotten_) tree_.drafts.wait_for_releases();
  std::map<PlaceKey, InodeRef> drafts;
  for (const InodeRef& draft : held) {
    const Place place = {draft->parent, draft->entry.name};
    if (!has_new_bytes(*draft) || !tree_.outputs.covers(place)) continue;
    drafts.emplace(place.key(), draft);
    looks_.try_emplace(place.key(), place).first->second.place = place;
  }
  std::vector<Place> outputs = places();
  std::erase_if(outputs, [&](const Place& place) { return !tree_.outputs.covers(place); });
  return parallel_for(tree_.loop, outputs.size(), kCallsAtOnce, [&](size_t index) -> Result<void> {
    tree_.loop.yield();  // A cached answer does not block.
    const Look& look = looks_.at(outputs[index].key());
    const Entry now = WICK_TRY(outlast_outage(tree_.loop, [&] { return saved_at(look.place); }));
    if (look.saved && !has_same_bytes(*look.saved, now)) return changed_by_another(look.place);
    const auto draft = drafts.find(look.place.key());
    if (draft == drafts.end()) return {};
    // As after a rename, no edit that another machine has begun can go into the new file.
    Writing& writing = *draft->second->writing;
    if (!writing.hides_entry && draft->second->entry.version != 0)
      writing.own_serial = Inodes::new_serial(tree_.loop);
    writing.hides_entry = writing.is_output = true;
    writing.replaces_only = now.version;
    return {};
  });
}

}  // namespace wick::mount
