#include "servers/process/objects.h"

#include <ranges>
#include <set>

#include "client/leases/passes.h"
#include "client/names/instance_fences.h"
#include "client/service/gateway_stream.h"
#include "protocol/descriptor.h"
#include "protocol/locate.wick.h"
#include "protocol/shared_limit.h"
#include "servers/process/order.h"
#include "wick/entry.h"

namespace wick::process {
namespace {

constexpr size_t kMostSpawnedRunning = 256;
constexpr size_t kMostSpawnedKept = 4096;
constexpr size_t kMostLogBytesKept = 256 << 20;
constexpr size_t kMostSegments = 4096;
constexpr size_t kMostSegmentsInProcess = 64;
// Segments may take a quarter of the processor's memory.
constexpr uint64_t kMemoryShareOfSegments = 4;
constexpr Duration kOwnerCheckInterval = 1s;
constexpr const char* kGatewayName = "gateway";

std::unexpected<Error> no_such_object() {
  return fail(Code::not_found, "the processor no longer has this process or segment");
}

uint64_t account_of(const std::string& pass) {
  return sequence_of(Capability::from_wire(pass).value_or(Capability()).object);
}

}  // namespace

Result<std::shared_ptr<Process>> Objects::prepare(const proto::Descriptor& descriptor,
                                                  std::optional<Fence> fence, uint64_t job) {
  Order order = WICK_TRY(read_order(descriptor, node_, fence));
  order.login.job = job;
  order.login.gate = std::make_shared<OutputGate>(session_);
  order.login.instances = std::make_shared<InstanceFences>();
  WICK_TRY(add_segments(descriptor, order));
  WICK_TRY(add_gateway(descriptor, order));
  return std::make_shared<Process>(session_, sandboxes_, std::move(order));
}

void Objects::start(uint64_t object, std::shared_ptr<Process> process) {
  process->start();
  objects_[object] = {.process = std::move(process)};
}

void Objects::follow_job(uint64_t epoch, uint64_t generation) {
  const auto found = objects_.find(epoch);
  if (found != objects_.end()) found->second.generation = std::max(found->second.generation, generation);
}

Result<Capability> Objects::spawn(const std::string& owner, const proto::Descriptor& descriptor,
                                  std::optional<Fence> fence) {
  trim_spawned();
  SharedLimit running{kMostSpawnedRunning};
  for (const auto& [number, object] : objects_) {
    if (number >= kFirstOwnObject && object.process && !object.process->ending())
      running.count(1, object.owner == owner);
  }
  if (running.room() == 0) {
    return fail(Code::no_space,
                fmt::format("{} already runs {} spawned processes: wait for some, or submit a job", node_,
                            running.total));
  }
  std::shared_ptr<Process> process = WICK_TRY(prepare(descriptor, fence));
  process->lose_at_recovery();
  start(next_object_, std::move(process));
  return hand_out(owner);
}

Result<Capability> Objects::make_segment(const std::string& owner, uint64_t size) {
  SharedLimit segments{kMostSegments};
  SharedLimit bytes{sandboxes_.memory() / kMemoryShareOfSegments};
  for (const auto& [number, object] : objects_) {
    if (!object.segment.memory) continue;
    const bool is_own = account_of(object.owner) == account_of(owner);
    segments.count(1, is_own);
    bytes.count(object.segment.size, is_own);
  }
  if (segments.room() == 0)
    return fail(Code::no_space,
                fmt::format("{} already has {} segments: destroy some", node_, segments.total));
  if (size > bytes.room())
    return fail(Code::no_space,
                fmt::format("{} has room for {} more bytes of segments", node_, bytes.room()));
  auto memory = WICK_TRY(sandboxes_.make_segment(next_object_, size));
  objects_[next_object_] = {.segment = {std::move(memory), size}};
  return hand_out(owner);
}

Capability Objects::hand_out(const std::string& owner) {
  objects_.at(next_object_).owner = owner;
  if (watcher_.size() == 0) watcher_.spawn([this] { watch_owners(); });
  return mint_.make(port_, next_object_++, 0);
}

void Objects::watch_owners() {
  for (;;) {
    session_.loop().sleep_for(kOwnerCheckInterval);
    trim_spawned();
    std::set<std::string> distinct;
    for (const auto& [number, object] : objects_) {
      const bool idle = object.process && object.process->ending();
      if (!object.owner.empty() && !idle) distinct.insert(object.owner);
    }
    if (distinct.empty()) return;
    const std::vector owners(distinct.begin(), distinct.end());
    std::ignore = parallel_for(session_.loop(), owners.size(), owners.size(), [&](size_t index) {
      if (is_revoked(check_pass(session_, owners[index], ObjectKind::run_pass))) {
        const bool removed = has_been_removed(account_of(owners[index]));
        std::erase_if(objects_, [&](const auto& each) {
          const Object& object = each.second;
          if (object.owner != owners[index]) return false;
          if (object.process && !object.process->ending())
            discard(object.process, "its owner's login was revoked");
          return removed;
        });
      }
      return Result<void>();
    });
  }
}

bool Objects::has_been_removed(uint64_t account) {
  proto::Account sought;
  sought.set_number(account);
  const auto found = proto::LocateStub(session_.kernel())
                         .find_account(pool_pass_, sought, {session_.loop().now() + kOwnerCheckInterval});
  return !found && found.error().code == Code::not_found;
}

// A process that is dropped before its end would leave its segments grown and its files unsettled.
void Objects::discard(const std::shared_ptr<Process>& process, std::string reason) {
  process->kill(proto::Ending::KILLED, std::move(reason));
  discarded_.spawn([process] { process->wait(); });
}

void Objects::kill_all(const std::string& reason) {
  for (const auto& [number, object] : objects_) {
    if (object.process) object.process->kill(proto::Ending::KILLED, reason);
  }
}

Result<std::shared_ptr<Process>> Objects::process(uint64_t object) const {
  const auto found = objects_.find(object);
  if (found == objects_.end() || !found->second.process) return fail(Code::invalid, "this is not a process");
  return found->second.process;
}

Result<Segment> Objects::segment(uint64_t object) const {
  const auto found = objects_.find(object);
  if (found == objects_.end() || !found->second.segment.memory)
    return fail(Code::invalid, "this is not a segment");
  return found->second.segment;
}

Result<uint64_t> Objects::get(uint64_t object) {
  if (object == kPoolObject || object == kSpawnObject) return 0;
  const auto found = objects_.find(object);
  if (found == objects_.end()) return no_such_object();
  return found->second.generation;
}

// Nothing can take a mapped segment away from a process, so revoking one kills those that were given it.
Result<void> Objects::raise(uint64_t object, uint64_t from) {
  Object& revoked = *WICK_TRY(at_generation(object, from));
  ++revoked.generation;
  if (!revoked.segment.memory) return {};
  std::vector<std::shared_ptr<Process>> holders;
  for (const auto& [number, each] : objects_) {
    if (each.process && each.process->was_given(*revoked.segment.memory)) holders.push_back(each.process);
  }
  for (const auto& process : holders) process->kill(proto::Ending::KILLED, "one of its segments was revoked");
  for (const auto& process : holders) process->wait_for_exit();
  return {};
}

Result<void> Objects::destroy(uint64_t object, uint64_t from) {
  const std::shared_ptr<Process> process = WICK_TRY(at_generation(object, from))->process;
  forget(object);
  if (!process) return {};
  discard(process, "it was destroyed");
  process->wait();
  if (process->in_doubt()) return change_in_doubt();
  return {};
}

Result<void> Objects::add_gateway(const proto::Descriptor& descriptor, Order& order) {
  if (!has_gateway(descriptor)) return {};
  if (std::ranges::count(descriptor.segments(), kGatewayName, &proto::SegmentMapping::name) > 0)
    return fail(Code::invalid, "a process that is given a service cannot have a segment named gateway");
  std::vector<Port> callable;
  for (const std::string& service : descriptor.callable())
    callable.push_back(WICK_TRY(Capability::from_wire(service)).port);
  Client client{
      session_,
      {.file_pass = order.login.file_pass, .gate = order.login.gate, .instances = order.login.instances}};
  // Services ask the run service about a caller's fence, and that knows only attempts.
  if (order.login.fence && order.login.fence->slot < kFirstSpawnedSlot)
    client.login.fence = order.login.fence;
  client.login.service_job = descriptor.service_job();
  if (!descriptor.run_pass().empty())
    client.login.run_pass = WICK_TRY(Capability::from_wire(descriptor.run_pass()));
  proto::Plan::Segment& shown = *order.plan.add_segments();
  shown.set_name(kGatewayName);
  shown.set_id(next_object_++);
  order.plan.add_environment(fmt::format("{}=/segments/{}", kGatewayVariable, kGatewayName));
  order.gateway = WICK_TRY(sandboxes_.make_gateway(shown.id(), client, std::move(callable)));
  return {};
}

Result<void> Objects::add_segments(const proto::Descriptor& descriptor, Order& order) {
  if (descriptor.segments().size() > int{kMostSegmentsInProcess}) {
    return fail(Code::too_large,
                fmt::format("a process can be given at most {} segments", kMostSegmentsInProcess));
  }
  for (const proto::SegmentMapping& mapping : descriptor.segments()) {
    WICK_TRY(check_name(mapping.name()));
    if (std::ranges::count(descriptor.segments(), mapping.name(), &proto::SegmentMapping::name) > 1) {
      return fail(Code::invalid, "two segments are named " + quoted_name(mapping.name()));
    }
    const Capability capability = WICK_TRY(Capability::from_wire(mapping.capability()));
    if (capability.port != port_) {
      return fail(Code::invalid, fmt::format("segment {} is not on {}", quoted_name(mapping.name()), node_));
    }
    const uint64_t generation = WICK_TRY(get(capability.object));
    WICK_TRY(mint_.verify(capability, generation));
    WICK_TRY(require_rights(capability, kRead));
    const Segment given = WICK_TRY(segment(capability.object));
    order.segments.push_back(given.memory);
    proto::Plan::Segment& shown = *order.plan.add_segments();
    shown.set_name(mapping.name());
    shown.set_size(given.size);
    shown.set_id(capability.object);
    shown.set_writable(capability.allows(kWrite));
  }
  return {};
}

Result<Objects::Object*> Objects::at_generation(uint64_t object, uint64_t generation) {
  if (object < kFirstOwnObject) return fail(Code::invalid, "this object belongs to the run service");
  const auto found = objects_.find(object);
  if (found == objects_.end()) return no_such_object();
  if (found->second.generation != generation)
    return fail(Code::bad_capability, "the capability has been revoked");
  return &found->second;
}

void Objects::trim_spawned() {
  size_t kept = 0;
  size_t log_bytes = 0;
  std::vector<uint64_t> too_old;
  for (const auto& [number, object] : objects_ | std::views::reverse) {
    if (!object.process || number < kFirstOwnObject) continue;
    if (const auto& ending = object.process->ending()) {
      log_bytes += ending->out().size() + ending->err().size();
      if (++kept > kMostSpawnedKept || log_bytes > kMostLogBytesKept) too_old.push_back(number);
    }
  }
  for (const uint64_t number : too_old) forget(number);
}

}  // namespace wick::process
