// A simulated machine's loop. It is a timer on the world's clock: when that fires, the machine takes a turn.
// Computing takes no virtual time, unless the machine is told what to charge for it.
#pragma once

#include "platform/random.h"
#include "platform/sim/wires.h"
#include "platform/timer_heap.h"

namespace wick::sim {

struct Clock {
  Instant now = Instant(1000s);  // Time does not start at zero, so that subtracting a timeout stays in range.
  TimerHeap turns;
};

class MachineLoop final : public Loop {
 public:
  MachineLoop(Clock& clock, Wires& wires, uint64_t seed);
  ~MachineLoop() override;

  Instant now() const override { return std::min(clock_.now, stopped_at_) - lost_; }
  int64_t wall_time() const override { return (now().time_since_epoch() + wall_offset_).count(); }
  Duration time_worked() const override { return worked_; }
  void fill_random(std::span<uint8_t> out) override { random_.fill(out); }
  Result<std::unique_ptr<Socket>> bind(Address address) override { return card_.bind(address.udp_port); }
  void offload(Task work) override;

  NetworkCard& card() { return card_; }
  const NetworkCard& card() const { return card_; }
  void set_paused(bool paused);
  // Stops the clock until the pause ends.
  void stop_clock() { stopped_at_ = std::min(stopped_at_, clock_.now); }
  void jump_wall_clock(Duration by) { wall_offset_ += by; }
  uint64_t largest_turn() const { return largest_turn_; }
  void charge_for_work(std::function<Duration()> cost);

 private:
  void take_turn();
  void schedule(Instant earliest);

  Clock& clock_;
  Random random_;
  Duration wall_offset_ = 1'800'000'000s;
  Instant stopped_at_ = kNever;
  Duration lost_{};  // How far this machine's clock is behind the world's.
  bool paused_ = false;
  bool in_turn_ = false;
  Instant scheduled_ = kNever;
  std::function<Duration()> cost_;
  Duration worked_{};
  Instant busy_until_;
  uint64_t largest_turn_ = 0;
  Timer turn_;
  NetworkCard card_;
};

}  // namespace wick::sim
