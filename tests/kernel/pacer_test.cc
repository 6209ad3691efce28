// The pacer alone, after a burst that has filled its calendar.
#include "kernel/serving/pacer.h"

#include "kernel/rig.h"

namespace wick::testing {
namespace {

class AfterABurst : public ::testing::Test {
 protected:
  static constexpr Duration kCall = 20us;

  struct Millisecond {
    int calls = 0;
    int in_packet = 1;
    Duration wait{};  // Of all but the first two calls.
    int handshakes = 0;
  };

  void run(const std::function<void()>& script) {
    sim::Machine& machine = rig_.add_client({}, [&](Client& client) {
      loop_ = &client.kernel->loop();
      pacer_.emplace(*loop_, tuning_);
      script();
    });
    machine.charge_for_work([this] { return std::exchange(work_, 0ns); });
    rig_.run();
  }

  // Returns the gap that background calls are asked for at the end.
  Duration serve(Duration time, const Millisecond& each) {
    for (const Instant end = loop_->now() + time; loop_->now() < end; loop_->sleep_for(1ms)) {
      const Instant now = loop_->now();
      for (int count = 0; count < each.handshakes; ++count) pacer_->on_handshake();
      for (int call = 0; call < each.calls; ++call) {
        const Urgency urgency = call == 1 ? Urgency::running_job : Urgency::background;
        pacer_->on_arrival({.urgency = urgency, .first_in_packet = call % each.in_packet == 0}, now);
        pacer_->on_taken(urgency, 0, call < 2 ? 0ns : each.wait, now);
      }
      work_ = std::min<Duration>((each.calls + 10 * each.handshakes) * kCall, 990us);
    }
    return pacer_->gap(Urgency::background, loop_->now());
  }

 private:
  kernel::Tuning tuning_;
  Loop* loop_ = nullptr;
  std::optional<kernel::Pacer> pacer_;
  Duration work_{};
  Rig rig_;
};

TEST_F(AfterABurst, AHalfBusyServerSoonStopsHoldingCallsThoughSomeWaitForItsCore) {
  run([&] {
    ASSERT_GT(serve(3s, {.calls = 50, .wait = 10ms}) / 1ms, 200);
    EXPECT_EQ(serve(300ms, {.calls = 25, .wait = 2ms}) / 1ms, 0);
  });
}

TEST_F(AfterABurst, OfHandshakesALoadThatFitsIsNotTakenForAnOverload) {
  run([&] {
    serve(1s, {.calls = 10, .wait = 10ms, .handshakes = 4});
    EXPECT_EQ(serve(2s, {.calls = 36, .in_packet = 3}) / 1ms, 0);
  });
}

}  // namespace
}  // namespace wick::testing
