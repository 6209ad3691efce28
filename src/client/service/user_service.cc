#include "wick/user_service.h"

#include "client/claims/lock_watch.h"
#include "client/leases/leases.h"
#include "client/leases/output_gate.h"
#include "client/leases/passes.h"
#include "client/locate/locator.h"
#include "client/service/calls_for_jobs.h"
#include "client/service/own_login.h"
#include "client/service/port_tenure.h"
#include "client/service/running_attempts.h"
#include "platform/encoding.h"
#include "platform/thread.h"
#include "protocol/keep_alive.h"
#include "protocol/outage.h"
#include "protocol/port_proof.h"
#include "protocol/process_objects.h"
#include "protocol/visitor_pass.h"

namespace wick {
namespace {

constexpr size_t kHandlersAtOnce = 32;
// How long a call waits here for the lease before its caller is told to look again.
constexpr Duration kLeasePatience = 250ms;
constexpr Duration kPatienceWithGate = 30s;
constexpr Duration kVerdictUpkeepPeriod = 50ms;
// A short reply is not acknowledged. This leaves its caller time to ask for it again several times.
constexpr Duration kLingerAfterReply = 300ms;
constexpr Duration kLookAtRepliesEvery = 10ms;

struct Caller {
  Capability pass;
  uint64_t epoch = 0;  // Of a job's attempt.
};

// A processor's own pass admits it to no user's service. It puts its job's in the body, which a call to a
// handler does not otherwise use. An attempt's epoch follows it.
Result<Caller> caller_of(const Call& call) {
  if (call.pass && kind_of(call.pass->object) == ObjectKind::file_pass)
    return Caller{*call.pass, call.attempt};
  std::string_view body = call.message.body;
  if (call.operation > UINT16_MAX || body.size() < Capability::kWireSize)
    return fail(Code::bad_capability, "the call shows no login of this cluster");
  const Capability pass = WICK_TRY(Capability::from_wire(body.substr(0, Capability::kWireSize)));
  body.remove_prefix(Capability::kWireSize);
  return Caller{pass, take_big_endian<uint64_t>(body).value_or(0)};
}

std::unexpected<Error> busy_if_silence(const Error& error) {
  return is_silence(error) ? fail(Code::busy) : fail(error);
}

Result<Bytes> send_to_handler(Kernel& kernel, const Capability& capability, uint16_t operation,
                              Message request, Instant deadline) {
  if (request.bulk.size() > kMaxPayloadSize)
    return fail(Code::too_large, "a payload can have at most 64 MiB");
  return WICK_TRY(kernel.trans(capability, operation, std::move(request), {deadline})).bulk;
}

// Lets `kHandlersAtOnce` calls run, in order of arrival. After `end` nobody waits for a turn.
class Turns {
 public:
  explicit Turns(Loop& loop)
      : all_(loop, SIZE_MAX), withheld_(all_.try_acquire(SIZE_MAX - kHandlersAtOnce)) {}

  Semaphore::Held take() { return all_.acquire(); }
  void end() { withheld_ = {}; }
  bool are_over() const { return !withheld_; }

 private:
  Semaphore all_;
  Semaphore::Held withheld_;
};

class HandlerService final : public Service {
 public:
  HandlerService(Loop& loop, UserService& host, Turns& turns, UserService::Handler handler)
      : Service(host.mint()), loop_(loop), host_(host), handler_(std::move(handler)), turns_(turns) {}

  uint16_t number() const override { return 0; }

 private:
  Result<Message> dispatch(Call& call) override {
    const Semaphore::Held turn = turns_.take();
    if (turns_.are_over()) return fail(Code::not_here);
    if (!call.server->listener().is_awaited(call)) return fail(Code::busy);
    const Instant start_by = WICK_TRY(host_.start_by(call));
    WICK_TRY(admit(call, 0));
    Result<Bytes> reply = fail(Code::busy);
    loop_.offload([&] {
      if (host_.may_serve() && loop_.now() < start_by)
        reply = handler_(call.object(), call.capability.rights, call.operation, call.message.bulk);
    });
    if (reply && reply->size() > kMaxPayloadSize) {
      return fail(Code::handler_failed, "the handler ran, but its reply is over 64 MiB");
    }
    return Message{{}, WICK_TRY(std::move(reply))};
  }

