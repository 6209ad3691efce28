#include "client/names/snapshot_hold.h"

#include "client/names/snapshot_calls.h"

namespace wick {
namespace {

constexpr Duration kLongestWaitToLetGo = 5s;

}  // namespace

Result<SnapshotHold> SnapshotHold::take(const Client& client, const Capability& directory,
                                        std::string_view name) {
  SnapshotHold hold(client, directory);
  hold.request_.set_name(std::string(name));
  hold.request_.set_holder(client.session.loop().random_below(UINT64_MAX));
  const auto held = proto::DirectorySnapshotsStub(client.session.kernel())
                        .hold(directory, hold.request_, {client.deadline()});
  if (!held && !is_from_earlier_release(held.error())) return fail(held.error());
  return hold;
}

void SnapshotHold::let_go() {
  request_.set_lets_go(true);
  std::ignore = proto::DirectorySnapshotsStub(client_.session.kernel())
                    .hold(directory_, request_, {client_.session.loop().now() + kLongestWaitToLetGo});
}

}  // namespace wick
