#include "client/service/port_tenure.h"

#include "client/names/fences.h"
#include "client/service/running_attempts.h"
#include "client/service/tell_mounts.h"
#include "protocol/outage.h"
#include "protocol/retry.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

constexpr Duration kAskAboutPredecessorEvery = 25ms;
constexpr Duration kReleasePatience = 2s;
constexpr Duration kFencePatience = 3s;
constexpr uint64_t kDestroyed = UINT64_MAX;

Result<uint64_t> unless_destroyed(uint64_t generation) {
  if (generation == kDestroyed) return fail(Code::not_found, "the object has been destroyed");
  return generation;
}

}  // namespace

PortTenure::PortTenure(const Client& client, const Port& port, proto::PortProof proof)
    : client_(client), locate_(client.session.kernel()), port_(port), renewed_(client.session.loop()) {
  *tenure_.mutable_proof() = std::move(proof);
}

// An attempt that has been given up must not take the port from its own successor.
Result<proto::TenureState> PortTenure::enlist() {
  proto::Registration registration;
  *registration.mutable_proof() = tenure_.proof();
  registration.set_job(client_.login.service_job);
  const Instant deadline = client_.deadline();
  if (!client_.login.fence) return locate_.enlist(client_.login.run_pass, registration, {deadline});
  Loop& loop = client_.session.loop();
  RunningAttempts attempts(client_);
  return retry(
      {loop, kAskAboutPredecessorEvery},
      [&]() -> Result<proto::TenureState> {
        const Instant lease_ends = WICK_TRY(attempts.lease(client_.login.fence->epoch, deadline));
        return locate_.enlist(client_.login.run_pass, registration, {lease_ends});
      },
      [&](const Error& error) { return is_outage(error) && loop.now() < deadline; });
}

Result<void> PortTenure::take() {
  tenure_.set_epoch(WICK_TRY(enlist()).epoch());
  predecessor_ends_ = client_.session.loop().now() + kPortLease;
  handlers_end_ = client_.session.loop().now() + kTimeForHandlers;
  // A predecessor may share this session or job, whose other changes must outlast its fence.
  InstanceFences::of(client_).add(fence());
  for_handlers_->add(fence());
  tell_mounts(client_, InstanceNews::Kind::took_port, fence(), &mount_locks_);
  if (has_own_process(client_)) note_ = note_instance(client_.login, fence());
  for (uint64_t first = 0;;) {
    const proto::GenerationPage found = WICK_TRY(page(first, 0));
    for (int index = 0; index < found.objects_size(); ++index) {
      generations_[found.objects(index)] = found.generations(index);
    }
    if (found.objects().empty() || *found.objects().rbegin() == UINT64_MAX) return {};
    first = *found.objects().rbegin() + 1;
  }
}

proto::Tenure PortTenure::renewal() const {
  proto::Tenure renewal = tenure_;
  renewal.set_fenceable(true);
  if (client_.login.fence) {
    renewal.set_fenced_job(client_.login.service_job);
    *renewal.mutable_fence() = to_wire(*client_.login.fence);
  }
  return renewal;
}

// After a fence, the next renewal finds the predecessors gone.
bool PortTenure::is_free_to_serve(const proto::TenureState& state) {
  if (state.predecessors_gone()) return true;
  const Instant now = client_.session.loop().now();
  awaits_handlers_ |= state.predecessor_finishing();
  if (state.predecessor_finishing()) predecessor_ends_ = now + kPortLease;
  if (state.predecessor_unfenceable()) handlers_end_.reset();
  if (now < std::min(predecessor_ends_, handlers_end_.value_or(kNever))) return false;
  awaits_handlers_ = true;
  std::ignore = locate_.fence_predecessors(client_.login.run_pass, tenure_, {now + kFencePatience});
  return false;
}

