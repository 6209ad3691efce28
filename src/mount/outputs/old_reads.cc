#include "mount/outputs/old_reads.h"

#include <fmt/format.h>
#include <syslog.h>

#include "mount/fuse/detached.h"
#include "mount/tree.h"
#include "platform/name_hash.h"

namespace wick::mount {
namespace {

constexpr Duration kMemory = 10min;
constexpr size_t kMostNewer = 1 << 18;

uint64_t digest_of(const Place& place) { return hash_of_name(directory_of(place).object, place.name); }

}  // namespace

OldReads::Read* OldReads::find(const Place& place) {
  if (!place.parent) return nullptr;
  const uint64_t digest = digest_of(place);
  for (Reads* reads : {&newer_, &older_}) {
    if (const auto read = reads->find(digest); read != reads->end())
      return tree_.loop.now() < read->second.when + kMemory ? &read->second : nullptr;
  }
  return nullptr;
}

// An open for writing too may be about to empty the file.
bool OldReads::note_open(const Inode& file, bool writes) {
  const Read* read = writes && file.entry.is_output ? find({file.parent, file.entry.name}) : nullptr;
  if (read != nullptr && read->object != file.entry.capability.object) return false;
  note_read(file);
  return true;
}

void OldReads::note_read(const Inode& file) {
  if (!file.parent || file.entry.version == 0) return;
  const Place place = {file.parent, file.entry.name};
  // A reader that has had it open for long says nothing against one that has read a later version.
  if (const Read* read = find(place); read != nullptr && read->version > file.entry.version) return;
  const Instant now = tree_.loop.now();
  if (newer_.size() >= kMostNewer || now >= newer_since_ + kMemory) {
    older_ = std::exchange(newer_, {});
    newer_since_ = now;
  }
  newer_[digest_of(place)] = {file.entry.capability.object, file.entry.version, now};
}

void OldReads::forget(const Place& place) {
  for (Reads* reads : {&newer_, &older_}) reads->erase(digest_of(place));
}

Result<void> OldReads::check_replacing(const Place& place) {
  if (const Read* read = find(place); read != nullptr && read->is_replaced) forget(place);
  WICK_TRY(check(place));
  if (Read* read = find(place)) read->is_replaced = true;
  return {};
}

Result<void> OldReads::check(const Place& place) {
  // A task's own outputs are checked before they are published.
  if (find(place) == nullptr || tree_.outputs.covers(place)) return {};
  const std::optional<Entry> saved =
      WICK_TRY(tree_.committer.lookup(tree_.client, directory_of(place), place.name)).value;
  const Read* read = find(place);
  if (read == nullptr || !saved || !saved->is_output || saved->capability.object == read->object) return {};
  forget(place);
  const std::string why = fmt::format(
      "a task has replaced {} since it was read here; read it again, or repeat the change to undo that "
      "task's output",
      quoted_name(place.path()));
  if (!tree_.processes.for_job())
    run_detached(tree_.loop, Instant(), [why] { syslog(LOG_WARNING, "%s", why.c_str()); });
  return fail(Code::io, why);
}

}  // namespace wick::mount
