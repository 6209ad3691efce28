// Three servers' bare sockets, which send each other numbered packets.
#include "kernel/detours.h"

#include <gtest/gtest.h>

#include "kernel/wire/packet.h"
#include "platform/sim/world.h"
#include "wick/threads.h"

namespace wick::kernel {
namespace {

// It passes on what it is sent only after a delay.
class Link final : public Socket {
 public:
  Link(Loop& loop, Address address, Duration delay)
      : loop_(loop), socket_(loop.bind(address).value()), delay_(delay) {}

  Address address() const override { return socket_->address(); }
  Duration waited() override { return {}; }
  void favour(std::span<const Address> /*senders*/) override {}
  void send(Address to, std::span<const uint8_t> datagram) override { socket_->send(to, datagram); }
  void send_many(Address /*to*/, std::span<const uint8_t> /*bytes*/, size_t /*size*/) override {}
  void set_receiver(Receiver receiver) override {
    receiver_ = std::move(receiver);
    socket_->set_receiver([this](Address from, std::span<uint8_t> datagram) {
      arriving_.spawn([this, from, copy = std::vector(datagram.begin(), datagram.end())]() mutable {
        loop_.sleep_for(delay_);
        receiver_(from, copy);
      });
    });
  }

 private:
  Loop& loop_;
  std::unique_ptr<Socket> socket_;
  Duration delay_;
  Receiver receiver_;
  Threads arriving_{loop_};
};

void chatter(Loop& loop, Detours& socket, std::span<const Address> peers) {
  socket.set_receiver([](Address, std::span<uint8_t>) {});
  socket.favour(peers);
  const ChannelId channel = 1 + loop.random_below(1 << 20);
  for (uint64_t number = 1;; ++number, loop.sleep_for(3ms)) {
    std::array<uint8_t, 100> packet{};
    write_prefix(packet.data(), PacketType::to_server, channel).number(number);
    packet.back() = loop.random_below(256);
    for (const Address peer : peers) socket.send(peer, packet);
  }
}

TEST(Detours, ARestartBesideASlowServerLeavesTheSoundLinkInUse) {
  for (const Duration delay : {150ms, 300ms, 600ms}) {
    const auto world = sim::World::create(1);
    const std::array machines{&world->add_machine("slow"), &world->add_machine("restarting"),
                              &world->add_machine("steady")};
    const auto address_of = [&](size_t index) { return Address{machines.at(index)->ip(), 7000}; };
    const auto start = [&](size_t index) {
      machines.at(index)->start([&, index] {
        Loop& loop = machines.at(index)->loop();
        Detours socket(loop, std::make_unique<Link>(loop, address_of(index), index == 0 ? delay : 0s));
        chatter(loop, socket, std::array{address_of((index + 1) % 3), address_of((index + 2) % 3)});
      });
    };
    world->run([&] {
      for (const size_t index : {0, 1, 2}) start(index);
      world->loop().sleep_for(5s);
      for (int restart = 0; restart < 10; ++restart) {
        machines[1]->kill();
        world->loop().sleep_for(1100ms + 170ms * restart);
        start(1);
        world->loop().sleep_for(4s);
        const int64_t before = world->total("kernel_packets_passed_on_total");
        world->loop().sleep_for(1s);
        EXPECT_EQ(world->total("kernel_packets_passed_on_total"), before) << "after restart " << restart;
      }
    });
  }
}

}  // namespace
}  // namespace wick::kernel
