#include "platform/sim/machine_loop.h"

#include "platform/scheduler.h"

namespace wick::sim {
namespace {

// Between a machine's turns while it stays busy, so that a thread which polls lets time pass.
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
  work();
}

void MachineLoop::set_paused(bool paused) {
  paused_ = paused;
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
  scheduler().turn(clock_.now);
  in_turn_ = false;
  if (cost_) busy_until_ = clock_.now + cost_();
  schedule(clock_.now + kBusyStep);
}

// `earliest` is when to do work that is already due.
void MachineLoop::schedule(Instant earliest) {
  Instant when = scheduler().next_turn();
  if (when <= clock_.now) when = earliest;
  when = std::max(when, busy_until_);
  if (paused_ || when >= scheduled_) return;
  scheduled_ = when;
  clock_.turns.set(turn_, when);
}

}  // namespace wick::sim
