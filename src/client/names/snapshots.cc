#include "wick/snapshots.h"

#include "client/names/endings.h"
#include "client/names/fence_check.h"
#include "client/names/name_calls.h"
#include "client/names/past_versions.h"
#include "client/names/remaking.h"
#include "client/names/shelves.h"
#include "client/names/snapshot_calls.h"
#include "client/names/snapshot_hold.h"
#include "protocol/frozen.h"
#include "protocol/outage.h"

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

// The present one, for a snapshot of 0.5.0. That release did not always know the top's mode.
Result<uint32_t> mode_in_snapshot(const Client& client, const Entry& top, std::string_view name) {
  const proto::SnapshotList list =
      WICK_TRY(ask_about_snapshots(client, top.capability, &DirectorySnapshotsStub::list, proto::Nothing()));
  for (const proto::SnapshotInfo& each : list.snapshots()) {
    if (each.entry().name() != name || each.entry().mode() == top.mode) continue;
    const HistoryBounds bounds = WICK_TRY(each_ending(client, top.capability, INT64_MAX, [](auto&&...) {}));
    if (each.entry().changed() >= bounds.kinds_since) return each.entry().mode();
  }
  return top.mode;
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

Result<Snapshot> take_snapshot(const Client& client, const Target& tree, std::string_view name,
                               bool is_undo) {
  WICK_TRY(check_name(name));
  const Entry top = WICK_TRY(top_to_change(client, tree));
  proto::SnapshotRequest request;
  *request.mutable_origin() = name_calls::origin_of(client);
  request.set_name(std::string(name));
  request.set_mode(top.mode);
  request.set_is_undo(is_undo);
  return snapshot_from(
      WICK_TRY(ask_about_snapshots(client, top.capability, &DirectorySnapshotsStub::create, request)));
}

Result<Entry> past_removal(const Client& client, const Capability& directory, Entry entry) {
  if (entry.kind != EntryKind::directory || entry.home || !is_frozen(directory.object)) return entry;
  const auto live = name_calls::describe(client, entry.capability);
  if (live || live.error().code != Code::not_found) return entry;
  proto::SnapshotRequest request;
  request.set_name(entry.name);
  const auto twin =
      DirectorySnapshotsStub(client.session.kernel()).find_twin(directory, request, {client.deadline()});
  if (!twin && is_outage(twin.error())) return fail(twin.error());
  if (twin) entry.capability = WICK_TRY(Capability::from_wire(twin->capability()));
  return entry;
}

Result<Snapshot> Snapshots::create(const Target& tree, std::string_view name) {
  return take_snapshot(client_, tree, name, false);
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
  const Entry home = WICK_TRY(top_to_change(client_, tree));
  const Capability& top = home.capability;
  SnapshotHold hold = WICK_TRY(SnapshotHold::take(client_, top, name));
  const Capability past_top = WICK_TRY(unsealed_top(client_, top, name));
  const PastTree past = [&](const Capability& directory) -> Result<PastDirectory> {
    return PastDirectory{.entries = WICK_TRY(list_all(client_, directory)),
                         .modified = WICK_TRY(Names(client_).directory_time(directory))};
  };
  TreeProgress progress(report);
  const uint32_t mode = WICK_TRY(mode_in_snapshot(client_, home, name));
  return with_way_back(client_, {top}, progress, [&]() -> Result<uint64_t> {
    uint64_t changed = WICK_TRY(remake_top(client_, tree, home, mode, progress));
    changed += WICK_TRY(remake_tree(client_, past, past_top, top, progress, {.path = tree}));
    // After an error it must still be there, for the rollback to be run again.
    hold.let_go();
    return changed;
  });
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
