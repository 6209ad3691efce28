// What every service does before and besides its own operations.
#include "wick/service.h"

namespace wick {

Result<Message> Service::handle(Call& call) {
  using proto::Nothing;
  switch (call.operation) {
    case kInfoOperation:
      return invoke<Nothing>(call, 0, [&](const Nothing&) { return info(call); });
    case kRestrictOperation:
      return invoke<proto::Restriction>(call, 0, [&](const auto& input) { return restrict(call, input); });
    case kRevokeOperation:
      return invoke<Nothing>(call, kOwn, [&](const Nothing&) { return revoke(call); });
    case kDestroyOperation:
      return invoke<Nothing>(call, kDestroy, [&](const Nothing&) { return destroy(call); });
    default:
      return dispatch(call);
  }
}

Result<void> Service::admit(Call& call, Rights needed) {
  WICK_TRY(verify(call));
  return require_rights(call.capability, needed);
}

Result<uint64_t> Service::generation(uint64_t object) {
  if (generations_ == nullptr) return fail(Code::not_found, "there is no such object");
  return generations_->get(object);
}

Result<void> Service::verify(Call& call) {
  if (call.capability.port != call.server->port()) {
    return fail(Code::bad_capability, "the capability belongs to another service");
  }
  call.generation = WICK_TRY(generation(call.object()));
  return mint_.verify(call.capability, call.generation);
}

Result<proto::Info> Service::info(Call& /*call*/) {
  proto::Info info;
  info.set_kind("object");
  return info;
}

Result<proto::Granted> Service::restrict(Call& call, const proto::Restriction& restriction) {
  const Capability& held = call.capability;
  proto::Granted granted;
  granted.set_capability(
      mint_.make(held.port, held.object, call.generation, held.rights & restriction.keep(), held.grant)
          .wire());
  return granted;
}

Result<proto::Granted> Service::revoke(Call& call) {
  if (generations_ == nullptr) return fail(Code::invalid, "this object cannot be revoked");
  WICK_TRY(generations_->raise(call.object(), call.generation));
  const uint64_t raised = WICK_TRY(generations_->get(call.object()));
  proto::Granted granted;
  granted.set_capability(
      mint_.make(call.capability.port, call.object(), raised, call.capability.rights, call.capability.grant)
          .wire());
  return granted;
}

Result<proto::Nothing> Service::destroy(Call& call) {
  if (generations_ == nullptr) return fail(Code::invalid, "this object cannot be destroyed");
  WICK_TRY(generations_->destroy(call.object(), call.generation));
  return proto::Nothing();
}

}  // namespace wick
