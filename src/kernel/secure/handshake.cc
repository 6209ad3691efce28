#include "kernel/secure/handshake.h"

#include <sodium.h>

#include "wick/bytes.h"

namespace wick::kernel {
namespace {

constexpr size_t kFirstMessageOffset = kHintSize + sizeof(Port);
constexpr size_t kPadding = kHelloSize - kFirstMessageOffset - noise::kFirstOverhead;
constexpr size_t kNewestOffset = kHelloSize - kPadding + sizeof(ClockReading);
constexpr size_t kTermsSize = 17;
constexpr size_t kWelcomeSize = kPrefixSize + sizeof(Salt) + noise::kSecondOverhead + kTermsSize;
static_assert(kWelcomeSize + 1 <= kHelloSize);

// The part of a hello between its channel and its Noise message.
std::string heading(ProtocolVersion oldest, const Port& port) { return big_endian(oldest) + port.wire(); }

std::string prologue(std::string_view heading) { return "wick" + std::string(heading); }

std::string first_payload(ClockReading clock, ProtocolVersion newest, const Salt& salt) {
  std::string payload(kPadding, '\0');
  Writer(payload.data()).number(clock).number(newest).bytes(view_of(salt));
  return payload;
}

ChannelId channel_of(Label label, std::string_view rest_of_hello) {
  const std::string text = big_endian(label) + std::string(rest_of_hello);
  Secret hash;
  crypto_hash_sha256(hash.data(), as_octets(text).data(), text.size());
  Writer(hash.data()).number(label);
  return Reader(view_of(hash)).number<ChannelId>();
}

}  // namespace

Label label_for(const Port& port) {
  return std::max<Label>(Reader(view_of(port.bytes)).number<Label>(), kServersLabel + 1);
}

ClientHandshake::ClientHandshake(const Ephemeral& ephemeral, const Port& port, ClockReading clock,
                                 Label label, VersionRange versions)
    : port_(port),
      versions_(versions),
      initiator_(prologue(heading(versions.oldest, port)), ephemeral,
                 first_payload(clock, versions.newest, ephemeral.salt())),
      channel_(channel_of(label, heading(versions.oldest, port) + initiator_.first_message())) {}

std::string ClientHandshake::hello() {
  ++times_sent_;
  std::string packet(kHelloSize + (cookie_ ? sizeof(Cookie) : 0), '\0');
  write_prefix(packet.data(), PacketType::hello, channel_)
      .bytes(heading(versions_.oldest, port_))
      .bytes(initiator_.first_message());
  if (cookie_) Writer(&packet[kHelloSize]).number(*cookie_);
  return packet;
}

std::optional<ClientHandshake::Accepted> ClientHandshake::accept(std::string_view welcome) const {
  if (welcome.size() != kWelcomeSize && welcome.size() != kWelcomeSize + 1) return std::nullopt;
  const auto finished = initiator_.finish(welcome.substr(kPrefixSize + sizeof(Salt)),
                                          welcome.substr(kPrefixSize, sizeof(Salt)));
  if (!finished || Port::of(finished->responder) != port_) return std::nullopt;
  Reader reader(finished->payload);
  const Terms terms{reader.number<uint64_t>(), reader.number<uint32_t>() * 1ms, reader.number<ClockReading>(),
                    reader.number<ProtocolVersion>(), !reader.rest().empty()};
  if (!versions_.contains(terms.version)) return std::nullopt;
  return Accepted{terms, finished->keys};
}

std::optional<ProtocolVersion> version_for_hello(std::string_view hello, VersionRange ours) {
  const auto oldest = static_cast<ProtocolVersion>(hello[kPrefixSize]);
  // Before version 4, a hello offered one version, and had a zero here.
  const auto stated = static_cast<ProtocolVersion>(hello.size() > kNewestOffset ? hello[kNewestOffset] : 0);
  const ProtocolVersion common = std::min(std::max(oldest, stated), ours.newest);
  if (common < oldest || common < ours.oldest) return std::nullopt;
  return common;
}

std::optional<Port> port_of_hello(std::string_view hello) {
  if (hello.size() != kHelloSize) return std::nullopt;
  const auto label = Reader(hello.substr(kPrefixSize - sizeof(ChannelId))).number<Label>();
  if (read_prefix(hello)->channel != channel_of(label, hello.substr(kPrefixSize))) return std::nullopt;
  Port port;
  copy_exactly(hello.substr(kHintSize, sizeof port), port.bytes);
  return port;
}

ClockReading clock_of_hello(std::string_view hello) {
  return Reader(hello.substr(kHelloSize - kPadding)).number<ClockReading>();
}

std::optional<Welcome> answer_hello(const Ephemeral& ephemeral, std::string_view hello, const PortKey& key,
                                    const Terms& terms) {
  std::string payload(kTermsSize + (terms.invites ? 1 : 0), '\1');
  Writer(payload.data())
      .number(terms.stamp)
      .number(static_cast<uint32_t>(terms.idle_life / 1ms))
      .number(terms.clock)
      .number(terms.version);
  const auto response =
      noise::respond(prologue(heading(static_cast<ProtocolVersion>(hello[kPrefixSize]), key.port)), key,
                     ephemeral, hello.substr(kFirstMessageOffset), payload, view_of(ephemeral.salt()));
  if (!response) return std::nullopt;
  std::string packet(kWelcomeSize - kTermsSize + payload.size(), '\0');
  write_prefix(packet.data(), PacketType::welcome, read_prefix(hello)->channel)
      .bytes(view_of(ephemeral.salt()))
      .bytes(response->second_message);
  return Welcome{std::move(packet), response->keys, terms.version};
}

}  // namespace wick::kernel