  Loop& loop_;
  UserService& host_;
  UserService::Handler handler_;
  Turns& turns_;
};

// One call's exception must not end the service for all the others.
Result<Message> run_handler(const Server::Proceed& run, Call& call) try {
  return run(call);
} catch (const Thread::Cancelled&) {
  throw;
} catch (const std::exception& error) {
  return fail(Code::handler_failed, std::string("the handler threw: ") + error.what());
} catch (...) {
  return fail(Code::handler_failed, "the handler threw");
}

class LeasedService final : public UserService {
 public:
  LeasedService(const Client& client, const PortKey& key, const Secret& mint_secret, proto::PortProof proof)
      : session_(client.session),
        gate_(client.login.gate),
        owner_(client.login.run_pass),
        key_(key),
        mint_(mint_secret),
        tenure_(client, key.port, std::move(proof)),
        attempts_(client),
        turns_(session_.loop()),
        progress_(session_.loop()) {}

  const Port& port() const override { return key_.port; }
  const Mint& mint() const override { return mint_; }

  Result<Capability> capability(uint64_t object) override {
    return mint_.make(key_.port, object,
                      WICK_TRY(tenure_.held() ? tenure_.get(object) : tenure_.fetch(object)));
  }

  Result<void> serve(Handler handler) override {
    HandlerService service(session_.loop(), *this, turns_,
                           [this, handler = std::move(handler)](auto&&... call) {
                             InstanceFences::of_this_thread() = tenure_.for_handlers();
                             const Finally forget([] { InstanceFences::of_this_thread().reset(); });
                             return handler(call...);
                           });
    return serve(service);
  }

  Result<void> serve(Service& service) override {
    if (std::exchange(started_, true))
      return fail(Code::invalid, "this instance has served already; make a new one");
    if (outcome_) return *outcome_;
    service.keep_generations_in(&tenure_);
    const Finally detach([&] {
      tenure_.end();
      tenure_.take_fence_off();
      service.keep_generations_in(nullptr);
    });
    if (Result<void> taken = tenure_.take(); !taken) {
      if (taken.error().code == Code::version_conflict) tell_gateway_of_replacement(session_.loop());
      return taken;
    }
    // In a shared kernel the newest listener gets every call, so an instance that is refused must not listen.
    Server server(session_.kernel(), key_,
                  [this](Call& call, const Server::Proceed& run) { return guard(call, run); });
    server.add(service);
    server.listener().hang_up_on_close();
    listener_ = &server.listener();
    const Finally forget_listener([this] { listener_ = nullptr; });
    Threads attendant(session_.loop());
    if (!gate_) attendant.spawn([this] { attend_to_gateway(session_.loop(), *this); });
    {
      Threads keeper(session_.loop());
      keeper.spawn([this] { finish(fail(tenure_.keep())); });
      keeper.spawn([this] { keep_verdicts(); });
      progress_.wait_for([&] { return outcome_.has_value(); });
    }
    tenure_.end();
    turns_.end();
    {
      Threads finisher(session_.loop());
      if (calls_ > 0) finisher.spawn([this] { tenure_.keep_finishing(); });
      progress_.wait_for([&] { return calls_ == 0; });
    }
    tenure_.release();
    // The program may end once this returns, which would cut the last replies off.
    Loop& loop = session_.loop();
    while (calls_ > 0 || loop.now() < last_reply_ + kLingerAfterReply || server.listener().is_sending())
      loop.sleep_for(kLookAtRepliesEvery);
    return *outcome_;
  }

  void hold_callers(Instant deadline, std::set<uint64_t> spared) override {
    spared_ = std::move(spared);
    holds_callers_ = true;
    Loop& loop = session_.loop();
    while (calls_ > 0 && loop.now() < deadline) loop.sleep_for(kLookAtRepliesEvery);
    // A program with a login of its own takes its last replies with it, whereas a processor stays to repeat
    // them.
    if (gate_) return;
    const Instant lingered = loop.now() + kLingerAfterReply;
    while (loop.now() < deadline &&
           (loop.now() < lingered || (listener_ != nullptr && listener_->is_sending())))
      loop.sleep_for(kLookAtRepliesEvery);
  }

  void stop() override { finish({}); }
  Duration lease_left() const override { return tenure_.left(); }
  bool may_serve() const override { return tenure_.held(); }