Error PortTenure::keep() {
  Loop& loop = client_.session.loop();
  while (true) {
    const Instant sent = loop.now();
    const auto state = locate_.renew(client_.login.run_pass, renewal(), {sent + kPortLease});
    // While the servers do not answer, the predecessor cannot say that it is finishing.
    const Duration stall = std::max<Duration>(loop.now() - sent - (state ? kPortRenewalPeriod : 0s), 0s);
    predecessor_ends_ += stall;
    if (handlers_end_) *handlers_end_ += stall;
    if (state && !has_served_ && is_free_to_serve(*state)) has_served_ = true;
    if (state && has_served_) {
      generations_to_skip_ = state->generations_to_skip();
      if (ClockStops::of(loop).ran_since(sent)) lease_ends_ = sent + usable_part(kPortLease);
      client_.session.kernel().rely_on_clock(client_.login.run_pass.port, sent, sent + kPortLease);
      renewed_.notify_all();
    } else if (!state && !is_silence(state.error())) {
      return state.error();
    }
    loop.sleep_until(sent + (has_served_ ? kPortRenewalPeriod : kAskAboutPredecessorEvery));
  }
}

void PortTenure::keep_finishing() {
  proto::Tenure finishing = renewal();
  finishing.set_finishing(true);
  for (Loop& loop = client_.session.loop();;) {
    const Instant sent = loop.now();
    if (has_served_) std::ignore = locate_.renew(client_.login.run_pass, finishing, {sent + kPortLease});
    loop.sleep_until(sent + kPortRenewalPeriod);
  }
}

void PortTenure::release() {
  // A successor that does not hear of this waits the lease out, which is only slower.
  Loop& loop = client_.session.loop();
  is_released_ =
      !has_served_ ||
      locate_.release(client_.login.run_pass, tenure_, {loop.now() + kReleasePatience}).has_value();
  tell_mounts(client_, is_released_ ? InstanceNews::Kind::released : InstanceNews::Kind::ended, fence());
}

// A job's mount may send what a handler wrote long afterwards, so a job keeps a fence that may have been
// raised.
void PortTenure::take_fence_off() {
  mount_locks_.stop();
  note_.reset();
  for_handlers_->remove(fence());
  if (is_released_ || !has_served_ || !client_.login.gate) InstanceFences::of(client_).remove(fence());
}

Result<proto::GenerationPage> PortTenure::page(uint64_t first_object, uint32_t limit) {
  proto::GenerationQuery query;
  *query.mutable_proof() = tenure_.proof();
  query.set_first_object(first_object);
  query.set_limit(limit);
  auto found = WICK_TRY(locate_.get_generations(client_.login.run_pass, query, {client_.deadline()}));
  if (found.objects_size() != found.generations_size()) return fail(Code::corrupt, "the reply is malformed");
  return found;
}

Result<uint64_t> PortTenure::fetch(uint64_t object) {
  const proto::GenerationPage found = WICK_TRY(page(object, 1));
  return unless_destroyed(found.objects_size() == 1 && found.objects(0) == object ? found.generations(0) : 0);
}

Result<uint64_t> PortTenure::get(uint64_t object) {
  const auto found = generations_.find(object);
  return unless_destroyed(found == generations_.end() ? 0 : found->second);
}

Result<void> PortTenure::destroy(uint64_t object, uint64_t from) { return set(object, from, kDestroyed); }

Result<void> PortTenure::set(uint64_t object, uint64_t from, uint64_t to) {
  proto::GenerationChange change;
  *change.mutable_tenure() = tenure_;
  change.set_object(object);
  change.set_from(from);
  change.set_to(to);
  // The call has no deadline, because this instance must learn the outcome, or it would disagree with its
  // successors.
  const auto stored = locate_.set_generation(client_.login.run_pass, change, {kNever});
  if (!stored && stored.error().code == Code::version_conflict) return fail(Code::not_here);
  // If the outcome is unknown, the safe choice is to refuse the old capabilities.
  if (stored || stored.error().code == Code::outcome_unknown) {
    generations_[object] = std::max(generations_[object], to);
  }
  WICK_TRY(stored);
  return {};
}

}  // namespace wick
