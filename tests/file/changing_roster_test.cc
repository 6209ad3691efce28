// Servers join, retire and are expelled, and those that have left go on running. No client may believe them.
#include "client/connect/admin.h"
#include "client/locate/locator.h"
#include "file/file_testing.h"
#include "protocol/locate.wick.h"
#include "servers/locate/locate_server.h"

namespace wick::test {
namespace {

using proto::ServerRecord;

// Does what the manual tells an operator to, one server at a time.
class Operator {
 public:
  explicit Operator(SimCluster& cluster) : cluster_(cluster), present_(cluster.names(Role::server)) {}

  const std::vector<std::string>& present() const { return present_; }

  void join() {
    const std::string name = present_.emplace_back(cluster_.add(Role::server));
    must(admin().add_server(cluster_.config(name).server_record()));
    cluster_.start(name);
    settle();
  }

  void retire(const std::string& name) {
    must(admin().set_server_state(name, ServerRecord::RETIRING));
    EXPECT_TRUE(becomes(cluster_, [&] { return is_spare(name); })) << name;
    expel(name);
  }

  void expel(const std::string& name) {
    must(admin().set_server_state(name, ServerRecord::GONE));
    must(admin().finish_removals());
    std::erase(present_, name);
    settle();
  }

  // It hangs, is taken for lost, and wakes.
  void expel_while_hung(const std::string& name) {
    cluster_.machine(name).pause();
    expel(name);
    cluster_.machine(name).resume();
  }

  void restart(const std::string& name, bool blank) {
    cluster_.kill(name);
    if (blank) cluster_.machine(name).wipe_disk();
    cluster_.start(name);
    settle();
  }

  void stop_those_that_left() {
    for (const std::string& name : cluster_.names(Role::server)) {
      if (std::ranges::count(present_, name) == 0) cluster_.kill(name);
    }
  }

 private:
  Admin admin() { return must(Admin::of(cluster_.client())); }

  bool is_spare(const std::string& name) {
    ServerNode& server = *cluster_.server(name);
    bool spare = false;
    cluster_.on(name, [&](Client& client) {
      spare = server.files().files_placed_on(cluster_.config(name).id, client.deadline()) == 0U &&
              server.files().open_uploads() == 0;
    });
    for (GroupId group = 0; group < kFoundedGroups; ++group)
      spare &= !server.context().replicas.status(group).member;
    return spare;
  }

  bool is_whole(const std::string& name) {
    bool whole = false;
    cluster_.on(name, [&](Client& /*client*/) {
      ServerNode& server = *cluster_.server(name);
      whole = server.waiting_for().empty() && short_or_unchecked(server.files()).count == 0U;
    });
    return whole;
  }

  void settle() {
    cluster_.loop().sleep_for(5s);
    for (const std::string& name : present_)
      EXPECT_TRUE(becomes(cluster_, [&] { return is_whole(name); })) << name;
  }

  SimCluster& cluster_;
  std::vector<std::string> present_;
};

// A file that is too large for its writer's cache, so that only the servers have its start.
class OpenDraft {
 public:
  OpenDraft(SimCluster& cluster, uint64_t seed)
      : writer_(cluster, {.file_cache_bytes = 1 << 20}), seed_(seed) {
    add(20);
  }

  void add(size_t chunks) {
    const std::string more = random_bytes(seed_ + data_.size(), chunks * kChunk);
    EXPECT_OK(draft_->write(data_.size(), more));
    data_ += more;
  }

  Result<Saved> finish() {
    return Saved{WICK_TRY(writer_.files().commit(WICK_TRY(draft_->upload()))), data_};
  }

