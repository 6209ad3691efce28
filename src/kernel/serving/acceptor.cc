#include "kernel/serving/acceptor.h"

#include <algorithm>
#include <vector>

namespace wick::kernel {
namespace {

constexpr Duration kInvitationGap = 100ms;

constexpr int64_t kLargeReplies = 256 << 10;

class PortListener final : public Listener {
 public:
  PortListener(Acceptor& acceptor, const PortKey& key)
      : acceptor_(acceptor), inbox_(acceptor.inbox_of(key.port)), number_(inbox_->open(key)) {}
  ~PortListener() override {
    inbox_->close(number_);
    if (hangs_up_ && inbox_->key() == nullptr) acceptor_.hang_up(*inbox_);
  }

  Request get_request() override { return inbox_->take(number_); }
  bool is_awaited(const Request& request) override { return inbox_->is_awaited(request.reply_handle); }
  bool is_sending() override { return inbox_->owes_reply(number_) || acceptor_.is_sending(*inbox_); }
  void hang_up_on_close() override { hangs_up_ = true; }

  void put_reply(const Request& request, Result<Message> reply) override {
    if (reply && reply->body.size() + reply->bulk.size() > kMaxMessageSize) {
      reply = fail(Code::handler_failed, "the reply is larger than the limit of 65 MiB");
    }
    inbox_->reply(request.reply_handle, std::move(reply), request.warrant);
  }

  void set_stamp(uint64_t stamp) override { inbox_->set_stamp(stamp); }

