#include "platform/disk_queue.h"

#include <gtest/gtest.h>

#include "platform/sim/world.h"
#include "support/expect.h"

namespace wick::test {
namespace {

constexpr size_t kChunk = 256 << 10;

// A hard disk at its worst: it takes 10 ms for a request, and puts the log's off while it has any other.
class DiskQueueTest : public testing::Test {
 protected:
  void use(DiskPriority priority, size_t bytes = kChunk) {
    const DiskQueue::Turn turn = must(queue_.enter(priority, bytes));
    if (priority == DiskPriority::log) {
      idle_.wait_for([&] { return bulk_ == 0; });
    } else {
      ++bulk_;
    }
    const Finally done([&] {
      if (priority != DiskPriority::log && --bulk_ == 0) idle_.notify_all();
    });
    const Semaphore::Held arm = arm_.acquire();
    loop_.sleep_for(10ms);
    ++served_[priority];
  }

  void keep_using(Threads& threads, DiskPriority priority, int width) {
    for (int count = 0; count < width; ++count) {
      threads.spawn([this, priority] {
        while (true) use(priority);
      });
    }
  }

  Duration time_to_use(DiskPriority priority) {
    const Instant started = loop_.now();
    use(priority);
    return loop_.now() - started;
  }

  std::unique_ptr<sim::World> world_ = sim::World::create(1);
  Loop& loop_ = world_->loop();
  DiskQueue queue_{loop_};
  Semaphore arm_{loop_, 1};
  Signal idle_{loop_};
  int bulk_ = 0;
  std::map<DiskPriority, int> served_;
};

TEST_F(DiskQueueTest, TheLogWaitsLittleBehindAnyNumberOfReads) {
  world_->run([&] {
    Threads load(loop_);
    keep_using(load, DiskPriority::read, 500);
    for (int write = 0; write < 20; ++write) {
      loop_.sleep_for(write * 7ms);
      EXPECT_LT(time_to_use(DiskPriority::log), 250ms);
    }
  });
}

TEST_F(DiskQueueTest, AReadPassesTheScrubAndRepair) {
  world_->run([&] {
    Threads load(loop_);
    keep_using(load, DiskPriority::scrub, 200);
    keep_using(load, DiskPriority::repair, 200);
    loop_.sleep_for(1s);
    EXPECT_LT(time_to_use(DiskPriority::read), 120ms);
  });
}

TEST_F(DiskQueueTest, EarlierPrioritiesGetMoreAndNoneStarves) {
  world_->run([&] {
    Threads load(loop_);
    const std::array others{DiskPriority::write, DiskPriority::repair, DiskPriority::scrub};
    keep_using(load, DiskPriority::log, 1);
    keep_using(load, DiskPriority::read, 100);
    for (const DiskPriority priority : others) keep_using(load, priority, 100);
    loop_.sleep_for(20s);
    for (const DiskPriority priority : others) {
      EXPECT_GT(served_[priority], 50);
      EXPECT_GT(served_[DiskPriority::read], 4 * served_[priority]);
    }
  });
}

TEST_F(DiskQueueTest, ALogThatIsStuckOnlySlowsTheRest) {
  world_->run([&] {
    const DiskQueue::Turn stuck = must(queue_.enter(DiskPriority::log, 0));
    loop_.sleep_for(1s);
    for (int read = 0; read < 5; ++read) EXPECT_LT(time_to_use(DiskPriority::read), 150ms);
  });
}

TEST_F(DiskQueueTest, ItIsBoundedAndCancelledWaitersLeaveIt) {
  world_->run([&] {
    DiskQueue::Turn all = must(queue_.enter(DiskPriority::write, 1 << 30));
    Threads load(loop_);
    keep_using(load, DiskPriority::scrub, DiskQueue::kMostWaiting);
    loop_.sleep_for(1ms);
    EXPECT_CODE(queue_.enter(DiskPriority::scrub, kChunk), Code::unavailable);
    all = nullptr;
    load.cancel();
    EXPECT_EQ(time_to_use(DiskPriority::scrub), 10ms);
  });
}

}  // namespace
}  // namespace wick::test
