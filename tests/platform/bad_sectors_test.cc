#include "platform/bad_sectors.h"

#include "platform/both_forms.h"

namespace wick {
namespace {

// The attempt fails in each of these files in turn, on a disk that otherwise works, and then succeeds.
Result<void> outlast(const std::vector<std::string>& files) {
  const auto world = sim::World::create(1);
  sim::Machine& machine = world->add_machine("only");
  size_t tries = 0;
  const auto attempt = [&]() -> Result<void> {
    if (tries == files.size()) return {};
    return system_error("cannot read " + files[tries++], EIO);
  };
  Result<void> outcome;
  world->run([&] {
    Threads program(machine.loop());
    program.spawn([&] { outcome = outlast_failure(machine.loop(), machine.disk(), always, attempt); });
    program.join();
  });
  return outcome;
}

TEST(BadSectors, FailuresThatWanderAreWaitedOut) {
  std::vector<std::string> files;
  for (int round = 0; round < 20; ++round) files.insert(files.end(), {"table", "table", "manifest"});
  EXPECT_TRUE(outlast(files));
}

TEST(BadSectors, OneThatStaysIsDamage) {
  std::vector<std::string> files(12, "table");
  files.front() = "manifest";
  const Result<void> outcome = outlast(files);
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().code, Code::corrupt);
}

}  // namespace
}  // namespace wick
