// Unreliable datagrams.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "wick/address.h"
#include "wick/time.h"

namespace wick {

// The most that fits an MTU of 1,280, which tunnels leave, after the IPv4 and UDP headers. Datagrams are
// never fragmented: under loss, incomplete ones fill Linux's reassembly memory, which stops them all for 30
// s.
inline constexpr size_t kSafeDatagram = 1280 - 28;
// The most that fits a jumbo frame. Anything above the safe size is for paths that have been probed.
inline constexpr size_t kMaxDatagram = 9000 - 28;
// The most that Linux takes in one call.
inline constexpr size_t kMaxBurstBytes = 65535 - 28;

class Socket {
 public:
  // Runs on the loop, outside any thread. It may change the datagram in place, but not keep it.
  using Receiver = std::function<void(Address from, std::span<uint8_t> datagram)>;

  virtual ~Socket() = default;

  virtual Address address() const = 0;
  virtual void set_receiver(Receiver receiver) = 0;
  // For the receiver: how long its datagram waited on this machine, or zero if that is not known.
  virtual Duration waited() = 0;
  // From now on, datagrams from these senders are neither delayed nor dropped because of anyone else's. The
  // list replaces the last one. The receiver must not call this.
  virtual void favour(std::span<const Address> senders) = 0;

  // Never blocks; a datagram that cannot be sent is lost like any other.
  virtual void send(Address to, std::span<const uint8_t> datagram) = 0;
  // Sends `bytes` as datagrams of `size` bytes each, the last one perhaps shorter. At most `kMaxBurstBytes`
  // in all.
  virtual void send_many(Address to, std::span<const uint8_t> bytes, size_t size) = 0;
  // The same with datagrams of `each` bytes, whose `size` bytes `write` provides: perhaps later, on another
  // system thread.
  using BurstWriter = std::move_only_function<void(uint8_t* out) const>;
  virtual void send_written(Address to, size_t size, size_t each, BurstWriter write) {
    write_and_send(to, size, each, write);
  }
  // Whether some of those have yet to leave, so that what is sent next may overtake them.
  virtual bool sending() const { return false; }
  // Brackets many calls of `send`, which other cores may then share. Those datagrams may leave in any order.
  virtual void set_rush(bool /*rush*/) {}

 protected:
  void write_and_send(Address to, size_t size, size_t each, const BurstWriter& write) {
    const auto bytes = std::make_unique_for_overwrite<uint8_t[]>(size);
    write(bytes.get());
    send_many(to, {bytes.get(), size}, each);
  }
};

}  // namespace wick
