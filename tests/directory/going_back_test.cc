// After some groups have gone back in time, no file is reclaimed while an entry names it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "directory/name_space.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr int kFolders = 12;
constexpr int kFiles = 60;

class GoingBack : public testing::TestWithParam<uint64_t> {
 protected:
  static std::string folder(uint64_t number) { return fmt::format("/d{}", number); }
  // It comes before or after the padding, at random.
  std::string new_path() {
    return fmt::format("{}/{}{}", folder(random_.below(kFolders)), random_.chance(0.5) ? 'a' : 'z',
                       ++names_made_);
  }

  static std::map<std::string, Capability> all_names(NameSpace& names) {
    std::map<std::string, Capability> all;
    for (int number = 0; number < kFolders; ++number) {
      must(names.list(names.at(folder(number)), [&](const Entry& entry) {
        if (!entry.name.starts_with("padding")) all[folder(number) + "/" + entry.name] = entry.capability;
        return Result<void>();
      }));
    }
    return all;
  }

  // The groups that s3 is not in go back to before each file was linked or renamed. Returns the links.
  std::vector<std::string> lose_some_changes(SimCluster& cluster, NameSpace& names) {
    for (int number = 0; number < kFolders; ++number) names.make(folder(number));
    // This makes a search take several pages in each group.
    must(parallel_for(cluster.loop(), 1100 * kFolders, 256, [&](size_t number) -> Result<void> {
      WICK_TRY(names.put(fmt::format("{}/padding{}", folder(number % kFolders), number), "x"));
      return {};
    }));
    for (int number = 0; number < kFiles; ++number) must(names.write(names.at(new_path()), ""));
    std::vector<std::string> links;
    cluster.loop().sleep_for(1s);
    cluster.kill("s2");
    for (const auto& [path, file] : all_names(names)) {
      if (random_.chance(0.5)) {
        must(names.link(names.at(links.emplace_back(new_path())), file));
      } else {
        must(names.rename(names.at(path), names.at(new_path())));
      }
    }
    cluster.loop().sleep_for(5s);
    for (const char* server : {"s0", "s1", "s3"}) cluster.kill(server);
    for (const char* survivor : {"s2", "s3"}) {
      cluster.config(survivor).lost_servers = {"s0", "s1"};
      cluster.start(survivor);
    }
    return links;
  }

  Random random_{GetParam()};
  int names_made_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, GoingBack, testing::ValuesIn(seeds(4)));

TEST_P(GoingBack, AFileStaysAsLongAsItsLastName) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        const std::vector<std::string> links = lose_some_changes(cluster, names);
        const auto is_led = [&] {
          for (GroupId group = 0; group < kFoundedGroups; ++group) {
            if (cluster.leader_now(group).empty()) return false;
          }
          return true;
        };
        ASSERT_TRUE(cluster.eventually(is_led));
        const auto lost_links = std::ranges::count_if(
            links, [&](const std::string& link) { return !names.lookup(names.at(link)); });
        // Each file keeps just one of its names.
        std::map<uint64_t, std::pair<std::string, Capability>> kept;
        for (const auto& [path, file] : all_names(names)) {
          if (!kept.try_emplace(file.object, path, file).second) must(names.unlink(names.at(path)));
        }
        // Those names move whenever a search begins.
        const auto searches = [&] { return cluster.world().total("files_searches_total"); };
        cluster.loop().sleep_for(60s);
        for (const Instant until = cluster.loop().now() + 20s; cluster.loop().now() < until;) {
          const int64_t before = searches();
          cluster.loop().sleep_for(2ms);
          if (searches() == before) continue;
          Threads renaming(cluster.loop());
          for (auto& [object, name] : kept) {
            renaming.spawn([&, &path = name.first] {
              const std::string next = new_path();
              must(names.rename(names.at(path), names.at(next)));
              path = next;
            });
          }
          renaming.join();
        }
        cluster.loop().sleep_for(90s);
        EXPECT_GT(cluster.world().total("files_recounted_total"), 0);
        for (const auto& [object, name] : kept) EXPECT_OK(names.info(name.second)) << name.first;

        for (const auto& [object, name] : kept) must(names.unlink(names.at(name.first)));
        cluster.loop().sleep_for(3min);
        // A file whose link was lost keeps that link's count.
        const auto stays = [&](const auto& each) { return names.info(each.second.second).has_value(); };
        EXPECT_LE(std::ranges::count_if(kept, stays), lost_links);
      },
      {.servers = 4, .settings = {.retention = 1s}}, GetParam());
}

}  // namespace
}  // namespace wick::test
