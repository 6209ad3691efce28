#include "servers/run/service_watch.h"

#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "protocol/safety_times.h"

namespace wick::run {
namespace {

constexpr Duration kTick = 250ms;
constexpr int kTicksOfSilence = 6;
constexpr Duration kTimeToRestart = 2s;
static_assert((kTicksOfSilence + 1) * kTick + kCacheLease + kPortLease + 1s <= 5s,
              "a service must be back within 5 s of its processor's loss, with a second to start in");
static_assert(kServiceUnitsLease + kPortLease + 1s <= 5s, "so must one that waits for its own units");
static_assert(kServiceUnitsUsable - kServiceUnitsRenewal >= kTicksOfSilence * kTick,
              "a service's units must outlast any silence that would not have moved it");

}  // namespace

void ServiceWatch::start() {
  threads_.spawn([this] {
    for (const Group& group = context_.replicas.group(kRunGroup);; context_.loop().sleep_for(kTick)) {
      if (!group.leading()) continue;
      std::erase_if(unanswered_, [&](const auto& each) { return pool_.at(each.first).services == 0; });
      end_unused_promises();
      for (auto& [id, processor] : pool_.all()) {
        if (processor.services > 0) tick(processor);
      }
    }
  });
}

// A service that can start again does so as soon as its last attempt has gone, or its pause has ended.
void ServiceWatch::end_unused_promises() {
  bool has_ended_any = false;
  for (const auto& [id, promise] : std::map(pool_.promises())) {
    const auto& running = promise.job->running;
    const std::shared_ptr<Placement> attempt =
        running.empty() ? nullptr : attempts_.find(running.begin()->second);
    const bool pauses =
        !promise.job->finished() && context_.loop().now() < promise.job->not_before + kTimeToRestart;
    if (attempt ? attempt->stopping() || attempt->has_ended() : pauses) continue;
    pool_.end_promise(id);
    has_ended_any = true;
  }
  if (has_ended_any) attempts_.dispatch();
}

bool ServiceWatch::keep_room_elsewhere(const Placement& attempt) {
  const uint64_t job = attempt.job->id();
  pool_.end_promise(job);
  return pool_.any_up([&](const Processor& other) {
    if (other.id() == attempt.processor() || !other.can_run(attempt.job->record) ||
        !other.has_room(attempt.need))
      return false;
    pool_.promise(job, {other.id(), attempt.need, attempt.job});
    return true;
  });
}

void ServiceWatch::tick(Processor& processor) {
  attempts_.note_lasting_services(processor);
  const bool silent = ++unanswered_[processor.id()] > kTicksOfSilence || processor.cut_off;
  context_.kernel().hint(processor.port, Address::unpack(processor.record.address()));
  threads_.spawn([this, id = processor.id(), server = processor.capability(kPoolObject)] {
    const Instant deadline = context_.loop().now() + kTicksOfSilence * kTick;
    const auto answer = proto::ProcessStub(context_.kernel()).prepare(server, {}, {deadline});
    if (!answer) return;
    unanswered_.erase(id);
    // Its next pulse would come too late.
    if (answer->cut_off() && !std::exchange(pool_.at(id).cut_off, true)) pool_.update(pool_.at(id));
  });
  if (!silent && !processor.record.draining()) return;

  for (const auto& [slot, epoch] : std::map(processor.epochs)) {
    const std::shared_ptr<Placement> attempt = attempts_.find(epoch);
    if (!attempt || attempt->need.kind != Need::Kind::service) continue;
    // A service stays if no other processor would take it, since it may still be serving where it is.
    if (attempt->has_ended() || !keep_room_elsewhere(*attempt)) continue;
    if (silent) {
      processor.answering = false;
      pool_.update(processor);
      attempts_.lose(attempt, processor.cut_off ? "was cut off from a server" : "went silent");
    } else if (!attempt->stopping()) {
      attempts_.stop(epoch, proto::WAITING);
    }
  }
}

}  // namespace wick::run
