// The serving half of a kernel: it answers hellos, owns the servers' ends of channels, and keeps their number
// and their memory within the limits.
//
// Forgetting a channel is always safe, because its keys go with it: no copy of its requests can be read
// again.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <unordered_map>

#include "kernel/cookies.h"
#include "kernel/greeter.h"
#include "kernel/hello_budget.h"
#include "kernel/inbox.h"
#include "kernel/server_channel.h"

namespace wick::kernel {

// Bytes held for clients.
struct Usage {
  size_t assembling = 0;
  size_t requests = 0;
  size_t replies = 0;
};

class Acceptor {
 public:
  Acceptor(Host& host, const KernelLimits& limits);
  ~Acceptor();

  std::unique_ptr<Listener> listen(const PortKey& key);

  // Both return false for a packet that they refuse.
  bool on_hello(Address from, ChannelId id, std::string_view datagram);
  bool on_sealed(Address from, ChannelId id, std::span<uint8_t> datagram);

  Host& host() { return host_; }
  const KernelLimits& limits() const { return limits_; }
  Usage& usage() { return usage_; }

  // Null if the request's channel is gone.
  ServerChannel* find(const Origin& origin);
  uint64_t enrol(ServerChannel& channel);
  void strike_off(uint64_t serial) { by_serial_.erase(serial); }

  bool has_room(size_t request_size);
  bool reserve_assembly(size_t size);

 private:
  bool afford_hello(Address from, ChannelId id, std::optional<Cookie> cookie);
  std::shared_ptr<Inbox> open_inbox(const Port& port) const;
  void open_channel(const Greeter::Hello& hello, Welcome welcome);
  void limit_strangers();
  void tidy_soon();
  void tidy();

  Host& host_;
  KernelLimits limits_;
  Usage usage_;
  std::map<Port, std::weak_ptr<Inbox>> inboxes_;
  uint64_t next_serial_ = 1;
  std::unordered_map<uint64_t, ServerChannel*> by_serial_;
  std::unordered_map<ChannelId, std::unique_ptr<ServerChannel>> channels_;
  // The channels opened most recently, oldest first. All unconfirmed ones are among them.
  std::deque<ChannelId> newcomers_;
  HelloBudget unproven_hellos_;
  HelloBudget proven_hellos_;
  Cookies cookies_;
  Instant last_tidied_;
  Timer tidy_timer_;
  Greeter greeter_;
};

}  // namespace wick::kernel