 private:
  Fresh writer_;
  uint64_t seed_;
  std::string data_;
  std::unique_ptr<Draft> draft_ = writer_.files().draft();
};

// Whether that server alone gives a map to a client that has none.
bool hands_out_a_map(SimCluster& cluster, const std::string& name) {
  const ClusterAddress only{cluster.address().port, {cluster.config(name).address}};
  return must(Session::open(cluster.loop(), only, {}))->locator().map(cluster.loop().now() + 2s).has_value();
}

void save_and_read(const Client& client, std::vector<Saved>& saved) {
  Loop& loop = client.session.loop();
  const std::string data =
      random_bytes(loop.random_below(1 << 30), loop.random_below(2) == 0 ? 3000 : 40'000);
  const Result<File> file = Files(client).create(Bytes(data));
  ASSERT_OK(file);
  saved.push_back({*file, data});
  const Saved earlier = saved[loop.random_below(saved.size())];
  EXPECT_TRUE(reads_as(client, earlier.file, earlier.data));
}

TEST(ChangingRoster, NoSaveFailsOrIsLost) {
  for (const uint64_t seed : seeds(2)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.servers = 3, .workstations = 2});
    cluster.run([&] {
      Loop& loop = cluster.loop();
      cluster.world().network().loss = seed % 2 == 0 ? 0.02 : 0;
      std::vector<Saved> saved;
      bool done = false;
      Threads clients(loop);
      for (const std::string& name : cluster.names(Role::workstation)) {
        clients.spawn([&, name] {
          cluster.on(name, [&](Client& client) {
            while (!done) {
              save_and_read(client, saved);
              client.session.loop().sleep_for(500ms);
            }
          });
        });
      }
      clients.spawn([&] {
        while (!done) {
          save_and_read(Fresh(cluster).client(), saved);
          loop.sleep_for(300ms);
        }
      });
      OpenDraft longest(cluster, 0);

      Operator admin(cluster);
      for (uint64_t step = 1; step <= 12; ++step) {
        OpenDraft shorter(cluster, step);
        // The change may come while the chunks are on their way, or after they have arrived.
        loop.sleep_for(loop.random_below(2) == 0 ? 0s : 2s);
        const std::string victim =
            admin.present()[loop.random_below(std::min<size_t>(admin.present().size(), 2))];
        const uint64_t choice = loop.random_below(admin.present().size() > 3 ? 8 : 4);
        if (choice < 3 && admin.present().size() < 6) {
          admin.join();
        } else if (choice < 4) {
          admin.restart(victim, loop.random_below(2) == 0);
        } else if (choice < 6) {
          admin.retire(victim);
        } else {
          choice == 6 ? admin.expel(victim) : admin.expel_while_hung(victim);
        }
        longest.add(1);
        saved.push_back(must(shorter.finish()));
      }
      saved.push_back(must(longest.finish()));
      done = true;
      clients.join();
      admin.stop_those_that_left();
      cluster.world().network().loss = 0;
      ASSERT_TRUE(becomes_whole(cluster));
      expect_two_good_copies(cluster, saved);
    });
  }
}

TEST(ChangingRoster, ADraftOutlivesTheDisksOfAllItsServers) {
  SimCluster cluster(1);
  cluster.run([&] {
    OpenDraft draft(cluster, 1);
    cluster.loop().sleep_for(2s);
    ASSERT_GT(volume_bytes(cluster), 2 * 18 * kChunk);
    Operator admin(cluster);
    for (const std::string& name : admin.present()) admin.restart(name, true);
    const Result<Saved> saved = draft.finish();
    ASSERT_OK(saved);
    EXPECT_TRUE(has_two_good_copies(cluster, *saved));
  });
}

TEST(ChangingRoster, ADraftIsCopiedOffAServerThatStaysDown) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    OpenDraft draft(cluster, 1);
    cluster.loop().sleep_for(2s);
    std::vector<std::string> holders = cluster.names(Role::server);
    std::erase_if(holders,
                  [&](const std::string& name) { return volume_bytes(cluster, name) < 10 * kChunk; });
    ASSERT_EQ(holders.size(), 2);
    for (const std::string& name : holders) {
      cluster.kill(name);
      cluster.loop().sleep_for(90s);
    }
    const Result<Saved> saved = draft.finish();
    ASSERT_OK(saved);
    EXPECT_TRUE(has_two_good_copies(cluster, *saved));
  });
}

