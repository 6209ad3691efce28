#include "wick/snapshots.h"

#include "client/names/fence_check.h"
#include "client/names/name_calls.h"
#include "client/names/past_versions.h"
#include "client/names/shelves.h"
#include "protocol/snapshot.wick.h"

namespace wick {
namespace {

using proto::DirectorySnapshotsStub;

bool is_from_earlier_release(const Error& error) {
  return error.code == Code::invalid && error.message.ends_with("has no such operation");
}

template <typename Reply, typename Request>
Result<Reply> ask(const Client& client, const Capability& directory,
                  Result<Reply> (DirectorySnapshotsStub::*operation)(const Capability&, const Request&,
                                                                     const Via&) const,
                  const Request& request) {
  auto reply =
      (DirectorySnapshotsStub(client.session.kernel()).*operation)(directory, request, {client.deadline()});
  if (reply || !is_from_earlier_release(reply.error())) return reply;
  return fail(Code::unavailable, "snapshots need release 0.5.0 on every server: finish the upgrade");
}

Result<Entry> top_of(const Client& client, const Target& tree) {
  Entry top = WICK_TRY(Names(client).lookup(tree));
  if (top.kind != EntryKind::directory) return fail(Code::not_directory, "only a directory has snapshots");
  return top;
}

Result<Entry> top_to_change(const Client& client, const Target& tree) {
  Entry top = WICK_TRY(top_of(client, tree));
  if (top.sealed) return fail(Code::denied, "the directory is sealed, so it never changes");
  WICK_TRY(check_fences(client, top.capability));
  return top;
}

Result<Snapshot> snapshot_from(proto::SnapshotInfo&& info) {
  Entry entry = WICK_TRY(name_calls::entry_from(std::move(*info.mutable_entry())));
  return Snapshot{std::move(entry.name), entry.capability, entry.changed, author_from(info.by()),
                  info.scheduled()};
}

}  // namespace

Result<std::optional<Entry>> open_shelf(const Client& client, const Capability& directory) {
  if (is_frozen(directory.object)) return std::nullopt;
  auto shelf = DirectorySnapshotsStub(client.session.kernel()).open_shelf(directory, {}, {client.deadline()});
  if (!shelf && (shelf.error().code == Code::not_found || is_from_earlier_release(shelf.error())))
    return std::nullopt;
  return WICK_TRY(name_calls::entry_from(WICK_TRY(std::move(shelf))));
}

Result<Snapshot> Snapshots::create(const Target& tree, std::string_view name) {
  WICK_TRY(check_name(name));
  const Entry top = WICK_TRY(top_to_change(client_, tree));
  proto::SnapshotRequest request;
  *request.mutable_origin() = name_calls::origin_of(client_);
  request.set_name(std::string(name));
  request.set_mode(top.mode);
  return snapshot_from(WICK_TRY(ask(client_, top.capability, &DirectorySnapshotsStub::create, request)));
}

Result<SnapshotList> Snapshots::list(const Target& tree) {
  const Capability top = WICK_TRY(top_of(client_, tree)).capability;
  proto::SnapshotList reply = WICK_TRY(ask(client_, top, &DirectorySnapshotsStub::list, proto::Nothing()));
  SnapshotList list;
  for (proto::SnapshotInfo& each : *reply.mutable_snapshots())
    list.snapshots.push_back(WICK_TRY(snapshot_from(std::move(each))));
  if (reply.has_schedule()) list.schedule = {Duration(reply.schedule().every()), reply.schedule().keep()};
  return list;
}

Result<void> Snapshots::remove(const Target& tree, std::string_view name) {
  WICK_TRY(check_name(name));
  const Capability top = WICK_TRY(top_of(client_, tree)).capability;
  WICK_TRY(check_fences(client_, top));
  proto::SnapshotRequest request;
  request.set_name(std::string(name));
  WICK_TRY(ask(client_, top, &DirectorySnapshotsStub::remove, request));
  return {};
}

Result<void> Snapshots::schedule(const Target& tree, const std::optional<SnapshotSchedule>& schedule) {
  if (schedule && schedule->every <= 0s)
    return fail(Code::invalid, "the time between snapshots must be above 0");
  const Entry top = WICK_TRY(top_to_change(client_, tree));
  proto::ScheduleRequest request;
  *request.mutable_origin() = name_calls::origin_of(client_);
  request.set_every(schedule ? schedule->every.count() : 0);
  request.set_keep(schedule ? schedule->keep : 0);
  request.set_mode(top.mode);
  WICK_TRY(ask(client_, top.capability, &DirectorySnapshotsStub::schedule, request));
  return {};
}

}  // namespace wick
