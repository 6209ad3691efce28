// A link count agrees with the names at every moment, and a restored name is the same file as the others.
#include <gtest/gtest.h>

#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr size_t kNames = 8;

// Each is in a directory of its own, and those are spread over the groups.
std::vector<Target> make_links(NameSpace& names) {
  std::vector<Target> all;
  for (size_t index = 0; index < kNames; ++index) {
    all.push_back({names.make("/top/" + std::to_string(index)), {"f"}});
    must(index == 0 ? names.write(all[0], "bytes")
                    : names.hard_link(all[0], must(names.lookup(all[0])).serial, all[index]));
  }
  return all;
}

Result<uint32_t> count(const Client& client, uint64_t set) {
  return client.session.name_cache().count_links(client, set);
}

void expect_one_file(SimCluster& cluster, NameSpace& names, const std::vector<Target>& all) {
  const Entry first = must(names.lookup(all[0]));
  for (const Target& each : all) {
    const Entry entry = must(names.lookup(each));
    EXPECT_EQ(std::tie(entry.serial, entry.link_set, entry.mode, entry.modified, entry.links),
              std::tie(first.serial, first.link_set, first.mode, first.modified, kSeveralNames));
  }
  EXPECT_EQ(must(count(cluster.client(), first.link_set)), all.size());
}

class HardLinks : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, HardLinks, testing::ValuesIn(seeds(4)));

TEST_P(HardLinks, TheCountFallsWithEachNameThoughLeadersFail) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const std::vector<Target> all = make_links(names);
        const uint64_t set = must(names.lookup(all[0])).link_set;
        for (size_t left = kNames - 1; left > 0; --left) {
          const std::string victim =
              cluster.leader(left % 3 == 0 ? group_of_link_set(set) : group_holding(all[left].start));
          Threads ending(cluster.loop());
          ending.spawn([&] {
            if (left % 2 == 0) {
              must(names.unlink(all[left]));
            } else {
              must(names.symlink(all[left], "other"));
            }
            EXPECT_EQ(must(count(cluster.client(), set)), left);
          });
          cluster.loop().sleep_for(Duration(cluster.loop().random_below(Duration(6ms).count())));
          cluster.machine(victim).lose_power();
          ending.join();
          cluster.start(victim);
          ASSERT_TRUE(cluster.wait_until_serving());
          cluster.loop().sleep_for(5s);
        }
      },
      {.servers = 5}, GetParam());
}

TEST_P(HardLinks, NamesThatAreRestoredAtOnceAreOneFile) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const std::vector<Target> all = make_links(names);
        for (const Target& each : all) must(names.unlink(each));
        Threads restoring(cluster.loop());
        for (const Target& each : all) restoring.spawn([&] { EXPECT_OK(names.restore(each)); });
        restoring.join();
        expect_one_file(cluster, names, all);
      },
      {.servers = 5}, GetParam());
}

TEST(HardLinks, ARestoredNameFindsTheLastOneWhereverThatHasMoved) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const std::vector<Target> all = make_links(names);
    for (size_t index = 1; index < kNames; ++index) must(names.unlink(all[index]));
    const NameChange settle{"f", NameChange::SetAttributes{}, {.mode = 0600, .links = 1}};
    must(names.change(all[0].start, {&settle, 1}));
    Target last = all[0];
    for (const Target& each : all) {
      const Target next = {each.start, {"moved"}};
      must(names.rename(std::exchange(last, next), next));
    }
    for (int round = 0; round < 4; ++round) {
      must(names.restore(all[3]));
      expect_one_file(cluster, names, {last, all[3]});
    }
  });
}

TEST(HardLinks, NamesThatAreRestoredAfterTheLastWasEditedAreAnotherFile) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const std::vector<Target> all = make_links(names);
    for (size_t index = 1; index < kNames; ++index) must(names.unlink(all[index]));
    const uint64_t serial = must(names.lookup(all[0])).serial;
    const Entry edited = must(names.write(all[0], "edited", {.serial = serial}));
    for (const size_t index : {1, 2}) EXPECT_NE(must(names.restore(all[index])).serial, serial);
    expect_one_file(cluster, names, {all[1], all[2]});
    EXPECT_EQ(must(names.read(all[1])), "bytes");
    EXPECT_EQ(must(names.lookup(all[0])).version, edited.version);
  });
}

}  // namespace
}  // namespace wick::test
