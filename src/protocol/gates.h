// Every change that a server of an earlier release could not follow, with the protocol version that brought
// it. A gate opens once every server has that version, and never closes. See docs/internals/versions.md.
#pragma once

#include <cstdint>
#include <utility>

#include "wick/version.h"

namespace wick {

// Every new command has at least the oldest version that the build speaks. The gates up to that one remain
// only for what earlier releases have stored and logged.
enum class Gate : ProtocolVersion {
  // No command holds anything unknown. Earlier leaders logged whatever a client had added to its request.
  checked_commands = 4,
  // Each entry's writes go into a digest, which members compare.
  state_digests = 4,
  // A group keeps a copy of each symlink or link that is moved to another.
  handovers = 5,
  // A transaction holds up to `kMostNamedTogether` names of one directory.
  outputs_with_journals = 5,
  // One command gives different versions to entries of the same name in different directories.
  versions_by_name = 5,
  // A sweep tells the link sets of the entries that it erases.
  link_mending = 5,
  // A pending version is kept after its directory's revocation.
  versions_outlast_revocations = 5,
  // A fleet does not admit a name or an address again that has been expelled from it.
  fleet_bans = 5,
  // An object's first generation depends on the numbers that its group has skipped.
  first_generations = 5,
  // A group records the times at which it was not served.
  breaks = 5,
  // A server's log and store say whose they are, and its folder whether it is a copy.
  signed_data = 5,
  // Any save clears the outdated marks that have a trail.
  outputs_as_moves = 6,
  // The file of a job's log gets a first generation too.
  generations_of_logs = 6,
  // Directory format 5: entries and history say who made each change, and a removed user's name is kept.
  authors = 6,
  // A job stores only how its environment differs from an earlier one's.
  shared_environments = 7,
  // A move of a directory takes no lock, since every mover announces itself.
  announced_moves = 7,
  // A group tells a server which of its copies it has dropped, and looks single blobs up for it.
  dropped_copies = 7,
  // After a recovery, a group checks all its counts of references in one search, and then trusts the rest.
  recounts = 7,
  // One inspection looks for the home entries of many directories.
  many_homes = 7,
  // Directories can be shows, and names can be reserved.
  shows = 7,
  // The name groups keep totals for each directory, and limits for some.
  totals = 7,
  // Directory format 6: entries and history say whether each change was a move, an amendment or a log's
  // growth.
  kinds_of_change = 7,
  // A cut shows a file that a task is moving onto an output under its old name.
  moves_in_cuts = 7,
  // The name groups list all that they have, for backups.
  inventories = 7,
  // The revocation or destruction of a file, and the removal of a snapshot, carry their caller's fences.
  fenced_removals = 7,
  // The end of a directory's shares or of a login is queued by the command that causes it, and the servers
  // finish it. Grants get their numbers in blocks.
  queued_endings = 7,
  // A claim stores the grant through which it was taken.
  claims_with_grants = 7,
};

constexpr bool is_open(Gate gate, uint32_t version) { return version >= std::to_underlying(gate); }

}  // namespace wick
