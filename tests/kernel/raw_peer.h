// The two ends of a channel with no manners: they hold real keys, and send whatever frames they are given.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kernel/channel_end.h"
#include "kernel/secure/handshake.h"

namespace wick::testing {

class RawPeer {
 public:
  RawPeer(Loop& loop, Address address) : endpoint_(loop, loop.bind(address).value()) {
    endpoint_.socket().set_receiver(
        [this](Address from, std::span<uint8_t> datagram) { receive(from, datagram); });
  }

  void connect(const Port& port, Address server) {
    prepare_hello(port);
    send_hello(server);
  }
  std::string prepare_hello(const Port& port) {
    return std::string(handshake_.emplace(endpoint_.take_ephemeral(), port).hello());
  }
  void send_hello(Address server) { endpoint_.send(server, handshake_->hello()); }
  // Welcomes whoever greets it, whatever port they ask for.
  void serve(const PortKey& key) { key_ = key; }

  bool connected() const { return channel_ != nullptr; }
  void send_frames(std::string_view frames) { channel_->send(frames.substr(0, kernel::kMaxFrames)); }
  void send_datagram(Address to, std::string_view datagram) { endpoint_.send(to, datagram); }

  // Everything that has arrived, as it was on the wire.
  std::vector<std::string> heard;

 private:
  struct RawEnd final : kernel::ChannelEnd {
    RawEnd(kernel::Endpoint& endpoint, kernel::ChannelId id, Address peer, kernel::PacketType sends,
           const kernel::noise::Keys& keys)
        : ChannelEnd(endpoint, id, peer, sends) {
      set_keys(keys);
    }
    void send(std::string_view frames) {
      if (!frames.empty()) add_frame(frames.size()).bytes(frames);
      flush();
    }
    ProtocolVersion version() const override { return built_versions().newest; }
    void on_packet(const kernel::Timestamps& /*packet*/) override {}
    void on_frame(const kernel::Frame& /*frame*/) override {}
  };

  void receive(Address from, std::span<uint8_t> datagram) {
    const std::string_view bytes = heard.emplace_back(view_of(datagram));
    const kernel::ChannelId id = kernel::read_prefix(bytes)->channel;
    if (channel_) {
      channel_->receive(datagram);
    } else if (key_) {
      const auto welcome = kernel::answer_hello(endpoint_.take_ephemeral(), bytes, *key_, {1, 10min});
      endpoint_.send(from, welcome->packet);
      channel_ = std::make_unique<RawEnd>(endpoint_, id, from, kernel::PacketType::to_client, welcome->keys);
    } else if (const auto accepted = handshake_ ? handshake_->accept(bytes) : std::nullopt) {
      channel_ = std::make_unique<RawEnd>(endpoint_, id, from, kernel::PacketType::to_server, accepted->keys);
    }
  }

  kernel::Endpoint endpoint_;
  std::optional<PortKey> key_;
  std::optional<kernel::ClientHandshake> handshake_;
  std::unique_ptr<RawEnd> channel_;
};

}  // namespace wick::testing
