// The process service's operations. Each checks that it was called on the right kind of object.
#include "servers/process/process_server.h"

#include <csignal>

#include "capability/random_secret.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "client/locate/registration.h"
#include "protocol/request_limits.h"
#include "servers/process/pool_member.h"

namespace wick {
namespace process {
namespace {

using proto::Granted;
using proto::Nothing;

constexpr Duration kLongestWait = 60s;
constexpr Duration kPassTimeout = 10s;
constexpr size_t kMostWarmUps = 4;
constexpr Duration kPatienceWithWarmUp = 5s;
constexpr uint64_t kMostSegmentBytesAtOnce = 64 << 20;

Result<void> require_object(const Call& call, uint64_t object) {
  if (call.object() != object) return fail(Code::denied, "this capability is not for that operation");
  return {};
}

Result<Granted> as_granted(const Result<Capability>& capability) {
  if (!capability) return fail(capability.error());
  Granted granted;
  granted.set_capability(capability->wire());
  return granted;
}

class Processor final : public ProcessServer, private proto::ProcessService {
 public:
  Processor(Session& session, Sandboxes& sandboxes, const ProcessorOptions& options, const Secret& secret)
      : ProcessService(Mint(secret)),
        session_(session),
        key_(PortKey::from_secret(random_secret(session.loop()))),
        objects_(session, sandboxes, options.name, options.pool_pass, key_.port, mint()),
        pool_(session, objects_, options.pool_pass, describe_boot(sandboxes, options, secret)),
        pool_pass_(options.pool_pass),
        cluster_(options.cluster),
        warm_up_(options.warm_up),
        server_(session.kernel(), key_) {
    keep_generations_in(&objects_);
    server_.add(*this);
    // A sign of life that waited for new servers to vouch for the clock would come too late for a service.
    server_.trust_no_lease(
        [](const Call& call) { return call.operation == kPrepareCall && call.message.body.empty(); });
  }

  std::string waiting_for() const override { return pool_.waiting_for(); }
  void leave() override { pool_.leave(); }

 private:
  proto::Boot describe_boot(const Sandboxes& sandboxes, const ProcessorOptions& options,
                            const Secret& secret) const {
    proto::Boot boot;
    boot.set_name(options.name);
    boot.set_port(key_.port.wire());
    *boot.mutable_secret() = view_of(secret);
    boot.set_slots(options.slots);
    boot.set_cores(sandboxes.cores());
    boot.set_memory(sandboxes.memory());
    boot.set_gpus(sandboxes.gpus());
    boot.set_has_cgroup(sandboxes.has_cgroup());
    return boot;
  }

  // Only the run service holds the pool's object. Anyone else must be a user who has not been removed.
  Result<void> verify(Call& call) override {
    if (call.object() == kSpawnObject) WICK_TRY(check_request_size(call.message.body, kJobRequestLimits));
    if (call.object() != kPoolObject) {
      if (!call.pass) return fail(Code::bad_capability, "the call shows no login of this cluster");
      WICK_TRY(session_.permits().check_visitor(*call.pass, key_.port, session_.loop().now() + kPassTimeout));
    }
    return ProcessService::verify(call);
  }

  Result<proto::Info> info(Call& call) override {
    proto::Info info;
    const Result<Segment> segment = objects_.segment(call.object());
    info.set_kind(segment ? "segment" : objects_.process(call.object()) ? "process" : "processor");
    if (segment) info.set_size(segment->size);
    return info;
  }

  // Asks a server that has called for the cluster's map. If all the servers moved while this node was away,
  // that is its only way to find them.
  void ask_the_way(Address server) {
    if (asking_.size() > 0) return;
    asking_.spawn([this, server] {
      session_.kernel().hint(cluster_, server);
      std::ignore = session_.locator().refresh(session_.loop().now() + kPulseInterval);
      session_.loop().sleep_for(kPulseInterval);
    });
  }

