#include "mount/drafts/outdated_reads.h"

#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostNames = 4096;
constexpr size_t kMostReaders = 256;

}  // namespace

void OutdatedReads::note_coming(const Capability& directory, const Entry& entry) {
  Name& name = names_[{directory.object, entry.name}];
  name.outdated = entry.capability.object;
  name.used = tree_.loop.now();
  if (names_.size() > kMostNames)
    names_.erase(std::ranges::min_element(names_, {}, [](const auto& each) { return each.second.used; }));
}

void OutdatedReads::note_read(const Inode& file, pid_t thread) {
  Name* name = find({file.parent, file.entry.name});
  if (name == nullptr) return;
  const pid_t group = tree_.processes.group_of(thread);
  name->read.erase(group);
  if (file.entry.capability.object != name->outdated) return;
  if (name->read.size() >= kMostReaders) name->read.erase(name->read.begin());
  name->read[group] = {name->outdated, tree_.processes.script_of(thread)};
}

Result<std::optional<uint64_t>> OutdatedReads::check_overwrite(const Place& place, pid_t thread) {
  const Name* name = find(place);
  // A task's own outputs are checked before they are published.
  if (name == nullptr || tree_.outputs.covers(place)) return std::nullopt;
  const auto reader = name->read.find(tree_.processes.group_of(thread));
  if (reader == name->read.end()) return std::nullopt;
  const auto [read, script] = reader->second;
  if (script != 0 && tree_.processes.has_ended(script)) return std::nullopt;
  const std::optional<Entry> current = WICK_TRY(tree_.committer.current(place.target()));
  if (!current) return std::nullopt;
  if (current->capability.object == read) return current->version;
  forget(place, thread);
  return fail(Code::io, quoted_name(place.name) +
                            " was read here after a task had written it, but before that task's end");
}

void OutdatedReads::forget(const Place& place, pid_t thread) {
  if (Name* name = find(place)) name->read.erase(tree_.processes.group_of(thread));
}

OutdatedReads::Name* OutdatedReads::find(const Place& place) {
  const auto found = names_.empty() || !place.parent ? names_.end() : names_.find(place.key());
  return found == names_.end() ? nullptr : &found->second;
}

}  // namespace wick::mount
