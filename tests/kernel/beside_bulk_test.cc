// Short calls to a server whose core is filled by sending bulk.
#include "kernel/rig.h"
#include "platform/urgency.h"

namespace wick::testing {
namespace {

TEST(BesideBulk, AShortCallWaitsForFewBurstsAndTheStreamsShareTheRest) {
  constexpr size_t kStreams = 32;
  constexpr Duration kTimeForAPacket = 3us;
  Rig rig;
  const Bytes piece = pattern(256 << 10, 1);
  sim::Machine& server = rig.add_server({[&](Loop&, Listener&, const Request& request) {
    return Message{"", request.message.body == "long" ? piece : piece.slice(0, 8 << 10)};
  }});
  server.charge_for_work([&, had = int64_t{0}]() mutable {
    const int64_t sent = server.loop().counter("kernel_packets_sent_total");
    return kTimeForAPacket * (sent - std::exchange(had, sent));
  });
  const Instant end = rig.now() + 600ms;
  std::vector<int> pieces(kStreams);
  for (int& count : pieces) {
    rig.add_client({address_of(server)}, [&](Client& client) {
      Threads readers(client.kernel->loop());
      for (int reader = 0; reader < 4; ++reader) {
        readers.spawn([&] {
          const UrgencyScope scope(Urgency::running_job);
          for (; rig.now() < end; ++count) ASSERT_TRUE(client.call("long", Resend::harmless));
        });
      }
      readers.join();
    });
  }
  std::vector<Duration> waits;
  rig.add_client({address_of(server)}, [&](Client& client) {
    const UrgencyScope scope(Urgency::running_job);
    for (; rig.now() < end; client.kernel->loop().sleep_for(1ms)) {
      const Instant began = rig.now();
      ASSERT_TRUE(client.call("short", Resend::harmless));
      waits.push_back(rig.now() - began);
    }
  });
  rig.run();
  std::ranges::sort(waits);
  EXPECT_LT(waits[waits.size() * 9 / 10], 600us);
  // The core has time for 36 each.
  EXPECT_GE(std::ranges::min(pieces), 30);
}

}  // namespace
}  // namespace wick::testing