  Result<void> start_warming_up(const proto::Descriptor& descriptor) {
    if (!warm_up_ || warming_.size() >= kMostWarmUps) return {};
    Order order = WICK_TRY(read_order(descriptor, objects_.node()));
    warming_.spawn([this, order = std::move(order)] {
      warm_up_(order.plan, {session_, order.login, kPatienceWithWarmUp});
    });
    return {};
  }

  Result<proto::Prepared> prepare(Call& call, const proto::Launch& launch) override {
    WICK_TRY(require_object(call, kPoolObject));
    if (!pool_.waiting_for().empty()) ask_the_way(call.from);
    if (launch.has_fence()) {
      WICK_TRY(pool_.prepare(launch));
    } else if (launch.has_process()) {
      WICK_TRY(start_warming_up(launch.process()));
    }
    proto::Prepared prepared;
    prepared.set_highest_epoch(pool_.highest_epoch());
    if (launch.has_tries_group()) prepared.set_missed_group(!pool_.reaches_promptly(launch.tries_group()));
    prepared.set_cut_off(pool_.cut_off_from().has_value());
    if (const std::optional<GroupId> group = pool_.cut_off_from()) prepared.set_cut_off_from(*group);
    return prepared;
  }

  Result<Nothing> start(Call& call, const proto::Launch& launch) override {
    WICK_TRY(require_object(call, kPoolObject));
    WICK_TRY(pool_.start(launch));
    return {};
  }

  Result<Nothing> stop(Call& call, const proto::Fence& fence) override {
    WICK_TRY(require_object(call, kPoolObject));
    WICK_TRY(pool_.stop(fence));
    return {};
  }

  // Those who are handed its capabilities must be able to find it. The run service and the users of its jobs
  // already know where it is, so a processor that only runs jobs costs the locate service nothing.
  Result<void> become_findable() {
    if (registered_) return {};
    const Result<void> done =
        register_boot_port(session_, pool_pass_, key_, objects_.node(), session_.loop().now() + kPassTimeout);
    if (!done)
      return fail(Code::unavailable, "cannot register the processor's port: " + done.error().message);
    registered_ = true;
    return {};
  }

  Result<void> admit_user(const Call& call, const std::string& run_pass) {
    WICK_TRY(require_object(call, kSpawnObject));
    const Capability pass = WICK_TRY(Capability::from_wire(run_pass));
    WICK_TRY(
        session_.permits().check(pass, ObjectKind::run_pass, kWrite, session_.loop().now() + kPassTimeout));
    WICK_TRY(become_findable());
    if (pool_.leaving()) return fail(Code::unavailable, objects_.node() + " is stopping");
    return {};
  }

  Result<Granted> create_process(Call& call, const proto::NewProcess& request) override {
    WICK_TRY(admit_user(call, request.run_pass()));
    if (request.process().network() && !pool_.network_allowed()) {
      return fail(Code::denied, "this site does not let processes use the network");
    }
    if (request.process().gpus() != 0)
      return fail(Code::invalid, "only the queue gives out GPUs; submit a job");
    if (!request.process().outputs().empty())
      return as_granted(pool_.spawns().spawn(request.run_pass(), request.process()));
    return as_granted(objects_.spawn(request.run_pass(), request.process()));
  }

  Result<Granted> create_segment(Call& call, const proto::NewSegment& request) override {
    WICK_TRY(admit_user(call, request.run_pass()));
    return as_granted(objects_.make_segment(request.run_pass(), request.size()));
  }

  Result<Nothing> signal(Call& call, const proto::SignalNumber& signal) override {
    if (signal.number() < 1 || signal.number() >= NSIG) {
      return fail(Code::invalid, fmt::format("a signal's number is from 1 to {}", NSIG - 1));
    }
    WICK_TRY(objects_.process(call.object()))->signal(signal.number());
    return {};
  }