// The operator takes each disk away as soon as the count allows, and the writer is slow to copy.
TEST(ChangingRoster, ADraftCountsAsShortUntilItsWriterHasCopiedItAgain) {
  for (const uint64_t seed : seeds(6)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    SimCluster cluster(seed, {.servers = 5});
    cluster.run([&] {
      const std::string data = random_bytes(seed, 20 * kChunk);
      std::optional<Result<File>> saved;
      bool finishing = false;
      sim::Machine& desk = cluster.machine("w0");
      desk.start([&] {
        Fresh writer(cluster, desk.loop(), {.file_cache_bytes = 1 << 20});
        const auto draft = writer.files().draft();
        must(draft->write(0, data));
        while (!finishing) desk.loop().sleep_for(1s);
        const Result<Upload> upload = draft->upload();
        saved = upload ? writer.files().commit(*upload) : fail(upload.error());
      });
      cluster.loop().sleep_for(3s);
      ASSERT_TRUE(becomes_whole(cluster));
      std::vector<std::string> holders = cluster.names(Role::server);
      std::erase_if(holders,
                    [&](const std::string& name) { return volume_bytes(cluster, name) < 10 * kChunk; });
      for (const std::string& name : holders) {
        desk.pause();
        cluster.kill(name);
        cluster.machine(name).wipe_disk();
        if (cluster.loop().random_below(2) == 0) cluster.start(name);
        cluster.loop().sleep_for(8s + 1ms * cluster.loop().random_below(8000));
        EXPECT_GT(short_of_copies(cluster), 0);
        desk.resume();
        EXPECT_TRUE(becomes_whole(cluster));
        cluster.start(name);
        ASSERT_TRUE(cluster.wait_until_serving());
      }
      finishing = true;
      ASSERT_TRUE(cluster.eventually([&] { return saved.has_value(); }));
      ASSERT_OK(*saved);
      EXPECT_TRUE(has_two_good_copies(cluster, {**saved, data}));
    });
  }
}

TEST(ChangingRoster, TheDraftOfASleepingWriterCountsAsShortUntilItHasTwoCopiesAgain) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    const std::string data = random_bytes(1, 80 * kChunk);
    std::optional<Result<File>> saved;
    sim::Machine& desk = cluster.machine("w0");
    desk.start([&] {
      Fresh writer(cluster, desk.loop(), {.file_cache_bytes = 1 << 20});
      const auto draft = writer.files().draft();
      must(draft->write(0, data));
      desk.loop().sleep_for(10s);
      const Result<Upload> upload = draft->upload();
      saved = upload ? writer.files().commit(*upload) : fail(upload.error());
    });
    cluster.loop().sleep_for(3s);
    std::vector<std::string> holders = cluster.names(Role::server);
    std::erase_if(holders,
                  [&](const std::string& name) { return volume_bytes(cluster, name) < 40 * kChunk; });
    ASSERT_FALSE(holders.empty());
    desk.pause();
    for (const std::string& holder : holders) {
      cluster.kill(holder);
      cluster.loop().sleep_for(1200ms);
      EXPECT_GT(short_of_copies(cluster), 0);
      cluster.machine(holder).wipe_disk();
      cluster.start(holder);
      ASSERT_TRUE(becomes_whole(cluster));
    }
    desk.resume();
    ASSERT_TRUE(cluster.eventually([&] { return saved.has_value(); }));
    ASSERT_TRUE(succeeded(*saved));
    EXPECT_TRUE(has_two_good_copies(cluster, {**saved, data}));
  });
}

