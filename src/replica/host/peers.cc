#include "replica/host/peers.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace wick::replica {
namespace {

constexpr int kMostCalls = 8;
constexpr size_t kMostQueuedBytes = 40 << 20;
constexpr size_t kMostBytesInReply = 128 << 10;
constexpr int kMostQueuedMessages = 4096;
constexpr int kMostQueuedCheckpoints = 2 * kMostGroups;
// Servers that share no group still hear from each other this often.
constexpr int kTicksBetweenAnnouncements = 4;
constexpr Duration kCallTime = 500ms;
constexpr Duration kCallTimePerByte = 1us;
constexpr Duration kSilentSourceTime = 3s;
// A call that is given up may leave a baton reserved, which a reboot would lose.
constexpr Duration kBatonTime = 4s;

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
  Peer& peer = peers_[server.id()];
  peer.port = *port;
  peer.name = server.name();
  peer.gone = server.state() == proto::ServerRecord::GONE;
  if (std::exchange(peer.listed_address, server.address()) == server.address()) return;
  move(peer, Address::unpack(server.address()));
  kernel_.hint(peer.port, peer.address);
}

// Peers' addresses are favoured, because votes and heartbeats must get through however many clients are
// calling.
void Peers::move(Peer& peer, Address address) {
  if (std::exchange(peer.address, address) == address) return;
  std::vector<Address> all;
  for (const auto& [server, each] : peers_) {
    if (!each.gone) all.push_back(each.address);
  }
  kernel_.favour(std::move(all));
}

void Peers::post(Outgoing outgoing) {
  const auto found = peers_.find(outgoing.to);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (peer.queued_bytes > kMostQueuedBytes || peer.queued.messages_size() > kMostQueuedMessages) take(peer);
  peer.queued_bytes += entry_bytes(outgoing.message);
  *peer.queued.add_messages() = std::move(outgoing.message);
}

void Peers::post(ServerId to, const Checkpoint& checkpoint) {
  const auto found = peers_.find(to);
  if (found == peers_.end() || found->second.queued.checkpoints_size() >= kMostQueuedCheckpoints) return;
  *found->second.queued.add_checkpoints() = checkpoint;
}

void Peers::announce_soon() {
  for (auto& [server, peer] : peers_) peer.ticks_unannounced = kTicksBetweenAnnouncements;
}

void Peers::tick(Duration running, bool disk_failing) {
  own_absence_ = disk_failing ? own_absence_ + running : Duration();
  for (auto& [server, peer] : peers_) {
    peer.silence += running;
    peer.absence += running;
    peer.in_touch_for = is_in_touch(server) ? peer.in_touch_for + running : Duration();
    peer.ticks_unannounced = std::min(peer.ticks_unannounced + 1, kTicksBetweenAnnouncements);
  }
}

bool Peers::has_work(const Peer& peer) {
  return !peer.queued.messages().empty() ||
         (peer.ticks_unannounced >= kTicksBetweenAnnouncements && !peer.gone);
}

void Peers::flush() {
  for (auto& [server, peer] : peers_) {
    if (peer.starting || peer.calls >= kMostCalls || !has_work(peer)) continue;
    peer.starting = true;
    ++peer.calls;
    senders_.spawn([this, &peer = peer] { send(peer); });
  }
}

void Peers::sign(Envelope& envelope, const Peer& peer) const {
  envelope.set_from(self_);
  envelope.set_disk_failing(own_absence_ > Duration());
  peer.sightings.tell(envelope, kernel_.loop().now());
}

Envelope Peers::take(Peer& peer) {
  Envelope envelope = std::exchange(peer.queued, {});
  peer.queued_bytes = 0;
  sign(envelope, peer);
  // An announcement goes early if a call is being made anyway, so that two idle servers need only one call
  // between them.
  const bool announcing = peer.ticks_unannounced >= kTicksBetweenAnnouncements / 2;
  if (announcing) {
    peer.ticks_unannounced = 0;
    handlers_.announce(envelope);
  }
  // What one member tells a recovering one in its first round reaches all the others in its second.
  const auto is_of_recovery = [](const RaftMessage& each) { return each.has_inquiry() || each.has_answer(); };
  handlers_.testify(envelope, announcing || std::ranges::any_of(envelope.messages(), is_of_recovery));
  return envelope;
}

void Peers::send(Peer& peer) {
  peer.starting = false;
  while (has_work(peer)) {
    const Instant sent = kernel_.loop().now();
    const Instant deadline = sent + kCallTime + kCallTimePerByte * static_cast<int64_t>(peer.queued_bytes);
    Envelope envelope = take(peer);
    envelope.set_port(own_port_);
    ++envelopes_;
    const Result<Envelope> reply =
        ReplicaStub(kernel_).exchange(keys_.server_pass(), envelope, {deadline, peer.port});
    if (!reply) {
      if (peer.silence > kCallTime) take(peer);
      break;
    }
    // The peer has not started its replicas yet.
    if (reply->from() == 0) break;
    kernel_.rely_on_clock(peer.port, sent, sent + kCacheLease);
    hear(peer, *reply);
  }
  --peer.calls;
}

