// The kernel's two halves on one socket: routes for the calls that it makes, and an acceptor for those it
// takes.
#include "wick/kernel.h"

#include <unordered_map>

#include "kernel/acceptor.h"
#include "kernel/transaction.h"

namespace wick {
namespace kernel {
namespace {

constexpr Duration kTidyGap = 60s;

class SocketKernel final : public Kernel {
 public:
  SocketKernel(Loop& loop, std::unique_ptr<Socket> socket, const KernelLimits& limits)
      : host_(loop, std::move(socket)),
        acceptor_(host_, limits),
        client_{host_, limits.packets_per_key},
        tidy_timer_(loop, [this] { tidy(); }),
        lookups_{nullptr, Threads(loop)} {
    host_.socket().set_receiver([this](Address from, std::span<uint8_t> datagram) {
      ++host_.counters().packets_received;
      host_.counters().bytes_received += std::ssize(datagram);
      if (!receive(from, datagram)) ++host_.counters().packets_refused;
    });
  }

  Loop& loop() override { return host_.loop(); }
  Address address() const override { return host_.address(); }

  Result<Message> trans(const Capability& capability, Operation operation, Message request,
                        const CallOptions& options) override {
    if (request.body.size() + request.bulk.size() > kMaxMessageSize) {
      return fail(Code::too_large, "the request is larger than the limit of 65 MiB; send it in parts");
    }
    ++host_.counters().calls;
    Route& route = route_to(options.to ? *options.to : capability.port);
    Result<Message> reply = Transaction(host_, route, capability, operation, request, options).run();
    if (!reply && reply.error().code == Code::outcome_unknown) ++host_.counters().unknown_outcomes;
    return reply;
  }

  std::unique_ptr<Listener> listen(const PortKey& key) override { return acceptor_.listen(key); }

  void set_resolver(Resolver* resolver) override {
    lookups_.threads.cancel();
    lookups_.resolver = resolver;
    for (auto& [port, route] : routes_) route.on_resolver_replaced();
  }

  void hint(const Port& port, Address address) override { route_to(port).hint(address); }
  void warm(const Port& port) override { route_to(port).warm(); }
  void favour(std::vector<Address> peers) override { host_.favour(std::move(peers)); }

 private:
  Route& route_to(const Port& port) {
    const auto [entry, added] = routes_.try_emplace(port, client_, lookups_, port);
    if (added && !tidy_timer_.running()) tidy_timer_.start(loop().now() + kTidyGap);
    return entry->second;
  }

  bool receive(Address from, std::span<uint8_t> datagram) {
    const std::optional<Prefix> prefix = read_prefix(view_of(datagram));
    if (!prefix) return false;
    if (prefix->type == PacketType::to_server) return acceptor_.on_sealed(from, prefix->channel, datagram);
    if (prefix->type == PacketType::hello)
      return acceptor_.on_hello(from, prefix->channel, view_of(datagram));

    const auto entry = client_.channels.find(prefix->channel);
    if (entry == client_.channels.end()) return false;
    ClientChannel& channel = *entry->second;
    switch (prefix->type) {
      case PacketType::to_client:
        return channel.receive(datagram);
      case PacketType::welcome:
        return channel.on_welcome(view_of(datagram));
      case PacketType::cookie:
        return channel.on_cookie(view_of(datagram));
      case PacketType::other_version:
      case PacketType::no_such_port:
      case PacketType::no_such_channel:
        channel.on_hint(prefix->type, datagram[kPrefixSize]);
        return true;
      default:
        return false;
    }
  }

  void tidy() {
    const Instant now = loop().now();
    for (auto entry = routes_.begin(); entry != routes_.end();) {
      entry = entry->second.tidy(now) ? routes_.erase(entry) : std::next(entry);
    }
    if (!routes_.empty()) tidy_timer_.start(now + kTidyGap);
  }

  Host host_;
  Acceptor acceptor_;
  ClientState client_;
  std::unordered_map<Port, Route> routes_;
  Timer tidy_timer_;
  Lookups lookups_;
};

}  // namespace
}  // namespace kernel

Result<std::unique_ptr<Kernel>> Kernel::open(Loop& loop, Address address, const KernelLimits& limits) {
  return std::make_unique<kernel::SocketKernel>(loop, WICK_TRY(loop.bind(address)), limits);
}

}  // namespace wick