  Result<proto::EndState> terminate(Call& call, const proto::Patience& patience) override {
    const auto process = WICK_TRY(objects_.process(call.object()));
    process->terminate(proto::Ending::KILLED, "it was killed");
    proto::EndState state;
    state.set_ended(process->wait(deadline_after(patience.wait_ms())));
    if (process->in_doubt()) return change_in_doubt();
    return state;
  }

  Result<proto::Turn> take_turn(Call& call, const Nothing& /*request*/) override {
    proto::Turn turn;
    turn.set_number(WICK_TRY(objects_.process(call.object()))->take_turn());
    return turn;
  }

  Result<Nothing> set_paused(const Call& call, bool paused, const proto::Turn& turn) {
    WICK_TRY(objects_.process(call.object()))->set_paused(paused, turn.number());
    return {};
  }
  Result<Nothing> pause(Call& call, const proto::Turn& turn) override { return set_paused(call, true, turn); }
  Result<Nothing> resume(Call& call, const proto::Turn& turn) override {
    return set_paused(call, false, turn);
  }

  Instant deadline_after(uint32_t milliseconds) {
    return session_.loop().now() + std::min<Duration>(milliseconds * 1ms, kLongestWait);
  }

  Result<proto::ProcessState> wait(Call& call, const proto::Patience& patience) override {
    const auto process = WICK_TRY(objects_.process(call.object()));
    proto::ProcessState state;
    if (process->wait(deadline_after(patience.wait_ms()))) *state.mutable_ending() = *process->ending();
    state.set_node(objects_.node());
    return state;
  }

  Result<proto::Output> read_output(Call& call, const proto::OutputRequest& request) override {
    const auto process = WICK_TRY(objects_.process(call.object()));
    if (request.whole()) WICK_TRY(require_rights(call.capability, kWrite));
    return process->read_output(request, deadline_after(request.wait_ms()));
  }

  Result<Nothing> write_input(Call& call, const proto::Input& input) override {
    const auto process = WICK_TRY(objects_.process(call.object()));
    const Instant deadline = session_.loop().now() + kLongestInputWait;
    WICK_TRY(process->write_input(input.offset(), input.data(), input.last(), deadline));
    if (input.offset() == 0) WICK_TRY(process->wait_until_read(input.data().size(), deadline));
    return {};
  }

  // As with a file, a read past the end is short.
  Result<Nothing> read_segment(Call& call, const proto::SegmentRange& range) override {
    const Segment segment = WICK_TRY(objects_.segment(call.object()));
    const uint64_t offset = std::min(range.offset(), segment.size);
    const uint64_t size = std::min({range.size(), segment.size - offset, kMostSegmentBytesAtOnce});
    call.reply_bulk = WICK_TRY(segment.memory->read(offset, size));
    return {};
  }

  Result<Nothing> write_segment(Call& call, const proto::SegmentRange& range) override {
    const Segment segment = WICK_TRY(objects_.segment(call.object()));
    const std::string_view data = call.message.bulk.view();
    if (range.offset() > segment.size || data.size() > segment.size - range.offset()) {
      return fail(Code::invalid,
                  fmt::format("the write goes past the end of the segment's {} bytes", segment.size));
    }
    WICK_TRY(segment.memory->write(range.offset(), data));
    return {};
  }

  Session& session_;
  PortKey key_;
  Objects objects_;
  PoolMember pool_;
  Capability pool_pass_;
  Port cluster_;
  decltype(ProcessorOptions::warm_up) warm_up_;
  bool registered_ = false;
  Threads warming_{session_.loop()};
  Threads asking_{session_.loop()};
  Server server_;
};

}  // namespace
}  // namespace process

std::unique_ptr<ProcessServer> ProcessServer::start(Session& session, process::Sandboxes& sandboxes,
                                                    const ProcessorOptions& options) {
  return std::make_unique<process::Processor>(session, sandboxes, options, random_secret(session.loop()));
}

}  // namespace wick
