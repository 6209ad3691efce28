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
    if (auto held = directory ? SnapshotHold::take(client_, *directory, top.name) : fail(directory.error()))
      held_.emplace(*std::move(held));
    const auto unsealed = directory ? unsealed_top(client_, *directory, top.name) : directory;
    top.sealed = !unsealed || !unsealed->same_object(top.capability);
    if (!top.sealed) top.capability = *unsealed;
  }
  if (top.sealed || is_frozen(top.capability.object)) return top;
  const Instant soon = std::min(client_.deadline(), client_.session.loop().now() + kLongestWaitToBorrow);
  top.capability = borrow(top.capability, soon).value_or(top.capability);
  return top;
}

Result<Capability> StillTree::borrow(const Capability& top, Instant deadline) {
  Loop& loop = client_.session.loop();
  const DirectorySnapshotsStub service(client_.session.kernel());
  borrowed_ = WICK_TRY(Capability::from_wire(WICK_TRY(service.borrow(top, {}, {deadline})).capability()));
  renewing_.spawn([&loop, service, frozen = *borrowed_] {
    constexpr Duration kInterval = kSnapshotLoan / 8;
    // If it ends all the same, the reads say so.
    for (;;) {
      loop.sleep_for(kInterval);
      std::ignore = service.renew(frozen, {}, {loop.now() + kInterval});
    }
  });
  return *borrowed_;
}

void StillTree::let_go() {
  renewing_.cancel();
  if (held_) held_->let_go();
  held_.reset();
  if (!borrowed_) return;
  std::ignore = DirectorySnapshotsStub(client_.session.kernel())
                    .give_back(*std::exchange(borrowed_, std::nullopt), {},
                               {client_.session.loop().now() + kLongestWaitToGiveBack});
}

}  // namespace wick
