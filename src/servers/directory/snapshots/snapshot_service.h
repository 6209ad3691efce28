// The `DirectorySnapshots` service of one name group, and its schedules.
#pragma once

#include "protocol/snapshot.wick.h"
#include "servers/directory/coordinator.h"
#include "servers/directory/placement.h"

namespace wick::directory {

class SnapshotService : public proto::DirectorySnapshotsService {
 public:
  SnapshotService(NameGroup& names, Coordinator& coordinator, Placement& placement)
      : DirectorySnapshotsService(names.keys().mint()),
        names_(names),
        coordinator_(coordinator),
        placement_(placement) {}

  // The leader's duty. It sleeps while the group has no schedules.
  void follow_schedules();

 private:
  Result<void> verify(Call& call) override;

  Result<proto::SnapshotInfo> create(Call& call, const proto::SnapshotRequest& request) override;
  Result<proto::Nothing> remove(Call& call, const proto::SnapshotRequest& request) override;
  Result<proto::SnapshotList> list(Call& call, const proto::Nothing& request) override;
  Result<proto::NameEntry> open_shelf(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> schedule(Call& call, const proto::ScheduleRequest& request) override;
  Result<proto::Granted> unseal(Call& call, const proto::SnapshotRequest& request) override;
  Result<proto::Granted> find_twin(Call& call, const proto::SnapshotRequest& request) override;
  Result<proto::Nothing> hold(Call& call, const proto::SnapshotHoldRequest& request) override;
  Result<proto::Changed> put_back(Call& call, const proto::PutBackRequest& request) override;
  Result<proto::RemovedSeal> list_removed_seal(Call& call, const proto::RemovedSealRequest& request) override;
  Result<proto::Endings> list_endings(Call& call, const proto::EndingsRequest& request) override;
  Result<proto::Granted> borrow(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> renew(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> give_back(Call& call, const proto::Nothing& request) override;

  bool has_holds() const;
  // `naming` lacks only the cut.
  Result<std::string> take_named(stored::CutCommand naming, const Call* answers);
  Result<void> remove_named(stored::CutCommand removal, const Call* answers);
  Result<proto::SnapshotList> read_shelf(uint64_t directory, GrantId grant);
  Result<stored::Cut> borrowed_cut(const Call& call);
  Result<void> follow(uint64_t directory, const stored::SnapshotSchedule& schedule);

  NameGroup& names_;
  Coordinator& coordinator_;
  Placement& placement_;
};

}  // namespace wick::directory
