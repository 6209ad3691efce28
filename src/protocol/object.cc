// The caller's side of the standard operations.
#include "wick/service.h"

namespace wick::object {

Result<proto::Info> info(Kernel& kernel, const Capability& capability, Instant deadline) {
  return call<proto::Info>(kernel, capability, kInfoOperation, Resend::harmless, proto::Nothing(),
                           {deadline});
}

Result<Capability> restrict(Kernel& kernel, const Capability& capability, Rights keep, Instant deadline) {
  proto::Restriction restriction;
  restriction.set_keep(keep);
  const auto granted = WICK_TRY(call<proto::Granted>(kernel, capability, kRestrictOperation, Resend::harmless,
                                                     restriction, {deadline}));
  return Capability::from_wire(granted.capability());
}

Result<Capability> revoke(Kernel& kernel, const Capability& capability, Instant deadline) {
  const auto granted = WICK_TRY(call<proto::Granted>(kernel, capability, kRevokeOperation, Resend::durable,
                                                     proto::Nothing(), {deadline}));
  return Capability::from_wire(granted.capability());
}

Result<void> destroy(Kernel& kernel, const Capability& capability, Instant deadline) {
  WICK_TRY(call<proto::Nothing>(kernel, capability, kDestroyOperation, Resend::durable, proto::Nothing(),
                                {deadline}));
  return {};
}

}  // namespace wick::object
