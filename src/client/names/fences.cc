#include "client/names/fences.h"

#include "client/locate/locator.h"
#include "client/locate/name_groups.h"
#include "protocol/directory.wick.h"

namespace wick {

proto::Fence to_wire(const Fence& fence) {
  proto::Fence wire;
  wire.set_processor(fence.processor);
  wire.set_slot(fence.slot);
  wire.set_epoch(fence.epoch);
  return wire;
}

// A change across groups checks its fence in the command that decides it, and its names stay held until it is
// finished. So once every group has the fence, none is left that could still appear later.
Result<void> raise_fences(Session& session, const Capability& server_pass, std::span<const Fence> fences,
                          Instant deadline) {
  proto::Fences request;
  for (const Fence& fence : fences) *request.add_fences() = to_wire(fence);
  return for_each_name_group(
      session, server_pass, [=] { return deadline; },
      [&](GroupId group) -> Result<void> {
        const Port port = WICK_TRY(session.locator().group_port(group, deadline));
        WICK_TRY(proto::DirectoryStub(session.kernel()).raise_fences(server_pass, request, {deadline, port}));
        return {};
      });
}

}  // namespace wick