 private:
  Acceptor& acceptor_;
  std::shared_ptr<Inbox> inbox_;
  uint32_t number_;
  bool hangs_up_ = false;
};

}  // namespace

Acceptor::Acceptor(Endpoint& endpoint, const KernelLimits& limits, const ClockCheck& clock_check,
                   std::function<void(Instant)> greeted)
    : endpoint_(endpoint),
      clock_check_(clock_check),
      greeted_(std::move(greeted)),
      limits_(limits),
      cookies_(endpoint.loop()),
      tidy_timer_(endpoint.loop(), [this] { tidy(); }),
      responder_(endpoint, limits.strangers, std::bind_front(&Acceptor::open_channel, this)) {}

Acceptor::~Acceptor() {
  for (const auto& [id, channel] : channels_) channel->say_goodbye();
}

std::shared_ptr<Inbox> Acceptor::inbox_of(const Port& port) {
  std::erase_if(inboxes_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Inbox> inbox = inboxes_[port].lock();
  if (!inbox) inboxes_[port] = inbox = std::make_shared<Inbox>(*this);
  return inbox;
}

std::unique_ptr<Listener> Acceptor::listen(const PortKey& key) {
  return std::make_unique<PortListener>(*this, key);
}

bool Acceptor::is_sending(const Inbox& inbox) const {
  return std::ranges::any_of(channels_,
                             [&](const auto& entry) { return entry.second->is_sending_for(inbox); });
}

void Acceptor::hang_up(const Inbox& inbox) {
  for (auto entry = channels_.begin(); entry != channels_.end();) {
    if (entry->second->serves(inbox)) {
      entry->second->say_goodbye();
      channels_.erase(entry++);
    } else {
      ++entry;
    }
  }
}

bool Acceptor::receive(Address from, const Prefix& prefix, std::span<uint8_t> datagram) {
  if (prefix.type == PacketType::to_server) return on_sealed(from, prefix.channel, datagram);
  return prefix.type == PacketType::hello && on_hello(from, prefix.channel, view_of(datagram));
}

bool Acceptor::on_hello(Address from, ChannelId id, std::string_view datagram) {
  const std::optional<ProtocolVersion> version = version_for_hello(datagram, endpoint_.versions());
  if (!version) {
    endpoint_.send_hint(from, PacketType::other_version, id);
    return false;
  }
  std::optional<Cookie> cookie;
  if (datagram.size() == kHelloSize + sizeof(Cookie)) {
    cookie = Reader(datagram.substr(kHelloSize)).number<Cookie>();
    datagram.remove_suffix(sizeof(Cookie));
  }
  const std::optional<Port> port = port_of_hello(datagram);
  if (!port) return false;
  if (const auto known = channels_.find(id); known != channels_.end()) {
    if (known->second->confirmed()) return false;
    if (from != known->second->peer()) known->second->doubt_address();
    // A copy that was already here when the welcome left does not show that the welcome was lost.
    if (endpoint_.arrival(from, endpoint_.loop().now()) >= known->second->last_heard())
      endpoint_.send(from, known->second->welcome());
    return true;
  }
  if (responder_.is_answering(id)) return true;
  const std::shared_ptr<Inbox> inbox = open_inbox(*port);
  if (!inbox) {
    endpoint_.send_hint(from, PacketType::no_such_port, id);
    return false;
  }
  if (!afford_hello(from, id, cookie)) {
    ++endpoint_.counters().hellos_dropped;
    return false;
  }
  // The check of the clock then runs while the welcome and the first call are on their way.
  const Instant now = endpoint_.loop().now();
  greeted_(now);
  const bool invites = *version >= kFirstVersionWithTurns && invite(*inbox, id, now);
  return responder_.answer({from,
                            id,
                            std::string(datagram),
                            *inbox->key(),
                            {inbox->stamp(), limits_.channel_idle_life, reading_at(now), *version, invites},
                            now});
}

// A port has one invitation out at a time, so that a crowd of newcomers cannot flood the link.
bool Acceptor::invite(Inbox& inbox, ChannelId id, Instant now) {
  const auto [last, until] = inbox.invitation;
  if (now < until && (channels_.contains(last) || responder_.is_answering(last))) return false;
  if (endpoint_.intake_turns().link().is_crowded(nullptr, now)) return false;
  inbox.invitation = {id, now + kInvitationGap};
  return true;
}

// Senders that have shown their address to be real have a budget of their own, which no forger can touch.
bool Acceptor::afford_hello(Address from, ChannelId id, std::optional<Cookie> cookie) {
  const Instant now = endpoint_.loop().now();
  const bool favoured = endpoint_.favours(from);
  if (cookie && cookies_.proves(*cookie, from, id)) return favoured || proven_hellos_.spend(from, now);
  if ((favoured ? favoured_hellos_ : unproven_hellos_).spend(from, now)) return true;
  std::array<char, kCookiePacketSize> packet;
  write_prefix(packet.data(), PacketType::cookie, id).number(cookies_.make(from, id));
  endpoint_.send(from, view_of(packet));
  return false;
}

std::shared_ptr<Inbox> Acceptor::open_inbox(const Port& port) const {
  const auto entry = inboxes_.find(port);
  std::shared_ptr<Inbox> inbox = entry != inboxes_.end() ? entry->second.lock() : nullptr;
  return inbox && inbox->key() != nullptr ? inbox : nullptr;
}

void Acceptor::open_channel(const HandshakeResponder::Hello& hello, Welcome welcome) {
  std::shared_ptr<Inbox> inbox = open_inbox(hello.key.port);
  if (!inbox) return;  // It closed while the hello waited.
  endpoint_.send(hello.from, welcome.packet);
  const ClientClock clock(clock_of_hello(hello.datagram), hello.heard_at);
  channels_[hello.channel] = std::make_unique<ServerChannel>(*this, std::move(inbox), hello.channel,
                                                             hello.from, std::move(welcome), clock);
  pacer().on_handshake();
  newcomers_.push_back(hello.channel);
  limit_strangers();
  if (!tidy_timer_.running()) tidy_timer_.start(endpoint_.loop().now() + limits_.channel_idle_life / 10);
}

bool Acceptor::on_sealed(Address from, ChannelId id, std::span<uint8_t> datagram) {
  const auto entry = channels_.find(id);
  const bool known = entry != channels_.end() && entry->second->confirmed();
  if (entry == channels_.end() || !entry->second->receive(datagram)) {
    if (!known) endpoint_.send_hint(from, PacketType::no_such_channel, id);
    return false;
  }
  // The client has moved, and answers go to its old address. This makes it open a new channel at once.
  if (from != entry->second->peer()) endpoint_.send_hint(from, PacketType::no_such_channel, id);
  if (entry->second->worn_out()) {
    entry->second->say_goodbye();
    channels_.erase(entry);
  } else if (entry->second->closed_by_client()) {
    channels_.erase(entry);
  } else if (!known && channels_.size() > limits_.channels) {
    tidy_soon();
  }
  return true;
}

ServerChannel* Acceptor::find(const Origin& origin) {
  const auto entry = by_serial_.find(origin.channel);
  return entry != by_serial_.end() ? entry->second : nullptr;
}

uint64_t Acceptor::enrol(ServerChannel& channel) {
  by_serial_[next_serial_] = &channel;
  return next_serial_++;
}

Urgency Acceptor::class_of(const Request& request) const {
  if (!classifier_) return request.urgency;
  const Capability* pass = request.pass ? &*request.pass : nullptr;
  return std::max(request.urgency,
                  classifier_(request.capability, request.operation, pass).value_or(request.urgency));
}

bool Acceptor::has_room(size_t request_size) {
  if (usage_.replies > limits_.reply_bytes) {
    tidy_soon();
    return false;
  }
  // Small calls carry votes and leases, so bulk must not crowd them out. Their number is bounded anyway.
  return request_size <= kMaxWholeMessage || usage_.requests + request_size <= limits_.request_bytes;
}

bool Acceptor::reserve_assembly(size_t size) {
  if (usage_.assembling + size > limits_.assembly_bytes || !has_room(size)) {
    tidy_soon();
    return false;
  }
  usage_.assembling += size;
  return true;
}

void Acceptor::limit_strangers() {
  if (newcomers_.size() <= limits_.strangers) return;
  const auto oldest = channels_.find(newcomers_.front());
  newcomers_.pop_front();
  if (oldest != channels_.end() && !oldest->second->confirmed()) channels_.erase(oldest);
}

void Acceptor::tidy_soon() { tidy_timer_.start(last_tidied_ + endpoint_.tuning().shortest_channel_tidy_gap); }

// Forgets channels, the longest silent first, while they are too old, too many or hold too much.
void Acceptor::tidy() {
  const Instant now = last_tidied_ = endpoint_.loop().now();
  std::vector<std::pair<Instant, ChannelId>> by_age;
  size_t confirmed = 0;
  for (const auto& [id, channel] : channels_) {
    by_age.emplace_back(channel->last_heard(), id);
    if (channel->confirmed()) ++confirmed;
  }
  std::ranges::sort(by_age);
  for (const auto& [last_heard, id] : by_age) {
    ServerChannel& channel = *channels_[id];
    const bool absent = now - last_heard > endpoint_.tuning().absent_after;
    const bool surplus = channel.confirmed() && confirmed > limits_.channels;
    const bool abandoned =
        channel.kept_bytes() > kLargeReplies && now - last_heard > limits_.large_reply_life;
    const bool pressed = surplus || abandoned || (absent && usage_.replies > limits_.reply_bytes);
    if (pressed || now - last_heard > limits_.channel_idle_life) {
      if (pressed) ++endpoint_.counters().channels_evicted;
      // A hello's address may be forged, so a channel that was never used is dropped in silence.
      if (channel.confirmed()) {
        --confirmed;
        channel.say_goodbye();
      }
      channels_.erase(id);
    } else if (absent) {
      channel.refuse_incomplete();
    }
  }
  if (!channels_.empty()) tidy_timer_.start(now + limits_.channel_idle_life / 10);
}

}  // namespace wick::kernel
