// The threads that help a Linux socket to send and to receive.
#include <gtest/gtest.h>
#include <poll.h>

#include <set>
#include <thread>

#include "platform/encoding.h"
#include "platform/linux/read_ahead.h"
#include "platform/linux/udp_intake.h"
#include "wick/threads.h"

namespace wick {
namespace {

constexpr Address kLoopback{0x7f000001, 0};

TEST(SendLanes, EveryBurstArrivesWholeThoughItsSenderClosesAtOnce) {
  constexpr size_t kPackets = 16;
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    const auto receiver = loop->bind(kLoopback).value();
    std::multiset<uint8_t> seen;
    Signal arrived(*loop);
    receiver->set_receiver([&](Address, std::span<uint8_t> datagram) {
      EXPECT_EQ(std::ranges::count(datagram, datagram[0]), kSafeDatagram);
      seen.insert(datagram[0]);
      arrived.notify_all();
    });
    auto sender = loop->bind(kLoopback).value();
    std::atomic<int> written_elsewhere = 0;
    for (uint8_t burst = 0; burst < 8; ++burst) {
      sender->send_written(receiver->address(), kPackets * kSafeDatagram, kSafeDatagram,
                           [&, burst, own = std::this_thread::get_id()](uint8_t* out) {
                             written_elsewhere += std::this_thread::get_id() == own ? 0 : 1;
                             std::this_thread::sleep_for(200us);
                             std::memset(out, burst, kPackets * kSafeDatagram);
                           });
    }
    const bool lent = sender->sending() || written_elsewhere > 0;
    EXPECT_EQ(lent, SpareCores::allowed() > 0);
    sender.reset();
    ASSERT_TRUE(arrived.wait_for([&] { return seen.size() == 8 * kPackets; }, loop->now() + 10s));
    for (uint8_t burst = 0; burst < 8; ++burst) EXPECT_EQ(seen.count(burst), kPackets);
  });
}

TEST(ReadAhead, KeepsTheOrderAndLeavesTheRestInTheSocketWhenItEnds) {
  constexpr uint32_t kDatagrams = 20'000;
  constexpr uint32_t kMostUnread = 64;
  const Descriptor socket = make_udp_socket();
  sockaddr_in address = to_linux(kLoopback);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(socket.get(), generic, size), 0);
  ASSERT_EQ(getsockname(socket.get(), generic, &size), 0);

  SpareCores cores;
  const auto direct = std::make_unique<Arrivals>();
  uint32_t sent = 0;
  uint32_t taken = 0;
  const auto check = [&](std::span<const Arrival> batch) {
    for (const Arrival& arrival : batch) {
      EXPECT_EQ(arrival.from, from_linux(address));
      EXPECT_EQ(arrival.bytes.size(), kSafeDatagram);
      EXPECT_EQ(get_big_endian<uint32_t>(arrival.bytes.data()), taken++);
    }
    return !batch.empty();
  };
  while (taken < kDatagrams && !HasFailure()) {
    const auto reader = ReadAhead::start(socket.get(), cores);
    while (!reader->ended()) {
      for (std::array<uint8_t, kSafeDatagram> datagram{}; sent < std::min(kDatagrams, taken + kMostUnread);) {
        put_big_endian(datagram.data(), sent++);
        sendto(socket.get(), datagram.data(), datagram.size(), 0, generic, size);
        if (sent % 5000 == 0 && sent < kDatagrams) reader->stop();
      }
      pollfd doorbell{reader->doorbell(), POLLIN, 0};
      ASSERT_EQ(poll(&doorbell, 1, 10'000), 1);
      check(reader->take());
    }
    while (check(direct->receive(socket.get(), Arrivals::kBatch))) {
    }
  }
}

}  // namespace
}  // namespace wick
