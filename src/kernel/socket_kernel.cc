#include "kernel/socket_kernel.h"

#include "kernel/calling/transaction.h"

namespace wick {
namespace kernel {

SocketKernel::SocketKernel(Loop& loop, std::unique_ptr<Socket> socket, const KernelLimits& limits,
                           std::optional<Label> label)
    : endpoint_(loop, std::make_unique<Bypasses>(loop, std::move(socket)), limits.versions),
      clock_check_(loop, [this](const Port& witness) { route_to(witness).ping(); }),
      acceptor_(endpoint_, limits, clock_check_, [this](Instant now) { clock_check_.begin(now); }),
      client_{endpoint_, dynamic_cast<Bypasses&>(endpoint_.socket()), clock_check_, limits.packets_per_key,
              label},
      tidy_timer_(loop, [this] { tidy(); }),
      lookups_{nullptr, Threads(loop)} {
  endpoint_.socket().set_receiver([this](Address from, std::span<uint8_t> datagram) {
    ++endpoint_.counters().packets_received;
    endpoint_.counters().bytes_received += std::ssize(datagram);
    if (!receive(from, datagram)) ++endpoint_.counters().packets_refused;
  });
}

SocketKernel::SocketKernel(Loop& loop, std::unique_ptr<Detours> socket, const KernelLimits& limits)
    : SocketKernel(loop, std::move(socket), limits, kServersLabel) {
  endpoint_.rations_replies = true;
}

Result<Message> SocketKernel::trans(const Capability& capability, Operation operation, Message request,
                                    const CallOptions& options) {
  if (request.body.size() + request.bulk.size() > kMaxMessageSize) {
    return fail(Code::too_large, "the request is larger than the limit of 65 MiB; send it in parts");
  }
  ++endpoint_.counters().calls;
  Route& route = route_to(options.to ? *options.to : capability.port);
  Result<Message> reply = Transaction(endpoint_, route, capability, operation, request, options).run();
  if (!reply && reply.error().code == Code::outcome_unknown) ++endpoint_.counters().unknown_outcomes;
  return reply;
}

std::unique_ptr<Listener> SocketKernel::listen(const PortKey& key) {
  std::unique_ptr<Listener> listener = acceptor_.listen(key);
  if (feeder_) feeder_->serve(acceptor_.inbox_of(key.port));
  return listener;
}

Result<RangeBytes> SocketKernel::read_range(const RangeRequest& request) {
  Route& route = route_to(request.port);
  const std::shared_ptr<ClientChannel> channel = route.working_channel(loop().now());
  if (!channel) return fail(Code::unavailable);
  if (const LinkQueue queue = channel->link_queue();
      queue.wait > request.most_wait && loop().now() < queue.until)
    return fail(Code::busy);
  // The channel refers to its route, which lasts while it has a waiter.
  Signal unheeded(loop());
  RouteWaiter waiter(unheeded);
  route.join(waiter);
  return channel->ranges().read(request);
}

const ClientChannel* SocketKernel::present_channel(const Port& port) const {
  const auto route = routes_.find(port);
  return route != routes_.end() ? route->second.present_channel() : nullptr;
}

LinkQueue SocketKernel::queue_at(const Port& port) {
  const ClientChannel* channel = present_channel(port);
  return channel != nullptr ? channel->link_queue() : LinkQueue();
}

Instant SocketKernel::takes_turns_until(const Port& port) {
  const ClientChannel* channel = present_channel(port);
  return channel != nullptr ? channel->takes_turns_until() : Instant::min();
}

void SocketKernel::share_way_in(Kernel& courier, std::function<void(Task)> post) {
  Endpoint& other = dynamic_cast<SocketKernel&>(courier).endpoint_;
  other.rations_replies = endpoint_.rations_replies;
  // Only a kernel with shards can be called by other loops.
  if (feeder_) other.intake_turns().join(endpoint_.intake_turns().shared_link(), std::move(post));
}

void SocketKernel::serve_ranges(const Port& port, std::shared_ptr<RangeSource> source) {
  const std::shared_ptr<Inbox> inbox = acceptor_.inbox_of(port);
  inbox->ranges = std::move(source);
  if (feeder_) feeder_->share_ranges(*inbox);
}

void SocketKernel::set_resolver(Resolver* resolver) {
  lookups_.threads.cancel();
  lookups_.resolver = resolver;
  client_.bypasses.set_servers(dynamic_cast<const ServerList*>(resolver));
  acceptor_.set_classifier(resolver != nullptr ? std::bind_front(&Resolver::class_of, resolver)
                                               : Classifier());
  for (auto& [port, route] : routes_) route.on_resolver_replaced();
}

void SocketKernel::rely_on_clock(const Port& witness, Instant asked, Instant until) {
  clock_check_.rely(asked, until);
  if (endpoint_.is_independent(route_to(witness).address())) clock_check_.add_witness(witness);
}

std::optional<ClockForecast> SocketKernel::forecast_clock(const Port& port) {
  const ClientChannel* channel = route_to(port).present_channel();
  if (channel == nullptr || !endpoint_.is_independent(channel->peer())) return std::nullopt;
  return clock_check_.forecast(channel->server_clock()).transform([&](ClockReading latest) {
    return ClockForecast{channel->peer(), latest};
  });
}

Route& SocketKernel::route_to(const Port& port) {
  const auto [entry, added] = routes_.try_emplace(port, client_, lookups_, port);
  if (added && !tidy_timer_.running()) tidy_timer_.start(loop().now() + endpoint_.tuning().route_tidy_gap);
  return entry->second;
}

bool SocketKernel::receive(Address from, std::span<uint8_t> datagram) {
  const std::optional<Prefix> prefix = read_prefix(view_of(datagram));
  if (!prefix) return false;
  if (prefix->type == PacketType::to_server || prefix->type == PacketType::hello)
    return acceptor_.receive(from, *prefix, datagram);
  if (prefix->type == PacketType::beckon && lookups_.resolver != nullptr) {
    lookups_.resolver->on_beckoned(from, prefix->channel);
    return true;
  }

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

void SocketKernel::tidy() {
  const Instant now = loop().now();
  for (auto entry = routes_.begin(); entry != routes_.end();) {
    entry = entry->second.tidy(now) ? routes_.erase(entry) : std::next(entry);
  }
  if (!routes_.empty()) tidy_timer_.start(now + endpoint_.tuning().route_tidy_gap);
}

}  // namespace kernel

Result<std::unique_ptr<Kernel>> Kernel::open(Loop& loop, Address address, const KernelLimits& limits) {
  return std::make_unique<kernel::SocketKernel>(loop, WICK_TRY(loop.bind(address)), limits, std::nullopt);
}

}  // namespace wick
