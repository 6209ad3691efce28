// Calls to the `DirectorySnapshots` service.
#pragma once

#include "protocol/snapshot.wick.h"
#include "wick/snapshots.h"

namespace wick {

inline bool is_from_earlier_release(const Error& error) {
  return error.code == Code::invalid && error.message.ends_with("has no such operation");
}

template <typename Reply, typename Request>
Result<Reply> ask_about_snapshots(const Client& client, const Capability& directory,
                                  Result<Reply> (proto::DirectorySnapshotsStub::*operation)(const Capability&,
                                                                                            const Request&,
                                                                                            const Via&) const,
                                  const Request& request) {
  auto reply = (proto::DirectorySnapshotsStub(client.session.kernel()).*operation)(directory, request,
                                                                                   {client.deadline()});
  if (reply || !is_from_earlier_release(reply.error())) return reply;
  return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
}

// As `Snapshots::create`. A rollback's way back may pass the limits on snapshots.
Result<Snapshot> take_snapshot(const Client& client, const Target& tree, std::string_view name, bool is_undo);
// The top of one of the directory's snapshots, as in `StillTree::hold`.
Result<Capability> unsealed_top(const Client& client, const Capability& directory, std::string_view name);
// The entry, unless it is a link in a snapshot to a directory that has been removed since. Then it leads to
// that directory in the same snapshot, if that has it.
Result<Entry> past_removal(const Client& client, const Capability& directory, Entry entry);

}  // namespace wick
