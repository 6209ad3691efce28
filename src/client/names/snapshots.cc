#include "wick/snapshots.h"

#include "client/names/fence_check.h"
#include "client/names/name_calls.h"
#include "client/names/past_versions.h"
#include "client/names/remaking.h"
#include "client/names/shelves.h"
#include "client/names/snapshot_calls.h"

namespace wick {
namespace {

using proto::DirectorySnapshotsStub;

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

Result<Capability> unsealed_top(const Client& client, const Capability& directory, std::string_view name) {
  proto::SnapshotRequest request;
  *request.mutable_origin() = name_calls::origin_of(client);
  request.set_name(std::string(name));
  return Capability::from_wire(
      WICK_TRY(ask_about_snapshots(client, directory, &DirectorySnapshotsStub::unseal, request))
          .capability());
}

Result<Snapshot> Snapshots::create(const Target& tree, std::string_view name) {
  WICK_TRY(check_name(name));
  const Entry top = WICK_TRY(top_to_change(client_, tree));
  proto::SnapshotRequest request;
  *request.mutable_origin() = name_calls::origin_of(client_);
  request.set_name(std::string(name));
  request.set_mode(top.mode);
  return snapshot_from(
      WICK_TRY(ask_about_snapshots(client_, top.capability, &DirectorySnapshotsStub::create, request)));
}

Result<SnapshotList> Snapshots::list(const Target& tree) {
  const Capability top = WICK_TRY(top_of(client_, tree)).capability;
  proto::SnapshotList reply =
      WICK_TRY(ask_about_snapshots(client_, top, &DirectorySnapshotsStub::list, proto::Nothing()));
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
  *request.mutable_origin() = name_calls::origin_of(client_);
  request.set_name(std::string(name));
  WICK_TRY(ask_about_snapshots(client_, top, &DirectorySnapshotsStub::remove, request));
  return {};
}

Result<RolledBack> Snapshots::roll_back(const Target& tree, std::string_view name,
                                        const std::function<void(std::string_view)>& report) {
  const Capability top = WICK_TRY(top_to_change(client_, tree)).capability;
  const Capability past_top = WICK_TRY(unsealed_top(client_, top, name));
  const PastTree past = [&](const Capability& directory) -> Result<PastDirectory> {
    Names names(client_);
    PastDirectory listed{.modified = WICK_TRY(names.directory_time(directory))};
    WICK_TRY(names.list({directory}, [&](const Entry& entry) -> Result<void> {
      listed.entries.push_back(entry);
      return {};
    }));
    return listed;
  };
  TreeProgress progress(report);
  return with_way_back(client_, {top}, progress,
                       [&] { return remake_tree(client_, past, past_top, top, progress); });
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
  WICK_TRY(ask_about_snapshots(client_, top.capability, &DirectorySnapshotsStub::schedule, request));
  return {};
}

}  // namespace wick
