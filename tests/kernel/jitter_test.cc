// On a path that loses nothing, delay that varies is not taken for loss.
#include "kernel/rig.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

constexpr size_t kServers = 30;
constexpr int kRequests = 3000;
constexpr uint32_t kSize = 8000;

struct Source final : kernel::RangeSource {
  std::optional<kernel::RangeBytes> read_at_once(Loop& /*loop*/, const kernel::RangeQuery& query) override {
    return kernel::RangeBytes{Bytes(), pattern(query.span.size(), 1)};
  }
  Operation operation() const override { return 2; }
};

// Each channel is used too seldom to learn the jitter by itself, as a processor's are.
class Jitter : public ::testing::TestWithParam<uint64_t> {
 protected:
  void ask_all_in_turn(const std::function<void(Client&, const Port&)>& request) {
    rig_.world->network() = {.delay = 800us, .jitter = 2ms, .mtu = 9000};
    std::vector<std::pair<Port, Address>> servers;
    for (uint8_t number = 1; number <= kServers; ++number) {
      const PortKey key = PortKey::from_secret({1, number});
      servers.emplace_back(key.port,
                           address_of(rig_.add_server({.key = key, .ranges = std::make_shared<Source>()})));
    }
    rig_.add_client({}, [&](Client& client) {
      for (const auto& [port, address] : servers) {
        client.kernel->hint(port, address);
        ASSERT_TRUE(client.call("open", Resend::harmless, 1s, {}, port));
      }
      for (int count = 0; count < kRequests; ++count, client.kernel->loop().sleep_for(5ms))
        request(client, servers[count % kServers].first);
    });
    rig_.run();
  }

  Rig rig_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Seeds, Jitter, ::testing::ValuesIn(test::seeds(2)));

TEST_P(Jitter, FewRequestsAreRepeated) {
  ask_all_in_turn(
      [](Client& client, const Port& port) { EXPECT_TRUE(client.call("", Resend::harmless, 1s, {}, port)); });
  EXPECT_LT(rig_.world->total("kernel_duplicate_requests_total"), kRequests / 25);
}

TEST_P(Jitter, FewReadsNeedAnInquiry) {
  ask_all_in_turn([](Client& client, const Port& port) {
    EXPECT_TRUE(kernel::Ranges::of(*client.kernel)->read_range({.port = port, .bulk_size = kSize}));
  });
  EXPECT_LT(rig_.world->total("kernel_inquiries_total"), kRequests / 25);
}

TEST_P(Jitter, PacketsStayLarge) {
  ask_all_in_turn([](Client& client, const Port& port) {
    EXPECT_TRUE(client.call("", Resend::harmless, 1s, pattern(kSize, 1), port));
  });
  EXPECT_EQ(rig_.world->total("kernel_path_shrinks_total"), 0);
}

}  // namespace
}  // namespace wick::testing
