// Founding a cluster's groups. It is the only way in which a member becomes trusted without recovering from
// the others.
#include <vector>

#include "replica/host/group_state.h"
#include "replica/host/placement.h"
#include "replica/host/replicas.h"
#include "replica/storage/write_ahead_log.h"

namespace wick {

Result<void> Replicas::found(Loop& loop, Disk& disk, ServerId self,
                             const std::vector<proto::ServerRecord>& founders, ProtocolVersion version) {
  using namespace replica;
  if (!WICK_TRY(disk.list("replica")).empty()) {
    return fail(Code::exists, "this server already has data, so it cannot found a cluster");
  }
  const Placement placement = place_groups(founders, kFoundedGroups);
  std::vector<StoreChange> states;
  Frame frame;
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    if (!among(placement[group], self)) continue;
    Applied first = first_state(placement[group]);
    first.set_version(version);
    states.push_back({applied_key(group), first.SerializeAsString()});
    LogRecord& record = *frame.add_records();
    record.set_group(group);
    record.set_trusted(true);
    record.set_previous_index(1);
  }

  const std::unique_ptr<Store> store = WICK_TRY(disk.open_store(kStoreFolder));
  WICK_TRY(store->write(states));
  WICK_TRY(store->flush());
  WriteAheadLog log = WICK_TRY(WriteAheadLog::open(loop, disk, [](std::string_view) {}));
  return log.append(Bytes(frame.SerializeAsString()), false);
}

}  // namespace wick
