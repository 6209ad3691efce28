#include "servers/run/service_watch.h"

#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "protocol/safety_times.h"

namespace wick::run {
namespace {

constexpr Duration kTick = 250ms;
constexpr int kTicksOfSilence = 6;
// By then the others are asked, and they have as long again to answer.
constexpr int kTicksUntilDoubt = kTicksOfSilence / 2;
constexpr int kPromptRounds = 2;
constexpr size_t kOthersAsked = 4;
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
      std::erase_if(troubles_, [&](const auto& each) { return pool_.at(each.first).services == 0; });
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

Result<proto::Prepared> ServiceWatch::probe(uint64_t id, const proto::Launch& launch, Duration patience) {
  const Processor& processor = pool_.at(id);
  // A hint starts a slow handshake afresh.
  if (troubles_[id].unanswered <= 1)
    context_.kernel().hint(processor.port, Address::unpack(processor.record.address()));
  return proto::ProcessStub(context_.kernel())
      .prepare(processor.capability(kPoolObject), launch, {context_.loop().now() + patience});
}

void ServiceWatch::ask_for_life(uint64_t id) {
  const bool others_did_better = troubles_[id].others_do_better;
  const Result<proto::Prepared> answer = probe(id, {}, kTicksOfSilence * kTick);
  if (!answer) return;
  // Its next pulse would come too late.
  if (answer->cut_off() && !std::exchange(pool_.at(id).cut_off, true)) pool_.update(pool_.at(id));
  Trouble& trouble = troubles_[id];
  if (!answer->cut_off() || !trouble.cut_off) trouble = {.number = ++troubles_begun_};
  trouble.unanswered = 0;
  trouble.cut_off = answer->cut_off();
  if (answer->has_cut_off_from()) trouble.group = answer->cut_off_from();
  trouble.stays_cut_off = trouble.others_do_better && others_did_better &&
                          (!trouble.was_shared || trouble.rounds > kTicksOfSilence);
}

// If the others were in trouble too, the processor gets its whole time again, since they recover one by one.
void ServiceWatch::note_better(Trouble& trouble) {
  if (trouble.others_do_better) return;
  if (trouble.rounds <= kPromptRounds || trouble.was_shared) {
    trouble.others_do_better = true;
  } else {
    trouble = {
        .number = ++troubles_begun_, .cut_off = trouble.cut_off, .group = trouble.group, .was_shared = true};
  }
}

// A few are asked, since some may have gone with it.
void ServiceWatch::ask_others(uint64_t id, Trouble& trouble) {
  ++trouble.rounds;
  std::vector<uint64_t> others;
  std::ignore = pool_.any_up([&](const Processor& other) {
    if (other.id() != id) others.push_back(other.id());
    return false;
  });
  proto::Launch launch;
  if (trouble.group) launch.set_tries_group(*trouble.group);
  for (size_t asked = 0; asked < kOthersAsked && !others.empty(); ++asked, others.pop_back()) {
    std::swap(others.back(), others[context_.loop().random_below(others.size())]);
    threads_.spawn([this, id, launch, other = others.back(), number = trouble.number] {
      const Result<proto::Prepared> answer = probe(other, launch, kTicksUntilDoubt * kTick);
      if (answer && !answer->missed_group() && troubles_[id].number == number) note_better(troubles_[id]);
    });
  }
}

void ServiceWatch::tick(Processor& processor) {
  attempts_.note_lasting_services(processor);
  Trouble& trouble = troubles_[processor.id()];
  threads_.spawn([this, id = processor.id()] { ask_for_life(id); });
  if (++trouble.unanswered > kTicksUntilDoubt || trouble.cut_off) ask_others(processor.id(), trouble);
  const bool silent =
      trouble.stays_cut_off || (trouble.unanswered > kTicksOfSilence && trouble.others_do_better);
  if (!silent && !processor.record.draining()) return;

  for (const auto& [slot, epoch] : std::map(processor.epochs)) {
    const std::shared_ptr<Placement> attempt = attempts_.find(epoch);
    if (!attempt || attempt->need.kind != Need::Kind::service) continue;
    // A service stays if no other processor would take it, since it may still be serving where it is.
    if (attempt->has_ended() || !keep_room_elsewhere(*attempt)) continue;
    if (silent) {
      processor.answering = false;
      pool_.update(processor);
      attempts_.lose(attempt, trouble.stays_cut_off ? "was cut off from a server" : "went silent");
    } else if (!attempt->stopping()) {
      attempts_.stop(epoch, proto::WAITING);
    }
  }
}

}  // namespace wick::run
