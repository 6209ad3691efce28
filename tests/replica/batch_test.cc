// The layers in front of the store, against a plain map.
#include "replica/storage/batch.h"

#include <gtest/gtest.h>

#include <map>

#include "platform/random.h"
#include "platform/sim/world.h"
#include "support/expect.h"

namespace wick::test {
namespace {

using namespace replica;
using Plain = std::map<std::string, std::string>;

// Few letters and a long shared start, so that keys collide and ranges are hard to tell apart.
std::string random_key(Random& random) {
  std::string key(random.chance(0.5) ? 12 : 0, 'k');
  for (uint64_t size = random.below(5); size > 0; --size)
    key += std::string_view("\0a\xff", 3)[random.below(3)];
  return key;
}

void compare_reads(Random& random, View& view, const Plain& plain) {
  const std::string key = random_key(random);
  EXPECT_EQ(view.get(key), plain.contains(key) ? std::optional(plain.at(key)) : std::nullopt);

  const std::string end = std::max(key, random_key(random));
  const size_t wanted = 1 + random.below(20);
  std::vector<std::pair<std::string, std::string>> seen;
  view.scan(key, end, [&](std::string_view each, std::string_view value) {
    seen.emplace_back(each, value);
    return seen.size() < wanted;
  });
  decltype(seen) expected(plain.lower_bound(key), plain.lower_bound(end));
  expected.resize(std::min(expected.size(), wanted));
  EXPECT_EQ(seen, expected);
}

void run_command(Random& random, Batch& batch, Plain& plain) {
  const Plain before = plain;
  batch.begin_command(0);
  for (uint64_t steps = random.below(12); steps > 0; --steps) {
    const std::string key = random_key(random);
    if (random.chance(0.4)) {
      batch.erase(key);
      plain.erase(key);
    } else {
      batch.put(key, plain[key] =
                         std::string(random.below(random.chance(0.02) ? 3000 : 4), 'a' + random.below(26)));
    }
    compare_reads(random, batch, plain);
  }
  if (!random.chance(0.3)) return;
  batch.undo_command();
  plain = before;
}

TEST(Batches, ReadTheSameAsAMapWhereverTheirChangesAre) {
  const auto world = sim::World::create(1);
  world->run([&] {
    sim::Machine& machine = world->add_machine("s1");
    int batches = 0;
    machine.start([&] {
      Reserve reserve(machine.loop(), machine.disk());
      SharedStore store(machine.loop(), machine.disk(), reserve, 8 << 10);
      must(store.open());
      const std::string prefix = state_prefix(1, 1);
      const Applied applied;
      Random random(1);
      Plain plain;
      for (; batches < 2000 && !testing::Test::HasFailure(); ++batches) {
        Batch batch(store, prefix, applied);
        for (uint64_t commands = random.below(6); commands > 0; --commands) run_command(random, batch, plain);
        store.write(batch.changes);
        machine.loop().sleep_for(1ms * random.below(20));
      }
    });
    world->loop().sleep_for(1min);
    EXPECT_EQ(batches, 2000);
  });
}

}  // namespace
}  // namespace wick::test
