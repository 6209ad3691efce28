#include "kernel/detours.h"

#include <algorithm>
#include <array>

#include "kernel/wire/packet.h"
#include "wick/bytes.h"

namespace wick::kernel {
namespace {

constexpr Duration kCutAfter = 1s;
constexpr Duration kLately = 1500ms;
// How long a packet that came by a detour speaks for it. Servers talk several times within this.
constexpr Duration kDetourMemory = 600ms;
// How often another way is tried: the next peer if the detour does not work, and the link itself if it does.
constexpr Duration kTryGap = 200ms;
// A link that loses this much counts as cut for a while, if another loses under a third of that.
constexpr double kTooMuchLoss = 0.35;
constexpr Duration kShunnedFor = 60s;
// That time starts again whenever it loses half as much of this many samples.
constexpr int kSamples = 32;

// Labels are short hashes of addresses, and may collide. So each server has several to choose from.
constexpr int kLabelChoices = 4;

Label hashed(Address address, int choice) {
  uint64_t hash = address.packed();
  for (int round = 0; round <= choice; ++round) hash *= 0x9e3779b97f4a7c15;
  return hash >> 48;
}

Label label_in(std::span<const uint8_t> datagram) {
  return Reader(view_of(datagram.subspan(1))).number<Label>();
}

// A quarter of the short packets also go straight. Both ends can tell which, by a byte of the tag.
bool is_sample(std::span<const uint8_t> datagram) {
  return datagram.size() > kSealedHeaderSize && datagram.size() < kMaxFrames && datagram.back() % 4 == 0;
}

void mark(std::span<uint8_t> datagram, uint8_t type, Label label) {
  Writer(datagram.data()).number(type).number(label);
}

}  // namespace

Detours::Detours(Loop& loop, std::unique_ptr<Socket> socket)
    : loop_(loop), socket_(std::move(socket)), passed_on_(loop.counter("kernel_packets_passed_on_total")) {}

bool Detours::Peer::is_unheard(Instant now) const {
  return unanswered_since <= now - kCutAfter || now < shunned_until;
}

bool Detours::is_cut_off(Address peer) const {
  const auto found = std::ranges::find(peers_, peer, &Peer::address);
  return found != peers_.end() && found->is_cut_off(loop_.now());
}

bool Detours::was_lately_cut_off(Address peer) const {
  const auto found = std::ranges::find(peers_, peer, &Peer::address);
  return found != peers_.end() &&
         (found->is_cut_off(loop_.now()) || loop_.now() < found->came_back + kLately);
}

void Detours::set_receiver(Receiver receiver) {
  receiver_ = std::move(receiver);
  socket_->set_receiver(std::bind_front(&Detours::receive, this));
}

void Detours::favour(std::span<const Address> senders) {
  std::erase_if(peers_, [&](const Peer& peer) { return std::ranges::count(senders, peer.address) == 0; });
  for (const Address sender : senders) {
    if (find(sender) == nullptr) peers_.push_back({sender});
  }
  socket_->favour(senders);
}

Detours::Peer* Detours::find(Address address) {
  const auto found = std::ranges::find(peers_, address, &Peer::address);
  return found == peers_.end() ? nullptr : &*found;
}

// A label means the server that is alone in having it, at the first choice for which one is. This server
// counts too, so that all which have the same roster agree.
std::optional<Address> Detours::labelled(Label label) const {
  for (int choice = 0; choice < kLabelChoices; ++choice) {
    Address found = address();
    int matches = hashed(found, choice) == label ? 1 : 0;
    for (const Peer& peer : peers_) {
      if (hashed(peer.address, choice) != label) continue;
      found = peer.address;
      ++matches;
    }
    if (matches == 1) return found;
  }
  return std::nullopt;
}

Label Detours::label_of(Address peer) const {
  int choice = 0;
  while (choice + 1 < kLabelChoices && labelled(hashed(peer, choice)) != peer) ++choice;
  return hashed(peer, choice);
}

// Notes that a packet is about to go there.
Detours::Peer* Detours::needing_detour(Address to) {
  Peer* peer = find(to);
  if (peer == nullptr) return nullptr;
  const Instant now = loop_.now();
  peer->unanswered_since = std::min(peer->unanswered_since, now);
  return peer->is_cut_off(now) ? peer : nullptr;
}

void Detours::send(Address to, std::span<const uint8_t> datagram) {
  if (Peer* peer = needing_detour(to)) return send_round(*peer, datagram);
  socket_->send(to, datagram);
}

void Detours::send_many(Address to, std::span<const uint8_t> bytes, size_t size) {
  Peer* peer = needing_detour(to);
  if (peer == nullptr) return socket_->send_many(to, bytes, size);
  for (size_t at = 0; at < bytes.size(); at += size)
    send_round(*peer, bytes.subspan(at, std::min(size, bytes.size() - at)));
}

void Detours::send_written(Address to, size_t size, size_t each, BurstWriter write) {
  if (needing_detour(to) != nullptr) return write_and_send(to, size, each, write);
  socket_->send_written(to, size, each, std::move(write));
}

// Until a detour has been seen to work the link gets every packet too, since the peer may only be down.
void Detours::send_round(Peer& peer, std::span<const uint8_t> datagram) {
  const Instant now = loop_.now();
  const bool proven = now < peer.proven_until;
  if (!proven && now >= peer.next_via) choose_via(peer, now);
  const bool possible =
      peer.via != Address() && !is_on_bypass(datagram[0]) && label_in(datagram) == kServersLabel;
  if (!possible || !proven || now >= peer.next_direct || is_sample(datagram)) {
    peer.next_direct = now + kTryGap;
    socket_->send(peer.address, datagram);
  }
  if (!possible) return;
  std::array<uint8_t, kMaxDatagram> room;
  const std::span copy(room.begin(), std::ranges::copy(datagram, room.begin()).out);
  mark(copy, copy[0] | kPassOn | (peer.is_unheard(now) ? kUnheard : 0), label_of(peer.address));
  socket_->send(peer.via, copy);
}

// It takes the peers that answer in turn.
void Detours::choose_via(Peer& peer, Instant now) {
  peer.next_via = now + kTryGap;
  const Peer* last = find(std::exchange(peer.via, {}));
  const size_t first = (last != nullptr ? last : &peer) - peers_.data() + 1;
  for (size_t step = 0; step < peers_.size() && peer.via == Address(); ++step) {
    const Peer& next = peers_[(first + step) % peers_.size()];
    if (&next != &peer && !next.is_cut_off(now)) peer.via = next.address;
  }
}

// Packets that take a detour would pass for lost.
void Detours::measure(Peer& peer, std::span<const uint8_t> datagram) {
  const Instant now = loop_.now();
  if (now < peer.shunned_until && is_sample(datagram) && datagram[0] <= kTypeBits) ++peer.samples_direct;
  // A peer that was told that it is unheard goes on by its detour for a while, and that may be slow to show.
  if (now < std::max({peer.proven_until, peer.shunned_until, peer.came_back + kLately})) return;
  peer.loss.on_packet(view_of(datagram), now);
  const auto is_sound = [&](const Peer& other) {
    return !other.is_cut_off(now) && other.loss.most_share().value_or(1) < kTooMuchLoss / 3;
  };
  if (peer.loss.least_share() < kTooMuchLoss || std::ranges::none_of(peers_, is_sound)) return;
  peer.loss = {};
  peer.samples_detoured = peer.samples_direct = 0;
  peer.shunned_until = now + kShunnedFor;
}

void Detours::count_detoured(Peer& peer, std::span<const uint8_t> datagram) {
  const Instant now = loop_.now();
  if (now >= peer.shunned_until || !is_sample(datagram) || ++peer.samples_detoured < kSamples) return;
  if (kSamples - peer.samples_direct >= kSamples * kTooMuchLoss / 2) peer.shunned_until = now + kShunnedFor;
  peer.samples_detoured = peer.samples_direct = 0;
}

// Packets are passed on only from one peer to another, and only once, so a stranger can reflect nothing.
void Detours::receive(Address from, std::span<uint8_t> datagram) {
  Peer* near = find(from);
  if (near != nullptr) {
    if (std::exchange(near->unanswered_since, kNever) <= loop_.now() - kCutAfter)
      near->came_back = loop_.now();
    measure(*near, datagram);
  }
  if (near == nullptr || datagram.size() < kHintSize || (datagram[0] & (kPassOn | kPassedOn)) == 0 ||
      is_on_bypass(datagram[0]))
    return receiver_(from, datagram);
  const std::optional<Address> named = labelled(label_in(datagram));
  Peer* far = named ? find(*named) : nullptr;
  if (far == nullptr || far == near) return;
  const uint8_t type = datagram[0];
  if ((type & kPassOn) != 0) {
    ++passed_on_;
    mark(datagram, (type & ~kPassOn) | kPassedOn, label_of(from));
    return socket_->send(far->address, datagram);
  }
  count_detoured(*far, datagram);
  if (loop_.now() >= far->proven_until) far->loss = {};
  far->via = from;
  far->proven_until = loop_.now() + kDetourMemory;
  if ((type & kUnheard) != 0) far->asked_until = far->proven_until;
  mark(datagram, type & kTypeBits, kServersLabel);
  receiver_(far->address, datagram);
}

}  // namespace wick::kernel
