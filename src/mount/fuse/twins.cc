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

bool Twins::is_in_doubt(const Inode& directory, const Entry& entry) {
  if (!has_own_number(entry)) return false;
  const auto [seen, added] = seen_.try_emplace(entry.serial, directory.entry.capability, entry.name);
  if (!added)
    return seen->second.name != entry.name || !seen->second.directory.same_object(directory.entry.capability);
  oldest_first_.push_back(entry.serial);
  if (oldest_first_.size() > kMostSeen) {
    seen_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
  return false;
}

bool Twins::has_twin(const Client& client, Committer& committer, const Inode& directory, const Entry& entry) {
  if (!is_in_doubt(directory, entry)) return false;
  Client reader = client;
  reader.timeout = std::min(reader.timeout, kPatience);
  const auto version_at = [&](const Seen& place) -> uint64_t {
    const auto found = committer.lookup(reader, place.directory, place.name);
    return found && found->value && has_own_number(*found->value) && found->value->serial == entry.serial
               ? found->value->version
               : 0;
  };
  const Seen other = seen_.at(entry.serial);
  const Seen here = {directory.entry.capability, entry.name};
  // A file that has moved back there meanwhile is no longer here at that version.
  if (version_at(other) != 0 && version_at(here) == entry.version) return true;
  if (const auto seen = seen_.find(entry.serial); seen != seen_.end()) seen->second = here;
  return false;
}

}  // namespace wick::mount
