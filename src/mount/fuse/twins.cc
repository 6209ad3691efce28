#include "mount/fuse/twins.h"

namespace wick::mount {
namespace {

constexpr size_t kMostSeen = 16384;
// The other name may be in a group that is down, which this lookup does not need.
constexpr Duration kPatience = 2s;

bool has_own_number(const Entry& entry) {
  return entry.kind == EntryKind::file && entry.serial != 0 && entry.links <= 1 && !entry.sealed;
}

}  // namespace

Twins::Seen& Twins::place_of(const Inode& directory, const Entry& entry) {
  const auto [seen, added] = seen_.try_emplace(entry.serial, directory.entry.capability, entry.name);
  if (added) oldest_first_.push_back(entry.serial);
  if (oldest_first_.size() > kMostSeen) {
    seen_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return seen->second;
}

bool Twins::is_in_doubt(IndexFeeder& index, const Inode& directory, const Entry& entry) {
  if (!has_own_number(entry)) return false;
  Seen& seen = place_of(directory, entry);
  // The index tells a job of a file without the mount, so that file must be the one to keep the number.
  if (const auto indexed = index.name_of_file(Inodes::serial_of(directory, entry)))
    seen = {indexed->directory, std::string(indexed->name)};
  return !seen.is(directory, entry);
}

bool Twins::has_twin(const Client& client, Committer& committer, const Inode& directory, const Entry& entry) {
  Client reader = client;
  reader.timeout = std::min(reader.timeout, kPatience);
  const auto version_at = [&](const Seen& place) -> uint64_t {
    const auto found = committer.lookup(reader, place.directory, place.name);
    return found && found->value && has_own_number(*found->value) && found->value->serial == entry.serial
               ? found->value->version
               : 0;
  };
  const Seen other = place_of(directory, entry);
  if (other.is(directory, entry)) return false;
  const Seen here = {directory.entry.capability, entry.name};
  // A file that has moved back there meanwhile is no longer here at that version.
  if (version_at(other) != 0 && version_at(here) == entry.version) return true;
  if (const auto seen = seen_.find(entry.serial); seen != seen_.end()) seen->second = here;
  return false;
}

}  // namespace wick::mount
