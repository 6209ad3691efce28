// The simulator: machines, their disks and the network between them, on one system thread in virtual time.
// The same seed gives the same run, provided that the code takes nothing from outside its `Loop` and `Disk`
// and never depends on the order of pointers.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "platform/disk.h"
#include "wick/loop.h"

namespace wick::sim {

class MemoryDisk;

// A machine's way out, behind a queue that drops when full. A packet that is lost later has used it too.
struct Uplink {
  uint64_t bytes_per_second = 0;
  uint64_t queue_packets = 0;
  // It stalls for up to this long, after running for up to as long, as a tunnel does that loses its core.
  Duration longest_stall{};
  // A queue that counts bytes takes short packets while it drops long ones.
  uint64_t queue_bytes = UINT32_MAX;
};

// Chances are from 0 to 1, for each packet.
struct Network {
  double loss = 0;
  double duplicate = 0;
  double reorder = 0;
  double corrupt = 0;
  Duration delay = 50us;
  Duration jitter = 10us;
  uint64_t link_bytes_per_second = 1'250'000'000;  // Into each machine, behind a queue that drops when full.
  uint64_t link_queue_bytes = 2 << 20;
  size_t mtu = 1500;                         // Larger packets vanish.
  std::map<uint32_t, size_t> mtu_into = {};  // By address, for the machines that differ.
  bool (*drops)(std::span<const uint8_t> datagram) = nullptr;
  std::map<uint32_t, Uplink> uplinks = {};  // By address. Other machines send at any speed.
};

class Machine {
 public:
  virtual ~Machine() = default;

  virtual Loop& loop() = 0;
  virtual Disk& disk() = 0;
  // It is made when it is first asked for, and has faults of its own.
  virtual MemoryDisk& further_disk(size_t number) = 0;
  virtual const std::string& name() const = 0;
  virtual uint32_t ip() const = 0;

  // Starts a program: a thread that owns everything it makes, on its stack.
  virtual void start(Task program) = 0;
  // Cuts the machine off, cancels its programs, and reconnects it. Unsynced writes survive.
  virtual void kill() = 0;
  // As `kill`, but each unsynced write is kept, torn or dropped at random.
  virtual void lose_power() = 0;
  // While paused its clock runs, but not its threads or timers; packets wait in a bounded queue.
  virtual void pause() = 0;
  // As `pause`, but its clocks stop too, as a virtual machine's do. They stay behind afterwards.
  virtual void pause_with_clock() = 0;
  virtual void resume() = 0;
  // Sockets bound from now on have a new address.
  virtual void move() = 0;
  virtual void jump_wall_clock(Duration by) = 0;
  // Makes computing take time. After each of the machine's turns, `cost` says how long that took, from the
  // loop's counters for instance. Meanwhile packets wait in a queue as long as a Linux socket's.
  virtual void charge_for_work(std::function<Duration()> cost) = 0;
  // The most work that one of its turns has done, in the units of work_meter.h.
  virtual uint64_t largest_turn() const = 0;

  // Disk faults. Wiping and rolling back are for a machine that runs nothing.
  virtual void wipe_disk() = 0;
  virtual void remember_disk() = 0;
  virtual void roll_back_disk() = 0;  // To the last `remember_disk`.
  virtual void copy_disk_of(Machine& other) = 0;
  virtual void flip_disk_bits(std::string_view name_prefix, int count) = 0;
  virtual void stall_disk(Duration time) = 0;
  virtual void set_disk_capacity(uint64_t bytes) = 0;
};

class World {
 public:
  static std::unique_ptr<World> create(uint64_t seed);
  virtual ~World() = default;

  virtual Machine& add_machine(std::string name) = 0;
  // The test's own loop, which is never killed or paused. Its packets fare like any others.
  virtual Loop& loop() = 0;
  // Runs everything until `main`, a thread on `loop()`, returns. Panics if `limit` of virtual time passes.
  virtual void run(Task main, Duration limit = 1h) = 0;

  // Kernels that are opened from now on, on any machine, each get tuning values of their own, chosen by the
  // seed.
  virtual void vary_tuning() = 0;

  virtual Network& network() = 0;
  // Cuts these off from the rest; with `one_way`, only what they send. Replaces the last partition.
  virtual void partition(const std::vector<Machine*>& side, bool one_way = false) = 0;
  // Drops what `from` sends to `to`, until `heal`.
  virtual void cut_link(Machine& from, Machine& to) = 0;
  virtual void heal() = 0;

  // The sum of one counter over all machines.
  virtual int64_t total(std::string_view counter) const = 0;
  // A hash of every packet and its time so far: equal digests show an exact replay.
  virtual uint64_t digest() const = 0;
};

}  // namespace wick::sim
