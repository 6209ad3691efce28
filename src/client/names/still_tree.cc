#include "client/names/still_tree.h"

#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"
#include "protocol/frozen.h"
#include "protocol/snapshot_limits.h"

namespace wick {
namespace {

using proto::DirectorySnapshotsStub;

constexpr Duration kLongestWaitToBorrow = 5s;
constexpr Duration kLongestWaitToGiveBack = 1s;

}  // namespace

Entry StillTree::hold(const Target& tree, Entry top) {
  // Whoever may roll a snapshot back reads it as its tree was. To anybody else it is a sealed tree.
  if (is_frozen(top.capability.object) && tree.names.size() >= 2 && tree.names.end()[-2] == kShelfName) {
    const auto directory = name_calls::resolve_directory(client_, tree.start,
                                                         std::span(tree.names).first(tree.names.size() - 2));
    const auto unsealed = directory ? unsealed_top(client_, *directory, top.name) : directory;
    top.sealed = !unsealed || !unsealed->same_object(top.capability);
    if (!top.sealed) top.capability = *unsealed;
  }
  if (top.sealed || is_frozen(top.capability.object)) return top;
  Loop& loop = client_.session.loop();
  const DirectorySnapshotsStub service(client_.session.kernel());
  const auto granted =
      service.borrow(top.capability, {}, {std::min(client_.deadline(), loop.now() + kLongestWaitToBorrow)});
  const auto frozen = granted ? Capability::from_wire(granted->capability()) : fail(granted.error());
  if (!frozen) return top;
  borrowed_ = top.capability = *frozen;
  renewing_.spawn([&loop, service, frozen = *frozen] {
    constexpr Duration kInterval = kSnapshotLoan / 8;
    // If it ends all the same, the reads say so.
    for (;;) {
      loop.sleep_for(kInterval);
      std::ignore = service.renew(frozen, {}, {loop.now() + kInterval});
    }
  });
  return top;
}

void StillTree::let_go() {
  renewing_.cancel();
  if (!borrowed_) return;
  std::ignore = DirectorySnapshotsStub(client_.session.kernel())
                    .give_back(*std::exchange(borrowed_, std::nullopt), {},
                               {client_.session.loop().now() + kLongestWaitToGiveBack});
}

}  // namespace wick
