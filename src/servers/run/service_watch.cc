#include "servers/run/service_watch.h"

#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "protocol/safety_times.h"

namespace wick::run {
namespace {

constexpr Duration kTick = 250ms;
constexpr int kTicksOfSilence = 6;
static_assert((kTicksOfSilence + 1) * kTick + kCacheLease + kPortLease + 1s <= 5s,
              "a service must be back within 5 s of its processor's loss, with a second to start in");

}  // namespace

void ServiceWatch::start() {
  threads_.spawn([this] {
    for (const Group& group = context_.replicas.group(kRunGroup);; context_.loop().sleep_for(kTick)) {
      if (!group.leading()) continue;
      std::erase_if(unanswered_, [&](const auto& each) { return pool_.at(each.first).services == 0; });
      Promised promised;
      for (auto& [id, processor] : pool_.all()) {
        if (processor.services > 0) tick(processor, promised);
      }
    }
  });
}

void ServiceWatch::tick(Processor& processor, Promised& promised) {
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
    const auto promise_room = [&](const Processor& other) {
      if (&other == &processor || !other.can_run(attempt->job->record)) return false;
      auto& [room, count] = promised[other.id()];
      const Need more = attempt->need + room;
      if (!other.has_room(more) || other.services + count >= kMaxServices) return false;
      room = more;
      ++count;
      return true;
    };
    if (!pool_.any_up(promise_room) || attempt->has_ended()) continue;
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
