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

#include "kernel/clock/clock_check.h"
#include "kernel/secure/cookies.h"
#include "kernel/secure/handshake_responder.h"
#include "kernel/secure/hello_budget.h"
#include "kernel/serving/inbox.h"
#include "kernel/serving/pacer.h"
#include "kernel/serving/server_channel.h"

namespace wick::kernel {

// Bytes held for clients.
struct Usage {
  size_t assembling = 0;
  size_t requests = 0;
  size_t replies = 0;
};

// See `Resolver::class_of`.
using Classifier =
    std::function<std::optional<Urgency>(const Capability&, Operation, const Capability* pass)>;

class Acceptor {
 public:
  // `greeted` is told of each hello that will be answered.
  Acceptor(Endpoint& endpoint, const KernelLimits& limits, const ClockCheck& clock_check,
           std::function<void(Instant)> greeted);
  ~Acceptor();

  std::unique_ptr<Listener> listen(const PortKey& key);

  // See `Listener::is_sending`.
  bool is_sending(const Inbox& inbox) const;
  // Says goodbye on the port's channels, and forgets them.
  void hang_up(const Inbox& inbox);

  // The port's inbox, which is made if there is none.
  std::shared_ptr<Inbox> inbox_of(const Port& port);

  // False for a packet that it refuses, which any but a hello or a client's sealed packet is.
  bool receive(Address from, const Prefix& prefix, std::span<uint8_t> datagram);

  Endpoint& endpoint() { return endpoint_; }
  const KernelLimits& limits() const { return limits_; }
  const ClockCheck& clock_check() const { return clock_check_; }
  Usage& usage() { return usage_; }
  Pacer& pacer() { return pacer_; }

  void set_classifier(Classifier classifier) { classifier_ = std::move(classifier); }
  // A caller may ask for a lower class than its capability has, but not for a higher.
  Urgency class_of(const Request& request) const;

  // Null if the request's channel is gone.
  ServerChannel* find(const Origin& origin);
  uint64_t enrol(ServerChannel& channel);
  void strike_off(uint64_t serial) { by_serial_.erase(serial); }

  bool has_room(size_t request_size);
  bool reserve_assembly(size_t size);

 private:
  bool on_hello(Address from, ChannelId id, std::string_view datagram);
  bool on_sealed(Address from, ChannelId id, std::span<uint8_t> datagram);
  bool invite(Inbox& inbox, ChannelId id, Instant now);
  bool afford_hello(Address from, ChannelId id, std::optional<Cookie> cookie);
  std::shared_ptr<Inbox> open_inbox(const Port& port) const;
  void open_channel(const HandshakeResponder::Hello& hello, Welcome welcome);
  void limit_strangers();
  void tidy_soon();
  void tidy();

  Endpoint& endpoint_;
  const ClockCheck& clock_check_;  // The first loop's.
  std::function<void(Instant)> greeted_;
  KernelLimits limits_;
  Usage usage_;
  Pacer pacer_{endpoint_.loop(), endpoint_.tuning()};
  Classifier classifier_;
  std::map<Port, std::weak_ptr<Inbox>> inboxes_;
  uint64_t next_serial_ = 1;
  std::unordered_map<uint64_t, ServerChannel*> by_serial_;
  std::unordered_map<ChannelId, std::unique_ptr<ServerChannel>> channels_;
  // The channels opened most recently, oldest first. All unconfirmed ones are among them.
  std::deque<ChannelId> newcomers_;
  HelloBudget unproven_hellos_;
  // This is for favoured peers' unproven hellos, so that a crowd of clients cannot use it up.
  HelloBudget favoured_hellos_;
  HelloBudget proven_hellos_;
  Cookies cookies_;
  Instant last_tidied_;
  Timer tidy_timer_;
  HandshakeResponder responder_;
};

}  // namespace wick::kernel
