// Which writes end a warrant, when the machine invalidates no topic. tests/cache/reuse_test.cc has the rest.
#include "platform/sim/world.h"
#include "replica/host/group_state.h"
#include "support/expect.h"

namespace wick::replica {
namespace {

using test::must;

// Each command is a key to write.
class Writing final : public StateMachine {
  Result<std::string> apply(Transaction& transaction, std::string_view command) override {
    transaction.put(command, "written");
    return std::string();
  }
};

class Warrant : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    world_->run([&] {
      machine_.start([&] {
        Reserve reserve(machine_.loop(), machine_.disk());
        SharedStore store(machine_.loop(), machine_.disk(), reserve, limits_.cache_bytes);
        must(store.open());
        state_.emplace(machine_.loop(), store, 0, limits_);
        state_->add_machine(MachineId::directory, writing_, /*commands=*/nullptr);
        state_->load();
        warrants_.emplace(machine_.loop()).set_lease_end(machine_.loop().now() + 1h);
        body();
        warrants_.reset();
        ended_ = true;
      });
      world_->loop().sleep_for(1min);
    });
    EXPECT_TRUE(ended_);
  }

  std::shared_ptr<const kernel::Warrant> read(const std::function<void(View&)>& reader) {
    Call call{{.reuse = Request::Reuse::allowed}};
    must(warrants_->serve(call, 1, [&](Call&) -> Result<Message> {
      Batch view = state_->view();
      view.footprint = warrants_->footprint();
      reader(view);
      return Message();
    }));
    return call.warrant;
  }

  std::shared_ptr<const kernel::Warrant> scan(std::string_view begin, std::string_view end) {
    return read([&](View& view) { view.scan(begin, end, [](auto, auto) { return true; }); });
  }

  void write(const std::string& key) {
    Command command;
    command.set_machine(static_cast<uint32_t>(MachineId::directory));
    command.set_body(key);
    LogEntry entry;
    entry.set_data(command.SerializeAsString());
    state_->apply({&entry, 1}, *warrants_);
  }

  bool holds(const std::shared_ptr<const kernel::Warrant>& warrant) {
    return warrant && warrant->holds(machine_.loop().now());
  }

  std::unique_ptr<sim::World> world_ = sim::World::create(1);
  sim::Machine& machine_ = world_->add_machine("s1");
  ReplicaLimits limits_;
  Writing writing_;
  std::optional<GroupState> state_;
  std::optional<Warrants> warrants_;
  bool ended_ = false;
};

TEST_F(Warrant, EndsWhenAKeyThatWasReadIsWritten) {
  run([&] {
    const auto warrant = read([](View& view) { view.get("folder-a"); });
    write("folder-b");
    EXPECT_TRUE(holds(warrant));
    write("folder-a");
    EXPECT_FALSE(holds(warrant));
  });
}

TEST_F(Warrant, NeverHoldsIfAKeyWasWrittenBetweenTheReadAndTheReply) {
  run([&] {
    EXPECT_FALSE(holds(read([&](View& view) {
      view.get("folder-a");
      write("folder-a");
    })));
  });
}

TEST_F(Warrant, EndsWhenAKeyAppearsInARangeThatWasScanned) {
  run([&] {
    const auto warrant = scan("folder-", prefix_end("folder"));
    write("others-a");
    EXPECT_TRUE(holds(warrant));
    write("folder-a");
    EXPECT_FALSE(holds(warrant));
  });
}

TEST_F(Warrant, IsNotGivenForAWiderScan) {
  run([&] {
    EXPECT_FALSE(scan("folder-", "g"));
    EXPECT_FALSE(scan("", "a"));
  });
}

}  // namespace
}  // namespace wick::replica
