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
  const auto shelf = static_cast<size_t>(std::ranges::find(tree.names, kShelfName) - tree.names.begin());
  if (is_frozen(top.capability.object) && shelf + 1 < tree.names.size()) {
    const auto directory =
        name_calls::resolve_directory(client_, tree.start, std::span(tree.names).first(shelf));
    if (auto held = directory ? SnapshotHold::take(client_, *directory, tree.names[shelf + 1])
                              : fail(directory.error()))
      held_.emplace(*std::move(held));
    if (shelf + 2 < tree.names.size()) return top;
    // Whoever may roll a snapshot back reads it as its tree was. To anybody else it is a sealed tree.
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
