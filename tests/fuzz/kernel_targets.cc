// A real kernel in the simulator, fed by a stranger, by a client with keys and by a server with keys.
#include "fuzz/targets.h"
#include "kernel/raw_peer.h"
#include "platform/sim/world.h"
#include "wick/threads.h"

namespace wick::fuzz {
namespace {

using testing::RawPeer;

const PortKey& key() {
  static const PortKey key = PortKey::from_secret({0, 1});
  return key;
}

// The input is a series of packets, each after a byte for the pause before it and a byte for its size. A
// packet is padded with zeros if its size is odd, so that short inputs can make whole chunks.
void play(Loop& loop, std::string_view input, const std::function<void(std::string_view)>& send) {
  for (kernel::Reader reader(input); !reader.rest().empty();) {
    const auto pause = reader.number<uint8_t>();
    const size_t size = reader.number<uint8_t>();
    std::string packet(reader.bytes(std::min(size, reader.rest().size())));
    if (size % 2 == 1) packet.resize(kernel::kMaxFrames);
    if (pause > 0) loop.sleep_for(pause * pause * 50us);
    send(packet);
  }
  loop.sleep_for(10ms);
}

// Runs `script` beside an echo service, which must still answer a proper call afterwards.
void with_server(const std::function<void(Loop&, RawPeer&, Address)>& script) {
  const auto world = sim::World::create(1);
  world->network().mtu = 9000;
  world->run([&] {
    Loop& loop = world->loop();
    const auto kernel = Kernel::open(loop, {}, {.assembly_bytes = 1 << 20}).value();
    const auto listener = kernel->listen(key());
    Threads threads(loop);
    threads.spawn([&] {
      for (;;) {
        const Request request = listener->get_request();
        if (request.operation % 2 == 1) loop.sleep_for(1ms);
        listener->put_reply(request, request.message);
      }
    });
    RawPeer peer(loop, {});
    script(loop, peer, kernel->address());
    kernel->hint(key().port, kernel->address());
    WICK_CHECK(kernel->trans({key().port}, 0, {"well"}, {loop.now() + 1s}).value().body == "well");
  });
}

}  // namespace

void check_datagrams(std::string_view input) {
  with_server([&](Loop& loop, RawPeer& peer, Address server) {
    peer.send_datagram(server, input.substr(0, kMaxDatagram));
    loop.sleep_for(1ms);
    for (const std::string& reply : peer.heard) WICK_CHECK(reply.size() <= input.size());
    WICK_CHECK(!kernel::ClientHandshake(kernel::Ephemerals::make(loop), key().port).accept(input));
  });
}

void check_server(std::string_view input) {
  with_server([&](Loop& loop, RawPeer& peer, Address server) {
    peer.connect(key().port, server);
    loop.sleep_for(1ms);
    play(loop, input, [&](std::string_view frames) { peer.send_frames(frames); });
  });
}

void check_client(std::string_view input) {
  const auto world = sim::World::create(1);
  world->run([&] {
    Loop& loop = world->loop();
    const auto kernel = Kernel::open(loop, {}).value();
    const Address address{kernel->address().ip, 7000};
    RawPeer server(loop, address);
    server.serve(key());
    kernel->hint(key().port, address);
    const Instant deadline = loop.now() + 2s;
    Threads calls(loop);
    for (const Resend resend : {Resend::never, Resend::harmless, Resend::durable}) {
      for (const size_t size : {1, 40'000}) {
        calls.spawn([&, resend, size] {
          const auto reply = kernel->trans({key().port}, 1, {std::string(size, 'x')}, {deadline, resend});
          WICK_CHECK(loop.now() <= deadline + 1ms && (reply || reply.error().code < Code::busy));
        });
      }
    }
    loop.sleep_for(1ms);
    play(loop, input, [&](std::string_view frames) { server.send_frames(frames); });
    calls.join();
  });
}

void check_envelopes(std::string_view input) {
  if (Request request; kernel::decode_request(input, nullptr, request)) {
    const kernel::Encoded again(request.capability, request.operation, request.id, request.message,
                                request.pass ? &*request.pass : nullptr, request.point, request.attempt);
    // The terms are set only as a request is sent.
    WICK_CHECK(again.head().append(again.bulk().view()).substr(kernel::kRequestTermsSize) ==
               input.substr(kernel::kRequestTermsSize));
  }
  if (const kernel::Reply reply = kernel::decode_reply(input, nullptr); reply.result) {
    const kernel::Encoded again(reply.result, reply.stamp, reply.stay, reply.gap);
    WICK_CHECK(again.head().append(again.bulk().view()) == input);
  }
}

}  // namespace wick::fuzz
