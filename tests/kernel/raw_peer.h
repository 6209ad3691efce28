// The two ends of a channel with no manners: they hold real keys, and send whatever frames they are given.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kernel/handshake.h"
#include "kernel/link.h"

namespace wick::testing {

class RawPeer {
 public:
  RawPeer(Loop& loop, Address address) : host_(loop, loop.bind(address).value()) {
    host_.socket().set_receiver(
        [this](Address from, std::span<uint8_t> datagram) { receive(from, datagram); });
  }

  void connect(const Port& port, Address server) {
    greeting_.emplace(host_.take_ephemeral(), port);
    host_.send(server, greeting_->hello());
  }
  // Welcomes whoever greets it, whatever port they ask for.
  void serve(const PortKey& key) { key_ = key; }

  bool connected() const { return link_ != nullptr; }
  void send_frames(std::string_view frames) { link_->send(frames.substr(0, kernel::kMaxFrames)); }
  void send_datagram(Address to, std::string_view datagram) { host_.send(to, datagram); }

  // Everything that has arrived, as it was on the wire.
  std::vector<std::string> heard;

 private:
  struct RawLink final : kernel::Link {
    RawLink(kernel::Host& host, kernel::ChannelId id, Address peer, kernel::PacketType sends,
            const kernel::noise::Keys& keys)
        : Link(host, id, peer, sends) {
      set_keys(keys);
    }
    void send(std::string_view frames) {
      if (!frames.empty()) add_frame(frames.size()).bytes(frames);
      flush();
    }
    void on_packet(bool /*answers*/) override {}
    void on_frame(const kernel::Frame& /*frame*/) override {}
  };

  void receive(Address from, std::span<uint8_t> datagram) {
    const std::string_view bytes = heard.emplace_back(view_of(datagram));
    const kernel::ChannelId id = kernel::read_prefix(bytes)->channel;
    if (link_) {
      link_->receive(datagram);
    } else if (key_) {
      const auto welcome = kernel::answer_hello(host_.take_ephemeral(), bytes, *key_, {1, 10min});
      host_.send(from, welcome->packet);
      link_ = std::make_unique<RawLink>(host_, id, from, kernel::PacketType::to_client, welcome->keys);
    } else if (const auto accepted = greeting_ ? greeting_->accept(bytes) : std::nullopt) {
      link_ = std::make_unique<RawLink>(host_, id, from, kernel::PacketType::to_server, accepted->keys);
    }
  }

  kernel::Host host_;
  std::optional<PortKey> key_;
  std::optional<kernel::Greeting> greeting_;
  std::unique_ptr<RawLink> link_;
};

}  // namespace wick::testing