Result<void> Peers::receive(const Envelope& envelope, Address from) {
  if (envelope.from() == 0 || envelope.from() == self_)
    return fail(Code::invalid, "the sender has no id of its own");
  const Port port = WICK_TRY(Port::from_wire(envelope.port()));
  Peer& peer = peers_.try_emplace(envelope.from(), Peer{.port = port}).first->second;
  if (port != peer.port) return fail(Code::denied, "another server has that id");
  // It has moved or come back: calls that are waiting for it can go at once.
  if (from != peer.address || peer.silence > kPromise) kernel_.hint(port, from);
  move(peer, from);
  hear(peer, envelope);
  return {};
}

void Peers::hear(Peer& peer, const Envelope& envelope) {
  peer.sightings.note(envelope.presence(), kernel_.loop().now());
  if (!handlers_.recognise(envelope)) return;
  peer.silence = {};
  peer.heard_at = kernel_.loop().now();
  if (!envelope.disk_failing()) {
    peer.heard = true;
    peer.absence = {};
  }
  handlers_.deliver(envelope);
}

// The caller's deadline does not allow for a long reply, so much goes by a call of this server's own.
Envelope Peers::reply_to(ServerId server) {
  Peer& peer = peers_.at(server);
  if (peer.queued_bytes <= kMostBytesInReply) return take(peer);
  Envelope empty;
  sign(empty, peer);
  handlers_.testify(empty, false);
  return empty;
}

// Giving up starts the whole copy again, so a source that is only slow gets much longer than a silent one.
Result<SnapshotPart> Peers::read_snapshot(ServerId server, SnapshotCursor cursor) {
  cursor.set_era(handlers_.era());
  Loop& loop = kernel_.loop();
  const Via via{loop.now() + kSnapshotPartTime, peers_.at(server).port};
  Result<SnapshotPart> part = fail(Code::unavailable, "the source has gone silent");
  Threads call(loop);
  call.spawn([&] { part = ReplicaStub(kernel_).read_snapshot(keys_.server_pass(), cursor, via); });
  while (!call.join(loop.now() + kSilentSourceTime) && silence(server) < kCallTime) continue;
  return part;
}

Via Peers::via(ServerId server, Duration patience) const {
  return {kernel_.loop().now() + patience, peers_.at(server).port};
}

Result<LogPart> Peers::read_log(ServerId server, const LogPosition& after) {
  return ReplicaStub(kernel_).read_log(keys_.server_pass(), after, via(server, kSnapshotPartTime));
}

Result<Holdings> Peers::ask_for_holdings(ServerId server, const HoldingsQuery& query) {
  return ReplicaStub(kernel_).show_holdings(keys_.server_pass(), query, via(server, kCallTime));
}

Result<void> Peers::leave_baton(ServerId server, const Baton& baton) {
  const Duration patience = baton.groups() == 0 ? kCallTime : kBatonTime;
  WICK_TRY(ReplicaStub(kernel_).keep_baton(keys_.server_pass(), baton, via(server, patience)));
  return {};
}

Result<Baton> Peers::ask_for_baton(ServerId server, const Baton& sought) {
  return ReplicaStub(kernel_).return_baton(keys_.server_pass(), sought, via(server, kBatonTime));
}

std::vector<proto::ServerRecord> Peers::records() const {
  std::vector<proto::ServerRecord> records;
  for (const auto& [server, peer] : peers_) {
    proto::ServerRecord& record = records.emplace_back();
    record.set_id(server);
    record.set_port(peer.port.wire());
    record.set_address(peer.address.packed());
  }
  return records;
}

bool Peers::is_listed(ServerId server) const {
  const auto found = peers_.find(server);
  return found != peers_.end() && !found->second.name.empty() && !found->second.gone;
}

std::optional<Address> Peers::address(ServerId server) const {
  const auto found = peers_.find(server);
  return found == peers_.end() ? std::nullopt : std::optional(found->second.address);
}

std::string Peers::name(ServerId server) const {
  const auto found = peers_.find(server);
  return found == peers_.end() || found->second.name.empty() ? fmt::format("server {}", server)
                                                             : found->second.name;
}

Duration Peers::silence(ServerId server) const {
  if (server == self_) return {};
  const auto found = peers_.find(server);
  return found == peers_.end() ? Duration() : found->second.silence;
}

Duration Peers::absence(ServerId server) const {
  if (server == self_) return own_absence_;
  const auto found = peers_.find(server);
  return found == peers_.end() ? Duration() : found->second.absence;
}

std::vector<ServerId> Peers::heard_since(Instant time) const {
  std::vector<ServerId> servers{self_};
  for (const auto& [server, peer] : peers_) {
    if (peer.heard_at > time) servers.push_back(server);
  }
  return servers;
}

bool Peers::is_familiar(Address address) const {
  return address == kernel_.address() || std::ranges::any_of(peers_, [&](const auto& each) {
           return each.second.address == address && each.second.in_touch_for > 2 * kLapse;
         });
}

bool Peers::is_cut_off(ServerId server) const {
  const std::optional<Address> at = address(server);
  return at && kernel_.is_cut_off(*at);
}

bool Peers::has_heard(ServerId server) const {
  const auto found = peers_.find(server);
  return server == self_ || (found != peers_.end() && found->second.heard);
}

}  // namespace wick::replica
