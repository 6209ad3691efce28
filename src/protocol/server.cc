// The server loop: get_request, find the service, put_reply. One worker is always left waiting, so a slow
// handler never holds up the next call; the kernel bounds how many calls there can be.
#include "wick/service.h"

namespace wick {
namespace {

// Workers beyond this many end when they fall idle, which gives their stacks back after a burst.
constexpr size_t kSpareWorkers = 32;

}  // namespace

Server::Server(Kernel& kernel, const PortKey& key, Wrapper wrapper)
    : kernel_(kernel),
      port_(key.port),
      listener_(kernel.listen(key)),
      wrapper_(std::move(wrapper)),
      route_([this](Call& call) { return route(call); }),
      idle_workers_(1),
      threads_(kernel.loop()) {
  threads_.spawn([this] { work(); });
}

void Server::set_gate(Wrapper gate) {
  route_ = [gate = std::move(gate), within = std::move(route_)](Call& call) { return gate(call, within); };
}

void Server::work() {
  while (true) {
    Call call{listener_->get_request(), this};
    if (--idle_workers_ == 0) {
      ++idle_workers_;
      threads_.spawn([this] { work(); });
    }
    if (!needs_no_lease_ || !needs_no_lease_(call)) kernel_.settle_clock(call);
    Result<Message> reply = wrapper_ ? wrapper_(call, route_) : route_(call);
    if (!call.replied) listener_->put_reply(call, std::move(reply));
    if (idle_workers_ >= kSpareWorkers) return;
    ++idle_workers_;
  }
}

Result<Message> Server::route(Call& call) {
  const uint16_t number = call.operation >> 16;
  if (number == kObjectService) return WICK_TRY(owner_of(call.capability))->handle(call);
  for (Service* service : services_) {
    if (service->number() == number) return service->handle(call);
  }
  WICK_TRY(verify(call.capability));
  return fail(Code::invalid, "the object has no such operation");
}

Result<Service*> Server::owner_of(const Capability& capability) const {
  if (capability.port == port_) {
    for (Service* service : services_) {
      if (service->owns(capability.object)) return service;
    }
  }
  return fail(Code::bad_capability, "the capability is not for any object of this service");
}

Result<void> Server::verify(const Capability& capability) {
  Call call{{.capability = capability, .operation = kInfoOperation}, this};
  return WICK_TRY(owner_of(capability))->admit(call, 0);
}

}  // namespace wick
