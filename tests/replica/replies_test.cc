// Stored replies, on one group's state with no network.
#include <gtest/gtest.h>

#include "platform/sim/world.h"
#include "replica/host/group_state.h"
#include "support/expect.h"

namespace wick::test {
namespace {

using namespace replica;

// Replies with the number of times that it has run, or as the command tells it to.
struct Counting final : StateMachine {
  Result<std::string> apply(Transaction& transaction, std::string_view command) override {
    std::string count = transaction.get("count").value_or("") + "i";
    transaction.put("count", count);
    if (command == "busy") return fail(Code::busy);
    if (command == "refuse") return fail(Code::denied, count);
    return count;
  }
};

class Replies : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    world_->run([&] {
      machine_.start([&] {
        Reserve reserve(machine_.loop(), machine_.disk());
        SharedStore store(machine_.loop(), machine_.disk(), reserve, limits_.cache_bytes);
        must(store.open());
        state_.emplace(machine_.loop(), store, 0, limits_);
        state_->add_machine(MachineId::directory, counting_, /*commands=*/nullptr);
        state_->load();
        body();
      });
      world_->loop().sleep_for(1min);
    });
  }

  std::string call(uint8_t client, CallId id, const std::string& body = {}) {
    id.client[0] = client;
    Command command;
    command.set_time(time_.count());
    command.set_machine(static_cast<uint32_t>(MachineId::directory));
    command.set_body(body);
    command.set_client(std::string(view_of(id.client)));
    command.set_sequence(id.sequence);
    command.set_floor(id.floor);
    command.set_stamp(id.stamp);
    LogEntry entry;
    entry.set_data(command.SerializeAsString());
    Warrants warrants(machine_.loop());
    const Result<std::string> result = state_->apply({&entry, 1}, warrants).front().result;
    // The index in memory must be the same as one rebuilt from the store.
    if (reloading_) state_->load();
    return result ? *result : std::string(code_name(result.error().code));
  }

  std::unique_ptr<sim::World> world_ = sim::World::create(1);
  sim::Machine& machine_ = world_->add_machine("s1");
  ReplicaLimits limits_{.reply_lifetime = 1min, .replies = 4};
  Counting counting_;
  std::optional<GroupState> state_;
  Duration time_{};
  bool reloading_ = false;
};

class RepliesEitherWay : public Replies, public testing::WithParamInterface<bool> {
  void SetUp() override { reloading_ = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(Reloading, RepliesEitherWay, testing::Bool());

TEST_P(RepliesEitherWay, ASecondCopyGetsTheFirstAnswer) {
  run([&] {
    EXPECT_EQ(call(1, {.sequence = 1}), "i");
    EXPECT_EQ(call(1, {.sequence = 2}, "refuse"), "denied");
    EXPECT_EQ(call(2, {.sequence = 1}), "ii") << "the refusal's write was undone";
    EXPECT_EQ(call(1, {.sequence = 1}), "i");
    EXPECT_EQ(call(1, {.sequence = 2}), "denied");
  });
}

TEST_P(RepliesEitherWay, BusyIsNotAnAnswer) {
  run([&] {
    EXPECT_EQ(call(1, {.sequence = 1}, "busy"), "busy");
    EXPECT_EQ(call(1, {.sequence = 1}), "i");
  });
}

TEST_P(RepliesEitherWay, ACallBelowTheFloorNeverRuns) {
  run([&] {
    EXPECT_EQ(call(1, {.sequence = 1}), "i");
    EXPECT_EQ(call(1, {.sequence = 3, .floor = 3}), "ii");
    EXPECT_EQ(call(1, {.sequence = 1}), "forgotten");
    EXPECT_EQ(call(1, {.sequence = 2}), "forgotten");
  });
}

TEST_P(RepliesEitherWay, AnExpiredCallIsToldFromANewOne) {
  run([&] {
    EXPECT_EQ(call(1, {.sequence = 1}), "i");
    time_ += 2min;
    EXPECT_EQ(call(2, {.sequence = 1, .stamp = 1}), "ii");
    EXPECT_EQ(call(1, {.sequence = 2, .stamp = 2}), "iii");
    EXPECT_EQ(call(1, {.sequence = 1}), "forgotten");
  });
}

TEST_P(RepliesEitherWay, TheOldestClientsMakeRoom) {
  run([&] {
    for (uint8_t client = 9; client > 3; --client)
      call(client, {.sequence = 1, .stamp = state_->applied().index()});
    EXPECT_EQ(call(8, {.sequence = 1, .stamp = 1}), "forgotten");
    EXPECT_EQ(call(7, {.sequence = 1, .stamp = 2}), "iii");
  });
}

}  // namespace
}  // namespace wick::test
