// Services on top of the transaction: the base of generated servers and stubs, and the server loop.
//
// No handler runs before its capability has been verified and found to have the rights that the operation
// declares.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "wick/kernel.h"
#include "wick/object.pb.h"
#include "wick/threads.h"

namespace wick {

class Server;

// A request while it is being served.
struct Call : Request {
  Server* server = nullptr;  // The server of the port that was called.
  // What `verify` accepted the capability for. A change that happens later, such as one that goes through a
  // log, compares this with the object's generation again.
  uint64_t generation = 0;
  Bytes reply_bulk;
  bool replied = false;  // The wrapper has put a reply already, so the handler's is dropped.

  uint64_t object() const { return capability.object; }
  // For a handler in a replicated group that changes nothing, and whose answer follows from the request and
  // from what its own thread reads in that group.
  void allow_reuse() {
    if (reuse == Reuse::wanted) reuse = Reuse::allowed;
  }
};

// The operations that every object answers.
inline constexpr uint16_t kObjectService = 1;
inline constexpr Operation kInfoOperation = kObjectService << 16 | 1;
inline constexpr Operation kRestrictOperation = kObjectService << 16 | 2;
inline constexpr Operation kRevokeOperation = kObjectService << 16 | 3;
inline constexpr Operation kDestroyOperation = kObjectService << 16 | 4;

// Keeps the generations of a service that has no store of its own for them.
class Generations {
 public:
  virtual ~Generations() = default;

  // `not_found` once the object has been destroyed.
  virtual Result<uint64_t> get(uint64_t object) = 0;
  // Both fail with `bad_capability` unless the object is still at generation `from`.
  virtual Result<void> raise(uint64_t object, uint64_t from) = 0;
  virtual Result<void> destroy(uint64_t object, uint64_t from) = 0;
};

class Service {
 public:
  explicit Service(const Mint& mint) : mint_(mint) {}
  virtual ~Service() = default;

  // The high half of this service's operations.
  virtual uint16_t number() const = 0;
  // Among the services of one port, the first to own an object answers its standard operations.
  virtual bool owns(uint64_t /*object*/) const { return generations_ != nullptr; }
  // Gives the service every object number, and working `generation`, `revoke` and `destroy`.
  void keep_generations_in(Generations* generations) { generations_ = generations; }

  Result<Message> handle(Call& call);
  // Verifies the capability, and then its rights.
  Result<void> admit(Call& call, Rights needed);

 protected:
  // The object's present generation; `not_found` if there is no such object.
  virtual Result<uint64_t> generation(uint64_t object);
  // Checks the capability against `generation` and sets `call.generation`. A service that takes other
  // ports' capabilities replaces this.
  virtual Result<void> verify(Call& call);

  virtual Result<proto::Info> info(Call& call);
  virtual Result<proto::Granted> restrict(Call& call, const proto::Restriction& restriction);
  // Raises the generation, and returns a capability for the new one with the caller's rights.
  virtual Result<proto::Granted> revoke(Call& call);
  virtual Result<proto::Nothing> destroy(Call& call);

  // Generated: picks the handler and calls it through `invoke`.
  virtual Result<Message> dispatch(Call& call) = 0;

  template <typename Input, typename Handler>
  Result<Message> invoke(Call& call, Rights needed, Handler handler) {
    WICK_TRY(admit(call, needed));
    Input input;
    if (!input.ParseFromString(call.message.body)) return fail(Code::invalid, "the request is malformed");
    const auto output = WICK_TRY(handler(input));
    return Message{output.SerializeAsString(), std::move(call.reply_bulk)};
  }

  const Mint& mint() const { return mint_; }

 private:
  Mint mint_;
  Generations* generations_ = nullptr;
};

// The server loop of one port: a thread for each call in progress. Destroying it cancels them, and their
// callers hear `outcome_unknown`.
class Server {
 public:
  // Surrounds every call, to add what all of a port's services need. `proceed` runs the service.
  using Proceed = std::function<Result<Message>(Call&)>;
  using Wrapper = std::function<Result<Message>(Call&, const Proceed& proceed)>;

  Server(Kernel& kernel, const PortKey& key, Wrapper wrapper = nullptr);

  // The service must outlive the server, or at least `stop`.
  void add(Service& service) { services_.push_back(&service); }
  // Surrounds every call too, within the wrapper.
  void set_gate(Wrapper gate);
  // Picks the calls whose answers rest on no lease. They need not wait for `Kernel::settle_clock`.
  void trust_no_lease(std::function<bool(const Call&)> in_call) { needs_no_lease_ = std::move(in_call); }
  // Cancels the calls in progress and takes no more.
  void stop() { threads_.cancel(); }

  // Whether the service that owns the object would accept this capability now.
  Result<void> verify(const Capability& capability);

  const Port& port() const { return port_; }
  Listener& listener() { return *listener_; }

 private:
  void work();
  Result<Message> route(Call& call);
  Result<Service*> owner_of(const Capability& capability) const;

  Kernel& kernel_;
  Port port_;
  std::unique_ptr<Listener> listener_;
  std::function<bool(const Call&)> needs_no_lease_;
  Wrapper wrapper_;
  Proceed route_;
  std::vector<Service*> services_;
  size_t idle_workers_ = 0;
  Threads threads_;
};

// How to make one call through a generated stub.
struct Via {
  Instant deadline = kNever;
  std::optional<Port> to = std::nullopt;  // See `CallOptions::to`.
  Bytes bulk = {};
  Bytes* reply_bulk = nullptr;
  std::optional<Duration> keep_alive = std::nullopt;  // See `CallOptions::keep_alive`.
  Instant stretch_until = Instant::min();             // See `CallOptions::stretch_until`.
};

template <typename Output, typename Input>
Result<Output> call(Kernel& kernel, const Capability& capability, Operation operation, Resend resend,
                    const Input& input, const Via& via) {
  Message reply = WICK_TRY(kernel.trans(capability, operation, {input.SerializeAsString(), via.bulk},
                                        {via.deadline, resend, via.to, via.keep_alive, via.stretch_until}));
  Output output;
  // The call has run, so this must not be a definite error.
  if (!output.ParseFromString(reply.body)) return fail(Code::outcome_unknown, "the reply is malformed");
  if (via.reply_bulk != nullptr) *via.reply_bulk = std::move(reply.bulk);
  return output;
}

// The standard operations, on any object.
namespace object {
Result<proto::Info> info(Kernel& kernel, const Capability& capability, Instant deadline);
// Always asks the server, since `Capability::restricted` cannot tell a forgery.
Result<Capability> restrict(Kernel& kernel, const Capability& capability, Rights keep, Instant deadline);
Result<Capability> revoke(Kernel& kernel, const Capability& capability, Instant deadline);
Result<void> destroy(Kernel& kernel, const Capability& capability, Instant deadline);
}  // namespace object

}  // namespace wick
