// Promise 3 through the caches, under random faults: once anyone has been shown a version of a name, or has
// had it acknowledged, no later lookup anywhere gives an older one.
#include <fmt/format.h>

#include "cache/mount_model.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

constexpr size_t kDirectories = 4;

class Freshness : public testing::TestWithParam<uint64_t> {
 protected:
  void use_names(Client& client, bool mounted) {
    Loop& loop = client.session.loop();
    std::optional<MountModel> mount;
    if (mounted) mount.emplace(client);
    while (!done_) {
      // The later directories change less and less, so some stay leased whole while others turn hot. New
      // names keep appearing, so absence is cached too.
      const size_t index = loop.random_below(kDirectories);
      const Capability& directory = directories_[index];
      const std::string name = fmt::format("n{}", loop.random_below(3 + changes_ / 50));
      uint64_t& shown = shown_[{index, name}];
      const uint64_t least = shown;
      const bool changing = loop.random_below(8 << 3 * index) == 0;
      const Result<uint64_t> version =
          mounted ? (changing ? mount->change(directory, name) : mount->version(directory, name))
                  : without_mount(client, directory, name, changing);
      if (version) {
        ASSERT_GE(*version, least + (changing ? 1 : 0)) << "directory " << index << ", " << name;
        shown = std::max(shown, *version);
        changes_ += changing ? 1 : 0;
      }
      loop.sleep_for(loop.random_below(400) == 0 ? 700ms
                                                 : Duration(loop.random_below(Duration(4ms).count())));
    }
  }

  static Result<uint64_t> without_mount(Client& client, const Capability& directory, const std::string& name,
                                        bool changing) {
    const Target target{directory, {name}};
    const auto entry = changing ? Names(client).symlink(target, "anywhere") : Names(client).lookup(target);
    if (!entry && !changing && entry.error().code == Code::not_found) return 0;
    return WICK_TRY(entry).version;
  }

  void cause_a_fault() {
    Loop& loop = cluster_.loop();
    const std::string holder = fmt::format("w{}", loop.random_below(3));
    const std::string leader =
        cluster_.leader(group_of(directories_[loop.random_below(kDirectories)].object));
    const auto last_a_while = [&] { loop.sleep_for(Duration(loop.random_below(Duration(1200ms).count()))); };
    const uint64_t kind = loop.random_below(6);
    const std::string& victim = kind % 2 == 0 ? holder : leader;
    if (kind < 2) {
      cluster_.machine(victim).pause();
      last_a_while();
      cluster_.machine(victim).resume();
    } else if (kind < 5) {
      cluster_.partition(kind == 4 ? std::vector{holder, leader} : std::vector{victim},
                         loop.random_below(3) == 0);
      last_a_while();
      cluster_.world().heal();
    } else {
      cluster_.restart(leader);
      cluster_.wait_until_serving();
    }
    last_a_while();
  }

  SimCluster cluster_{GetParam(), {.workstations = 3, .server_cores = GetParam() % 2 == 0 ? 4U : 1U}};
  std::vector<Capability> directories_;
  std::map<std::pair<size_t, std::string>, uint64_t> shown_;
  uint64_t changes_ = 0;
  bool done_ = false;
};

TEST_P(Freshness, NoLookupGoesBackInTime) {
  cluster_.run([&] {
    for (size_t index = 0; index < kDirectories; ++index) {
      const Target target{cluster_.login().root, {fmt::format("d{}", index)}};
      directories_.push_back(must(Names(cluster_.client()).mkdir(target)).capability);
    }
    cluster_.world().network() = {.loss = 0.03, .duplicate = 0.01, .reorder = 0.05, .jitter = 300us};
    Threads users(cluster_.loop());
    for (int user = 0; user < 8; ++user) {
      users.spawn([&, user] {
        cluster_.on(fmt::format("w{}", user % 3), [&](Client client) {
          // Short enough that some changes end as unknown.
          client.timeout = 500ms;
          use_names(client, user < 5);
        });
      });
    }
    for (int fault = 0; fault < 20; ++fault) cause_a_fault();
    done_ = true;
    EXPECT_TRUE(users.join(cluster_.loop().now() + 10s));
    for (const char* rare : {"name_cache_hits_total", "lease_notices_total", "lease_hot_directories_total",
                             "lease_notices_ahead_total"}) {
      EXPECT_GT(cluster_.world().total(rare), 0) << rare;
    }
    EXPECT_GT(changes_, 100U);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Freshness, testing::ValuesIn(seeds(12)));

}  // namespace
}  // namespace wick::test