  Result<Instant> start_by(const Call& call) override {
    if (outcome_) return fail(Code::busy);
    const Caller caller = WICK_TRY(caller_of(call));
    if (holds_callers_ && !spared_.contains(caller.epoch)) {
      last_reply_ = session_.loop().now();
      return fail(Code::busy, "the service is about to move");
    }
    Permits& permits = session_.permits();
    const Instant deadline = session_.loop().now() + kLeasePatience;
    // Removing the owner waits for both verdicts' lease, whereas the port's lease may run on for a while.
    permits.prefetch({&owner_, 1});
    if (const auto valid = permits.check_visitor(caller.pass, key_.port, deadline); !valid)
      return busy_if_silence(valid.error());
    if (const auto valid = permits.check(owner_, kind_of(owner_.object), 0, deadline); !valid)
      return is_revoked(valid) ? fail(Code::not_here) : busy_if_silence(valid.error());
    if (caller.epoch == 0) return kNever;
    const Result<Instant> lease = attempts_.lease(caller.epoch, session_.loop().now() + kAttemptLease);
    return lease ? lease : busy_if_silence(lease.error());
  }

 private:
  void finish(Result<void> outcome) {
    if (!outcome_) outcome_ = std::move(outcome);
    progress_.notify_all();
  }

  // Verdicts on callers' passes stay cached, so that only each user's first call waits for one.
  void keep_verdicts() {
    const std::shared_ptr<void> use = session_.leases().expect_use();
    keep_alive(session_.loop(), kVerdictUpkeepPeriod, [this](Threads& /*calls*/) {
      session_.leases().use(kLocateGroup);
      return true;
    });
  }

  Result<Message> guard(Call& call, const Server::Proceed& run) {
    // Calls that are waiting for the lease are counted too, or closing the port would leave their outcome
    // unknown.
    ++calls_;
    const Finally done([&] {
      if (--calls_ == 0 && outcome_) progress_.notify_all();
    });
    if (!outcome_ && tenure_.awaits_handlers())
      return fail(Code::busy,
                  "the service waits for the handlers of its earlier instance to end or be fenced");
    if (outcome_ || !(tenure_.held() || tenure_.wait_until_held(session_.loop().now() + kLeasePatience))) {
      return fail(Code::not_here);
    }
    const Result<Instant> admitted = start_by(call);
    if (!tenure_.held()) return fail(Code::not_here);
    if (!admitted) return fail(admitted.error());
    const LockWatch locks(session_, gate_ ? gate_->claimant.lock() : nullptr);
    const MountLocks::Watch on_mounts(tenure_.mount_locks());
    Result<Message> reply = run_handler(run, call);
    if (reply || reply.error().code == Code::handler_failed) {
      const Instant deadline = session_.loop().now() + kPatienceWithGate;
      Result<void> passed = gate_ ? gate_->pass(deadline) : on_mounts.confirm(deadline);
      if (passed) passed = locks.confirm(deadline);
      if (!passed)
        reply = fail(Code::outcome_unknown,
                     "the handler ran, but its reply is held back: " + passed.error().message);
    }
    last_reply_ = session_.loop().now();
    return reply;
  }

  Session& session_;
  std::shared_ptr<OutputGate> gate_;  // Null unless the handlers run in a sandbox.
  Capability owner_;
  PortKey key_;
  Mint mint_;
  PortTenure tenure_;
  RunningAttempts attempts_;
  Turns turns_;
  bool started_ = false;
  bool holds_callers_ = false;
  std::set<uint64_t> spared_;
  Listener* listener_ = nullptr;
  Instant last_reply_ = Instant::min();
  size_t calls_ = 0;
  std::optional<Result<void>> outcome_;
  Signal progress_;
};

}  // namespace

Result<std::unique_ptr<UserService>> UserService::open(const Client& client, const Secret& key) {
  const auto map = WICK_TRY(client.session.locator().map(client.deadline()));
  const PortKey port_key = PortKey::from_secret(derive_secret(key, "port"));
  return std::make_unique<LeasedService>(client, port_key, derive_secret(key, "mint"),
                                         WICK_TRY(prove_port(port_key, map->locate_key())));
}

Result<Bytes> call_handler(Kernel& kernel, const Capability& capability, uint16_t operation, Bytes payload,
                           Instant deadline) {
  return send_to_handler(kernel, capability, operation, {{}, std::move(payload)}, deadline);
}

Result<Bytes> call_handler_for_job(const Client& job, const Capability& capability, uint16_t operation,
                                   Bytes payload, Instant deadline) {
  const std::optional<Capability> pass = visitor_pass(job.login.file_pass, capability.port);
  if (!pass) return fail(Code::bad_capability, "the job's login is not valid");
  WICK_TRY(pass_output_gate(job, deadline));
  const std::string epoch = big_endian<uint64_t>(job.login.fence ? job.login.fence->epoch : 0);
  return send_to_handler(job.session.kernel(), capability, operation,
                         {pass->wire() + epoch, std::move(payload)}, deadline);
}

}  // namespace wick