TEST(ChangingRoster, ADraftOutlivesRetirementsWhileItsWriterSleeps) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    const std::string data = random_bytes(1, 80 * kChunk);
    std::optional<Result<File>> saved;
    cluster.machine("w0").start([&] {
      Fresh writer(cluster, cluster.machine("w0").loop(), {.file_cache_bytes = 1 << 20});
      const auto draft = writer.files().draft();
      must(draft->write(0, data));
      cluster.machine("w0").loop().sleep_for(10s);
      const Result<Upload> upload = draft->upload();
      saved = upload ? writer.files().commit(*upload) : fail(upload.error());
    });
    cluster.loop().sleep_for(5s);
    cluster.machine("w0").pause();
    std::vector<std::string> holders = cluster.names(Role::server);
    std::erase_if(holders,
                  [&](const std::string& name) { return volume_bytes(cluster, name) < 10 * kChunk; });
    ASSERT_EQ(holders.size(), 2);
    Operator admin(cluster);
    for (const std::string& name : holders) admin.retire(name);
    admin.stop_those_that_left();
    cluster.machine("w0").resume();
    ASSERT_TRUE(cluster.eventually([&] { return saved.has_value(); }));
    ASSERT_OK(*saved);
    EXPECT_TRUE(has_two_good_copies(cluster, {**saved, data}));
  });
}

TEST(ChangingRoster, AServerThatHasLeftHandsOutNoMap) {
  SimCluster cluster(1, {.servers = 5});
  cluster.run([&] {
    Operator admin(cluster);
    admin.retire("s0");
    admin.expel_while_hung("s1");
    for (const char* name : {"s0", "s1"}) {
      EXPECT_TRUE(becomes(cluster, [&] { return has_left(cluster.server(name)->context()); }, 5s)) << name;
      EXPECT_FALSE(hands_out_a_map(cluster, name)) << name;
    }
    EXPECT_TRUE(hands_out_a_map(cluster, "s2"));
    EXPECT_FALSE(has_left(cluster.server("s2")->context()));
  });
}

TEST(ChangingRoster, ABlankServerHandsOutNoMapUntilItHasHadTheRoster) {
  SimCluster cluster(1);
  cluster.run([&] {
    cluster.partition({"s0"});
    cluster.kill("s0");
    cluster.machine("s0").wipe_disk();
    cluster.start("s0");
    cluster.on("s0", [&](Client& client) {
      const Capability own_port{cluster.server("s0")->context().own_port.port()};
      EXPECT_FALSE(proto::FinderStub(client.session.kernel())
                       .get_map(own_port, {}, {client.session.loop().now() + 2s}));
    });
    cluster.world().heal();
    EXPECT_TRUE(hands_out_a_map(cluster, "s0"));
  });
}

// It wakes only after all the servers that it knew have gone, so nobody can tell it.
TEST(ChangingRoster, ClientsGetPastAServerThatNeverHeardOfItsExpulsion) {
  SimCluster cluster(1);
  cluster.run([&] {
    cluster.machine("s0").pause();
    cluster.partition({"s0"});
    for (int added = 0; added < 3; ++added) {
      const std::string name = cluster.add(Role::server);
      must(must(Admin::of(cluster.client())).add_server(cluster.config(name).server_record()));
      cluster.start(name);
    }
    for (const char* name : {"s0", "s1", "s2"}) {
      must(must(Admin::of(cluster.client())).set_server_state(name, ServerRecord::GONE));
      cluster.loop().sleep_for(10s);
    }
    cluster.kill("s1");
    cluster.kill("s2");
    const Saved early = save(cluster.client(), 1, 100'000);
    cluster.world().heal();
    cluster.machine("s0").resume();

    std::vector<Saved> saved;
    for (int command = 0; command < 30; ++command) {
      Fresh fresh(cluster);
      EXPECT_TRUE(reads_as(fresh.client(), early.file, early.data));
      save_and_read(Fresh(cluster).client(), saved);
    }
    expect_two_good_copies(cluster, saved);
  });
}

}  // namespace
}  // namespace wick::test
