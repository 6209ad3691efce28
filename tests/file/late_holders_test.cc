// A holder that is only late is not taken for dead.
#include "client/files/file_cache.h"
#include "file/file_testing.h"

namespace wick::test {
namespace {

void seal_at_a_suspect(size_t chunks, Duration pause) {
  SimCluster cluster(1);
  cluster.run([&] {
    Fresh writer(cluster);
    const std::string data = random_bytes(1, chunks * kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data));
    cluster.loop().sleep_for(2s);
    const std::vector<std::string> servers = cluster.names(Role::server);
    const std::string holder =
        std::ranges::max(servers, {}, [&](const std::string& name) { return volume_bytes(cluster, name); });
    cluster.machine(holder).pause();
    writer.client().session.file_cache().holders.suspect(
        must(Port::from_wire(cluster.config(holder).server_record().port())));
    Threads waker(cluster.loop());
    waker.spawn([&] {
      cluster.loop().sleep_for(pause);
      cluster.machine(holder).resume();
    });
    const Saved saved{must(writer.files().commit(must(draft->upload()))), data};
    EXPECT_EQ(cluster.world().total("file_chunks_sent_again_total"), 0);
    EXPECT_TRUE(has_two_good_copies(cluster, saved));
  });
}

TEST(LateHolders, OneThatHasALargeFileIsAskedToSealItThoughItIsSuspected) { seal_at_a_suspect(100, 100ms); }

TEST(LateHolders, OneThatHasASmallerFileIsGivenAMomentToAnswer) { seal_at_a_suspect(24, 10ms); }

TEST(LateHolders, AReadWaitsForAQueueButNotForEver) {
  SimCluster cluster(2);
  cluster.run([&] {
    files::Holders& holders = cluster.client().session.file_cache().holders;
    const files::Race race{.candidates = must(holders.shuffled(kNever)),
                           .patience = 20ms,
                           .retry_until = {},
                           .silence = files::Race::Silence::probed};
    const auto asked_beside_a_queue_of = [&](Duration length) {
      int asked = 0;
      EXPECT_OK(holders.race(race, [&](const files::Candidate& holder) -> Result<void> {
        if (++asked > 1) return {};
        for (const Instant end = cluster.loop().now() + length; cluster.loop().now() < end;) {
          holders.note_queue(holder.port);
          cluster.loop().sleep_for(100ms);
        }
        return {};
      }));
      return asked;
    };
    EXPECT_EQ(asked_beside_a_queue_of(2s), 1);
    EXPECT_EQ(asked_beside_a_queue_of(1h), 2);
  });
}

}  // namespace
}  // namespace wick::test
