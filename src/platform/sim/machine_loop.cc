#include "platform/sim/machine_loop.h"

#include "platform/scheduler.h"
#include "platform/sim/work_meter.h"

namespace wick::sim {
namespace {

// A busy machine's turns are this far apart, so that time passes even while a thread polls.
constexpr Duration kBusyStep = 1us;
constexpr Duration kOffloadDelay = 20us;

}  // namespace

MachineLoop::MachineLoop(Clock& clock, Wires& wires, uint64_t seed)
    : clock_(clock), random_(seed), turn_(*this, [this] { take_turn(); }), card_(wires, *this) {
  scheduler().on_new_work([this] {
    if (!in_turn_) schedule(clock_.now);
  });
}

MachineLoop::~MachineLoop() {
  if (turn_.running()) clock_.turns.remove(turn_);
}

void MachineLoop::offload(Task work) {
  sleep_for(kOffloadDelay);
  const Unmetered elsewhere;
  work();
}

void MachineLoop::set_paused(bool paused) {
  paused_ = paused;
  if (!paused && stopped_at_ != kNever) lost_ += clock_.now - std::exchange(stopped_at_, kNever);
  card_.set_paused(paused);
  schedule(clock_.now);
}

void MachineLoop::charge_for_work(std::function<Duration()> cost) {
  cost_ = std::move(cost);
  card_.read_as_linux_does();
}

void MachineLoop::take_turn() {
  scheduled_ = kNever;
  if (paused_) return;
  in_turn_ = true;
  const uint64_t before = work_done;
  scheduler().turn(now());
  largest_turn_ = std::max(largest_turn_, work_done - before);
  in_turn_ = false;
  if (cost_) {
    busy_until_ = clock_.now + cost_();
    worked_ += busy_until_ - clock_.now;
  }
  schedule(clock_.now + kBusyStep);
}

// `earliest` is when to do work that is already due.
void MachineLoop::schedule(Instant earliest) {
  Instant when = scheduler().next_turn();
  if (when == kNever) return;
  when = when <= now() ? earliest : when + lost_;
  when = std::max(when, busy_until_);
  if (paused_ || when >= scheduled_) return;
  scheduled_ = when;
  clock_.turns.set(turn_, when);
}

}  // namespace wick::sim
