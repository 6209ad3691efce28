// The receiving half of a UDP socket. It takes datagrams in batches, and knows how long each has waited.
//
// Linux keeps one queue for a socket, first come first served, and drops what does not fit. So each favoured
// sender gets a lane: a further socket at the same address, connected to that sender.
#pragma once

#include <map>
#include <memory>

#include "platform/linux/arrival_clock.h"
#include "platform/linux/arrivals.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/hot_socket.h"
#include "platform/linux/spare_cores.h"
#include "platform/socket.h"
#include "wick/linux_loop.h"

namespace wick {

// Not yet bound, with large buffers.
Descriptor make_udp_socket();

class UdpIntake {
 public:
  UdpIntake(LinuxLoop& loop, int socket, Address address, HotSocket& hot, SpareCores& cores);
  ~UdpIntake();

  // As in `Socket`.
  void set_receiver(Socket::Receiver receiver) { receiver_ = std::move(receiver); }
  Duration waited();
  void favour(std::span<const Address> senders);

 private:
  class Lane;

  Descriptor connect_to(Address sender);
  bool deliver(std::span<const Arrival> arrivals);

  LinuxLoop& loop_;
  int socket_;
  Address address_;
  HotSocket& hot_;
  SpareCores& cores_;
  Socket::Receiver receiver_;
  bool* destroyed_ = nullptr;
  bool stamping_ = false;
  Duration arrived_{};     // On the wall clock; zero if not known.
  Instant arrived_after_;  // When its socket was last seen empty.
  ArrivalClock clock_;
  Arrivals arrivals_;
  std::unique_ptr<Lane> common_;
  std::map<Address, std::pair<Descriptor, std::unique_ptr<Lane>>> favoured_;
};

}  // namespace wick
