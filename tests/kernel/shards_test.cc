// What is particular to a server with shards. Promise 1 on one is checked in at_most_once_test.cc.
#include <future>

#include "kernel/rig.h"
#include "platform/linux/loop_set.h"
#include "platform/urgency.h"
#include "shards/server_kernel.h"

namespace wick::testing {
namespace {

using shards::open_server_kernel;

// One thread that takes a millisecond over each call, so that a queue builds up on the first loop.
Serving slow_server() {
  return {.handler = [](Loop& loop, Listener&, const Request& request) -> Result<Message> {
            loop.sleep_for(1ms);
            return request.message;
          },
          .threads = 1,
          .shards = 3};
}

TEST(Shards, AJobsCallOvertakesTheBackgroundCallsOfEveryShard) {
  Rig rig;
  const Address server = address_of(rig.add_server(slow_server()));
  for (int i = 0; i < 12; ++i) {
    rig.add_client({server}, [&](Client& client) {
      EXPECT_TRUE(parallel_for(client.kernel->loop(), 100, 20, [&](size_t) -> Result<void> {
        WICK_TRY(rig.logged_call(client));
        return {};
      }));
    });
  }
  rig.add_client({server}, [&](Client& client) {
    const UrgencyScope scope(Urgency::running_job);
    for (int call = 0; call < 20; ++call) {
      client.kernel->loop().sleep_for(20ms);
      const Instant began = rig.now();
      EXPECT_TRUE(rig.logged_call(client));
      EXPECT_LT((rig.now() - began) / 1ms, 10);
    }
  });
  rig.run();
  rig.check_promise();
}

TEST(Shards, ACleanStopSaysWhichCallsNeverRan) {
  Rig rig;
  bool stop = false;
  Serving serving = slow_server();
  serving.stop = &stop;
  rig.add_client({address_of(rig.add_server(serving))}, [&](Client& client) {
    Threads calls(client.kernel->loop());
    for (int call = 0; call < 100; ++call) calls.spawn([&] { std::ignore = rig.logged_call(client, 10s); });
    client.kernel->loop().sleep_for(15ms);
    stop = true;
    calls.join();
  });
  rig.run();
  rig.check_promise();
  EXPECT_GT(rig.successes, 0);
  EXPECT_LT(rig.successes, 50);
  EXPECT_LE(rig.errors[Code::outcome_unknown], 1);
}

// A server on real threads and sockets, which echoes calls at a port for bulk and at one for the rest.
class ShardsOnLinux : public ::testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    loop_->run([&] {
      server_ = open({kLoopback, 0}).value();
      std::vector<std::unique_ptr<Listener>> listeners;
      Threads threads(*loop_);
      for (const PortKey& key : {bulk_, calls_}) {
        threads.spawn([listener = listeners.emplace_back(server_->listen(key)).get()] {
          for (;;) {
            const Request request = listener->get_request();
            listener->put_reply(request, request.message);
          }
        });
      }
      body();
    });
    server_.reset();
  }

  Result<std::unique_ptr<Kernel>> open(Address address) {
    const auto prepare = [this](LinuxLoop& loop) -> Result<void> {
      shards_.push_back(&loop);
      return {};
    };
    return open_server_kernel(*loop_, address, {.for_bulk = 2, .for_calls = 2, .bulk_port = bulk_.port},
                              linux_loop_sets(*loop_, prepare));
  }

  void call(Kernel& client, const PortKey& key, size_t size) {
    client.hint(key.port, server_->address());
    const Bytes bulk = pattern(size, size);
    const Result<Message> reply =
        client.trans({key.port, 1, kAllRights}, 1, {"echo", bulk}, {loop_->now() + 30s});
    ASSERT_TRUE(reply);
    EXPECT_TRUE(reply->bulk.view() == bulk.view());
  }

  // Of each shard, those for bulk first.
  std::vector<int64_t> channels() {
    std::vector<int64_t> counts;
    for (size_t shard = 0; shard < 4; ++shard) {
      std::promise<int64_t> count;
      std::future<int64_t> counted = count.get_future();
      shards_[shard]->post([&loop = *shards_[shard], count = std::move(count)]() mutable {
        count.set_value(loop.counter("kernel_server_channels"));
      });
      counts.push_back(counted.get());
    }
    return counts;
  }

  static constexpr uint32_t kLoopback = 0x7f000001;
  const PortKey bulk_ = key_number(1);
  const PortKey calls_ = key_number(2);
  std::unique_ptr<LinuxLoop> loop_ = LinuxLoop::create();
  std::vector<LinuxLoop*> shards_;
  std::unique_ptr<Kernel> server_;
};

TEST_F(ShardsOnLinux, LinuxSteersEachChannelToAShardOfItsKind) {
  run([&] {
    std::vector<std::unique_ptr<Kernel>> clients;
    for (int i = 0; i < 40; ++i) {
      Kernel& client = *clients.emplace_back(Kernel::open(*loop_, {kLoopback, 0}).value());
      call(client, bulk_, 300'000);
      if (i < 30) call(client, calls_, 10);
    }
    const std::vector<int64_t> counts = channels();
    EXPECT_EQ(counts[0] + counts[1], 40);
    EXPECT_EQ(counts[2] + counts[3], 30);
    EXPECT_GT(std::ranges::min(counts), 0);
    while (loop_->counter("kernel_server_channels") < 70) loop_->sleep_for(10ms);
    EXPECT_EQ(loop_->counter("socket_datagrams_passed_on_total"), 0);
  });
}

TEST_F(ShardsOnLinux, AnotherServersChannelsStayOnTheFirstLoopWhileLanesComeAndGo) {
  run([&] {
    const auto peer = open_server_kernel(*loop_, {kLoopback, 0}, {}, nullptr).value();
    const auto client = Kernel::open(*loop_, {kLoopback, 0}).value();
    for (const std::vector<Address>& favoured : {std::vector<Address>{}, {peer->address()}, {}}) {
      server_->favour(favoured);
      for (const PortKey& key : {bulk_, calls_}) {
        call(*peer, key, 100'000);
        call(*client, key, 100'000);
      }
    }
    const std::vector<int64_t> counts = channels();
    EXPECT_EQ(counts[0] + counts[1], 1);
    EXPECT_EQ(counts[2] + counts[3], 1);
  });
}

TEST_F(ShardsOnLinux, ASecondServerCannotShareTheAddress) {
  run([&] {
    const auto second = open(server_->address());
    ASSERT_FALSE(second);
    EXPECT_EQ(second.error().code, Code::exists);
  });
}

}  // namespace
}  // namespace wick::testing
