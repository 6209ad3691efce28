#include "replica/peers.h"

#include <fmt/format.h>

#include <utility>

namespace wick::replica {
namespace {

constexpr int kMostCalls = 8;
constexpr size_t kMostQueuedBytes = 40 << 20;
constexpr size_t kMostBytesInReply = 128 << 10;
constexpr int kMostQueuedMessages = 4096;
// Servers that share no group still hear from each other this often.
constexpr int kTicksBetweenAnnouncements = 4;
constexpr Duration kCallTime = 500ms;
constexpr Duration kCallTimePerByte = 1us;
constexpr Duration kSilentSourceTime = 3s;

size_t entry_bytes(const RaftMessage& message) {
  size_t bytes = 0;
  for (const LogEntry& entry : (message.has_copy() ? message.copy().append() : message.append()).entries()) {
    bytes += entry.data().size();
  }
  return bytes;
}

}  // namespace

Peers::Peers(Kernel& kernel, const ClusterKeys& keys, ServerId self, const Port& own_port, Handlers handlers)
    : kernel_(kernel),
      keys_(keys),
      self_(self),
      own_port_(own_port.wire()),
      handlers_(std::move(handlers)),
      envelopes_(kernel.loop().counter("replica_envelopes_total")),
      senders_(kernel.loop()) {}

void Peers::learn(const proto::ServerRecord& server) {
  const Result<Port> port = Port::from_wire(server.port());
  if (server.id() == self_ || !port) return;
  Link& link = links_[server.id()];
  link.port = *port;
  link.name = server.name();
  link.gone = server.state() == proto::ServerRecord::GONE;
  if (std::exchange(link.listed_address, server.address()) == server.address()) return;
  move(link, Address::unpack(server.address()));
  kernel_.hint(link.port, link.address);
}

// Votes and heartbeats must get through however many clients are calling.
void Peers::move(Link& link, Address address) {
  if (std::exchange(link.address, address) == address) return;
  std::vector<Address> all;
  for (const auto& [server, each] : links_) {
    if (!each.gone) all.push_back(each.address);
  }
  kernel_.favour(std::move(all));
}

void Peers::post(Outgoing outgoing) {
  const auto found = links_.find(outgoing.to);
  if (found == links_.end()) return;
  Link& link = found->second;
  if (link.queued_bytes > kMostQueuedBytes || link.queued.messages_size() > kMostQueuedMessages) take(link);
  link.queued_bytes += entry_bytes(outgoing.message);
  *link.queued.add_messages() = std::move(outgoing.message);
}

void Peers::announce_soon() {
  for (auto& [server, link] : links_) link.ticks_unannounced = kTicksBetweenAnnouncements;
}

void Peers::tick(Duration running) {
  for (auto& [server, link] : links_) {
    link.silence += running;
    link.ticks_unannounced = std::min(link.ticks_unannounced + 1, kTicksBetweenAnnouncements);
  }
}

bool Peers::has_work(const Link& link) {
  return !link.queued.messages().empty() ||
         (link.ticks_unannounced >= kTicksBetweenAnnouncements && !link.gone);
}

void Peers::flush() {
  for (auto& [server, link] : links_) {
    if (link.starting || link.calls >= kMostCalls || !has_work(link)) continue;
    link.starting = true;
    ++link.calls;
    senders_.spawn([this, &link = link] { send(link); });
  }
}

Envelope Peers::take(Link& link) {
  Envelope envelope = std::exchange(link.queued, {});
  link.queued_bytes = 0;
  envelope.set_from(self_);
  // Early if it rides for free, so that two idle servers share one call.
  if (link.ticks_unannounced >= kTicksBetweenAnnouncements / 2) {
    link.ticks_unannounced = 0;
    handlers_.announce(envelope);
  }
  return envelope;
}

void Peers::send(Link& link) {
  link.starting = false;
  while (has_work(link)) {
    const Instant deadline =
        kernel_.loop().now() + kCallTime + kCallTimePerByte * static_cast<int64_t>(link.queued_bytes);
    Envelope envelope = take(link);
    envelope.set_port(own_port_);
    ++envelopes_;
    const Result<Envelope> reply =
        ReplicaStub(kernel_).exchange(keys_.server_pass(), envelope, {deadline, link.port});
    if (!reply) {
      if (link.silence > kCallTime) take(link);
      break;
    }
    if (reply->from() == 0) break;  // It has not started yet.
    link.silence = {};
    handlers_.deliver(*reply);
  }
  --link.calls;
}

Result<void> Peers::receive(const Envelope& envelope, Address from) {
  if (envelope.from() == 0 || envelope.from() == self_)
    return fail(Code::invalid, "the sender has no id of its own");
  const Port port = WICK_TRY(Port::from_wire(envelope.port()));
  Link& link = links_.try_emplace(envelope.from(), Link{.port = port}).first->second;
  if (port != link.port) return fail(Code::denied, "another server has that id");
  // It has moved or come back: calls that are waiting for it can go at once.
  if (from != link.address || link.silence > kPromise) kernel_.hint(port, from);
  move(link, from);
  link.silence = {};
  handlers_.deliver(envelope);
  return {};
}

// The caller's deadline does not allow for a long reply, so much goes by a call of this server's own.
Envelope Peers::reply_to(ServerId server) {
  Link& link = links_.at(server);
  if (link.queued_bytes <= kMostBytesInReply) return take(link);
  Envelope empty;
  empty.set_from(self_);
  return empty;
}

// Giving up starts the whole copy again, so a source that is only slow gets much longer than a silent one.
Result<SnapshotPart> Peers::read_snapshot(ServerId server, const SnapshotCursor& cursor) {
  Loop& loop = kernel_.loop();
  const Via via{loop.now() + kSnapshotPartTime, links_.at(server).port};
  Result<SnapshotPart> part = fail(Code::unavailable, "the source has gone silent");
  Threads call(loop);
  call.spawn([&] { part = ReplicaStub(kernel_).read_snapshot(keys_.server_pass(), cursor, via); });
  while (!call.join(loop.now() + kSilentSourceTime) && silence(server) < kCallTime) continue;
  return part;
}

std::optional<Address> Peers::address(ServerId server) const {
  const auto found = links_.find(server);
  return found == links_.end() ? std::nullopt : std::optional(found->second.address);
}

std::string Peers::name(ServerId server) const {
  const auto found = links_.find(server);
  return found == links_.end() || found->second.name.empty() ? fmt::format("server {}", server)
                                                             : found->second.name;
}

Duration Peers::silence(ServerId server) const {
  if (server == self_) return {};
  const auto found = links_.find(server);
  return found == links_.end() ? Duration() : found->second.silence;
}

}  // namespace wick::replica
