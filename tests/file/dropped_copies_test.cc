// A server erases what the groups have dropped without surveying all that it holds.
#include "file/file_testing.h"

namespace wick::test {
namespace {

// Its audit then rests for 10 s.
void await_end_of_survey(SimCluster& cluster, const std::string& server) {
  const int64_t& surveys = cluster.machine(server).loop().counter("file_audits_total");
  ASSERT_TRUE(cluster.eventually([&, before = surveys] { return surveys > before; }));
}

class DroppedCopies : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutAFailover, DroppedCopies, testing::Bool());

TEST_P(DroppedCopies, GoBeforeTheNextSurvey) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    const std::vector<Saved> saved = save_mixture(cluster.client(), 40);
    ASSERT_TRUE(gets_third_copies(cluster));
    cluster.loop().sleep_for(1min);
    const auto counter = [&](const char* name) { return cluster.machine("s0").loop().counter(name); };
    std::vector<Saved> kept;
    std::vector<Saved> going;
    for (const Saved& each : saved) {
      const bool goes = std::ranges::count(holders_of(cluster, each.file), "s0") > 0 && going.size() < 12;
      (goes ? going : kept).push_back(each);
    }
    await_end_of_survey(cluster, "s0");
    const int64_t surveys = counter("file_audits_total");
    const int64_t erased = counter("file_blobs_erased_total");
    for (const Saved& each : going) destroy(cluster, each);
    if (GetParam()) cluster.kill("s1");
    EXPECT_TRUE(cluster.eventually([&] { return counter("file_blobs_erased_total") == erased + 12; }));
    EXPECT_EQ(counter("file_audits_total"), surveys);
    cluster.start("s1");
    ASSERT_TRUE(becomes_whole(cluster));
    expect_two_good_copies(cluster, kept);
  });
}

TEST(ADroppedCopy, StaysWhileItsUploadCanBeCommittedAgain) {
  SimCluster cluster(2);
  cluster.run([&] {
    cluster.loop().sleep_for(1min);
    const std::string data = random_bytes(1, 100'000);
    auto draft = Files(cluster.client()).draft();
    must(draft->write(0, data));
    const Upload proof = must(draft->upload());
    draft.reset();
    destroy(cluster, {must(Files(cluster.client()).commit(proof))});
    cluster.loop().sleep_for(20s);
    const Saved again{must(Files(cluster.client()).commit(proof)), data};
    cluster.loop().sleep_for(2min);
    expect_two_good_copies(cluster, {again});
    EXPECT_EQ(cluster.world().total("file_blobs_erased_total"), 0);
  });
}

}  // namespace
}  // namespace wick::test
