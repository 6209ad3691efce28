#include "platform/sim/world.h"

#include <sodium.h>

#include "platform/scheduler.h"
#include "platform/sim/machine_loop.h"
#include "platform/sim/memory_disk.h"
#include "wick/threads.h"

namespace wick::sim {
namespace {

class SimulatedMachine final : public Machine {
 public:
  SimulatedMachine(std::string name, Clock& clock, Wires& wires, uint64_t seed)
      : name_(std::move(name)), loop_(clock, wires, seed), disk_(loop_), programs_(loop_) {}

  const std::string& name() const override { return name_; }
  MachineLoop& loop() override { return loop_; }
  Disk& disk() override { return disk_; }
  MemoryDisk& further_disk(size_t number) override {
    return further_disks_.try_emplace(number, loop_).first->second;
  }
  uint32_t ip() const override { return loop_.card().ip(); }

  void start(Task program) override { programs_.spawn(std::move(program)); }

  void kill() override {
    loop_.card().set_plugged(false);
    programs_.cancel();
    loop_.card().set_plugged(true);
    resume();
  }

  void lose_power() override {
    kill();
    disk_.lose_power();
    for (auto& [number, disk] : further_disks_) disk.lose_power();
  }

  void pause() override { loop_.set_paused(true); }
  void pause_with_clock() override {
    loop_.set_paused(true);
    loop_.stop_clock();
  }
  void resume() override { loop_.set_paused(false); }
  void move() override { loop_.card().take_new_ip(); }
  void jump_wall_clock(Duration by) override { loop_.jump_wall_clock(by); }
  void charge_for_work(std::function<Duration()> cost) override { loop_.charge_for_work(std::move(cost)); }
  uint64_t largest_turn() const override { return loop_.largest_turn(); }

  void wipe_disk() override { disk_.wipe(); }
  void remember_disk() override { disk_.remember(); }
  void roll_back_disk() override { disk_.roll_back(); }
  void copy_disk_of(Machine& other) override { disk_.copy(dynamic_cast<MemoryDisk&>(other.disk())); }
  void flip_disk_bits(std::string_view name_prefix, int count) override {
    disk_.flip_bits(name_prefix, count);
  }
  void stall_disk(Duration time) override { disk_.stall(time); }
  void set_disk_capacity(uint64_t bytes) override { disk_.set_capacity(bytes); }

 private:
  std::string name_;
  MachineLoop loop_;
  MemoryDisk disk_;
  std::map<size_t, MemoryDisk> further_disks_;
  Threads programs_;
};

class SimulatedWorld final : public World {
 public:
  explicit SimulatedWorld(uint64_t seed)
      : seeds_(seed), wires_(seeds_.next()), loop_(clock_, wires_, seeds_.next()) {}

  // Programs may refer to other machines, so all end before any machine goes.
  ~SimulatedWorld() override {
    for (const auto& machine : machines_) machine->kill();
  }

  Machine& add_machine(std::string name) override {
    Machine& machine = *machines_.emplace_back(
        std::make_unique<SimulatedMachine>(std::move(name), clock_, wires_, seeds_.next()));
    machine.loop().scheduler().varies_tuning = loop_.scheduler().varies_tuning;
    return machine;
  }

  void vary_tuning() override {
    loop_.scheduler().varies_tuning = true;
    for (const auto& machine : machines_) machine->loop().scheduler().varies_tuning = true;
  }

  Loop& loop() override { return loop_; }

  void run(Task main, Duration limit) override {
    const Instant end = clock_.now + limit;
    Threads thread(loop_);
    thread.spawn(std::move(main));
    while (thread.size() > 0) {
      const Instant next = clock_.turns.earliest();
      if (next == kNever) panic("the simulation is stuck: every thread waits, and no timer is set");
      if (next > end) panic("the simulation ran past its limit of virtual time");
      clock_.now = next;
      clock_.turns.fire(next);
    }
  }

  Network& network() override { return wires_.conditions; }

  void partition(const std::vector<Machine*>& side, bool one_way) override {
    heal();
    wires_.one_way = one_way;
    for (const Machine* machine : side) wires_.cards.at(machine->ip())->set_partitioned(true);
  }

  void cut_link(Machine& from, Machine& to) override { wires_.cut_links.emplace(from.ip(), to.ip()); }

  void heal() override {
    wires_.cut_links.clear();
    for (const auto& machine : machines_) machine->loop().card().set_partitioned(false);
  }

  int64_t total(std::string_view counter) const override {
    const auto value_on = [counter](const Loop& loop) -> int64_t {
      const auto found = loop.counters().find(counter);
      return found == loop.counters().end() ? 0 : found->second;
    };
    int64_t sum = value_on(loop_);
    for (const auto& machine : machines_) sum += value_on(machine->loop());
    return sum;
  }

  uint64_t digest() const override { return wires_.digest; }

 private:
  Random seeds_;
  Clock clock_;
  Wires wires_;
  MachineLoop loop_;
  std::vector<std::unique_ptr<SimulatedMachine>> machines_;
};

}  // namespace

std::unique_ptr<World> World::create(uint64_t seed) {
  WICK_CHECK(sodium_init() >= 0);
  return std::make_unique<SimulatedWorld>(seed);
}

}  // namespace wick::sim
