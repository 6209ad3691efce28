// Built-in network faults. `wick up` makes one small file that every node and client of the cluster maps
// into memory, so a change takes effect with their next packet, and no fault costs one load for each packet.
// Faults strike where a packet is sent, and only between the nodes' own loopback addresses.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "client/connect/folder.h"
#include "wick/linux_loop.h"

namespace wick {

// Tools that watch a cluster send from here, which no fault touches.
inline constexpr uint32_t kObserverIp = 0x7f000001;

constexpr bool is_loopback(uint32_t ip) { return ip >> 24 == 127; }

// The file's layout. All zeros is no fault.
struct Faults {
  static constexpr uint32_t kAlways = 1'000'000;  // Chances are out of this.

  std::atomic<bool> any;
  std::atomic<bool> one_way;
  std::atomic<uint32_t> loss;
  std::atomic<uint32_t> duplicate;
  std::atomic<uint32_t> reorder;
  std::atomic<uint32_t> corrupt;
  std::atomic<Duration> delay;
  std::atomic<Duration> jitter;
  // The side of the partition, by the low half of a node's IP address.
  std::array<std::atomic<bool>, 1 << 16> cut_off;

  void end_partition();
  void heal();
};

// Heals a sound file in place, since clients may have it mapped; otherwise makes a new one.
Result<void> reset_faults(const Path& path);
Result<std::shared_ptr<Faults>> map_faults_to_change(const Path& path);

// Only a cluster that `wick up` made has a faults file.
bool is_made_by_up(const Folder& folder);
// The file that a sender at this address must obey. A deployed cluster has none.
std::optional<Path> faults_file(const Folder& folder, Address sender);
// Applies to the sockets that the loop binds from now on.
Result<void> obey_faults(LinuxLoop& loop, const std::optional<Path>& path);

}  // namespace wick
