#include "kernel/secure/handshake.h"

#include <sodium.h>

#include "capability/random_secret.h"
#include "wick/bytes.h"

namespace wick::kernel {
namespace {

constexpr size_t kFirstMessageOffset = kHintSize + sizeof(Port);
constexpr size_t kPadding = kHelloSize - kFirstMessageOffset - noise::kFirstOverhead;
constexpr size_t kTermsSize = 16;
constexpr size_t kWelcomeSize = kPrefixSize + noise::kSecondOverhead + kTermsSize;
static_assert(kWelcomeSize <= kHelloSize);

std::string prologue(const Port& port) { return "wick" + (char{kProtocolVersion} + port.wire()); }

std::string first_payload(ClockReading clock) {
  std::string payload(kPadding, '\0');
  Writer(payload.data()).number(clock);
  return payload;
}

ChannelId channel_of(Label label, std::string_view port_and_message) {
  const std::string text = big_endian(label) + std::string(port_and_message);
  Secret hash;
  crypto_hash_sha256(hash.data(), as_octets(text).data(), text.size());
  Writer(hash.data()).number(label);
  return Reader(view_of(hash)).number<ChannelId>();
}

}  // namespace

Label label_for(const Port& port) {
  return std::max<Label>(Reader(view_of(port.bytes)).number<Label>(), kServersLabel + 1);
}

PortKey Ephemerals::make(Loop& loop) { return PortKey::from_secret(random_secret(loop)); }

PortKey Ephemerals::take() {
  timer_.start_when_idle();
  if (!spare_) return make(loop_);
  const PortKey key = *spare_;
  sodium_memzero(spare_->secret.data(), spare_->secret.size());
  spare_.reset();
  return key;
}

ClientHandshake::ClientHandshake(const PortKey& ephemeral, const Port& port, ClockReading clock, Label label)
    : port_(port),
      initiator_(prologue(port), ephemeral, first_payload(clock)),
      channel_(channel_of(label, port.wire() + initiator_.first_message())) {}

std::string ClientHandshake::hello() {
  ++times_sent_;
  std::string packet(kHelloSize + (cookie_ ? sizeof(Cookie) : 0), '\0');
  write_prefix(packet.data(), PacketType::hello, channel_)
      .number(kProtocolVersion)
      .bytes(view_of(port_.bytes))
      .bytes(initiator_.first_message());
  if (cookie_) Writer(&packet[kHelloSize]).number(*cookie_);
  return packet;
}

std::optional<ClientHandshake::Accepted> ClientHandshake::accept(std::string_view welcome) const {
  if (welcome.size() != kWelcomeSize) return std::nullopt;
  const auto finished = initiator_.finish(welcome.substr(kPrefixSize));
  if (!finished || Port::of(finished->responder) != port_) return std::nullopt;
  Reader terms(finished->payload);
  return Accepted{{terms.number<uint64_t>(), terms.number<uint32_t>() * 1ms, terms.number<ClockReading>()},
                  finished->keys};
}

std::optional<Port> port_of_hello(std::string_view hello) {
  if (hello.size() != kHelloSize) return std::nullopt;
  const auto label = Reader(hello.substr(kPrefixSize - sizeof(ChannelId))).number<Label>();
  if (read_prefix(hello)->channel != channel_of(label, hello.substr(kHintSize))) return std::nullopt;
  Port port;
  copy_exactly(hello.substr(kHintSize, sizeof port), port.bytes);
  return port;
}

ClockReading clock_of_hello(std::string_view hello) {
  return Reader(hello.substr(kHelloSize - kPadding)).number<ClockReading>();
}

std::optional<Welcome> answer_hello(const PortKey& ephemeral, std::string_view hello, const PortKey& key,
                                    const Terms& terms) {
  std::array<char, kTermsSize> payload;
  Writer(payload.data())
      .number(terms.stamp)
      .number(static_cast<uint32_t>(terms.idle_life / 1ms))
      .number(terms.clock);
  const auto response =
      noise::respond(prologue(key.port), key, ephemeral, hello.substr(kFirstMessageOffset), view_of(payload));
  if (!response) return std::nullopt;
  std::string packet(kWelcomeSize, '\0');
  write_prefix(packet.data(), PacketType::welcome, read_prefix(hello)->channel)
      .bytes(response->second_message);
  return Welcome{std::move(packet), response->keys};
}

}  // namespace wick::kernel
