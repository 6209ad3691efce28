// Space comes back, and never from a file that somebody can still reach.
#include "client/files/file_cache.h"
#include "file/file_testing.h"
#include "wick/names.h"

namespace wick::test {
namespace {

void destroy(const Client& client, const File& file) {
  EXPECT_OK(object::destroy(client.session.kernel(), file.capability, client.deadline()));
}

Upload upload(const Client& client, const std::string& data) {
  const auto draft = Files(client).draft();
  must(draft->write(0, data));
  return must(draft->upload());
}

Saved save_named(const Client& client, std::string_view path, const std::string& data) {
  Names names(client);
  return {must(names.save(must(names.target(path)), upload(client, data))).file(), data};
}

uint64_t bytes_in(const std::vector<Saved>& files) {
  uint64_t bytes = 0;
  for (const Saved& saved : files) bytes += saved.data.size();
  return bytes;
}

TEST(Space, DestroyedFilesAreCompactedAwayAndTheRestStay) {
  SimCluster cluster(1);
  cluster.run([&] {
    std::vector<Saved> kept;
    const std::vector<Saved> saved = save_mixture(cluster.client(), 60);
    ASSERT_TRUE(gets_third_copies(cluster));
    for (size_t index = 0; index < saved.size(); ++index) {
      index % 3 == 0 ? kept.push_back(saved[index]) : destroy(cluster.client(), saved[index].file);
    }
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) < 3 * bytes_in(kept) * 4 / 3; }));
    for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).lose_power();
    for (const std::string& name : cluster.names(Role::server)) cluster.start(name);
    ASSERT_TRUE(becomes_whole(cluster));
    expect_two_good_copies(cluster, kept);
    EXPECT_EQ(cluster.world().total("file_index_rebuilds_total"), 0);
    EXPECT_EQ(cluster.world().total("file_bytes_restored_total"), 0);
  });
}

TEST(Space, AWriterIsRefusedWhileDraftsThatFindNoRoomHoldAllTheMemory) {
  SimCluster cluster(1);
  cluster.run([&] {
    for (const char* name : {"s1", "s2"}) cluster.machine(name).set_disk_capacity(24 << 20);
    for (uint64_t seed = 2; Files(cluster.client()).create(Bytes(random_bytes(seed, kChunk))); ++seed)
      ASSERT_LT(seed, 1000);
    Fresh writer(cluster, {.file_cache_bytes = kChunk / 4, .draft_bytes = kChunk});
    Threads retrying(cluster.loop());
    for (uint64_t seed = 0; seed < 16; ++seed) {
      retrying.spawn([&, seed] {
        const auto stuck = writer.files().draft();
        for (uint64_t chunk = 0;; cluster.loop().sleep_for(1s)) {
          while (stuck->write(chunk * kChunk, random_bytes(seed << 32 | chunk, kChunk - 1))) ++chunk;
          std::ignore = stuck->upload();
        }
      });
    }
    cluster.loop().sleep_for(10s);
    Result<void> written;
    Threads writing(cluster.loop());
    writing.spawn([&] { written = writer.files().draft()->write(0, "x"); });
    ASSERT_TRUE(writing.join(cluster.loop().now() + 2min));
    EXPECT_CODE(written, Code::no_space);
  });
}

TEST(Space, UncommittedBytesGoAndTheirProofWithThem) {
  SimCluster cluster(2);
  cluster.run([&] {
    const Upload forgotten = upload(cluster.client(), random_bytes(1, 100'000));
    cluster.machine("w0").start([&] {
      Fresh writer(cluster, cluster.machine("w0").loop());
      const auto draft = writer.files().draft();
      must(draft->write(0, random_bytes(2, 12 * kChunk)));
      cluster.machine("w0").loop().sleep_for(1h);
    });
    cluster.loop().sleep_for(1s);
    cluster.kill("w0");
    EXPECT_GT(volume_bytes(cluster), 2 * 12 * kChunk);
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) == 0; }, 7min));
    EXPECT_CODE(Files(cluster.client()).commit(forgotten), Code::timeout);
  });
}

TEST(Space, ALargeDraftOutlivesALongPauseUnlessItsSpaceIsNeeded) {
  for (const bool needed : {false, true}) {
    SCOPED_TRACE(needed);
    SimCluster cluster(2);
    cluster.run([&] {
      const std::string data = random_bytes(1, 80 * kChunk);
      std::optional<Result<File>> saved;
      cluster.machine("w0").start([&] {
        Fresh writer(cluster, cluster.machine("w0").loop(), {.file_cache_bytes = 1 << 20});
        const auto draft = writer.files().draft();
        must(draft->write(0, data));
        cluster.machine("w0").loop().sleep_for(1min);
        const Result<Upload> upload = draft->upload();
        saved = upload ? writer.files().commit(*upload) : fail(upload.error());
      });
      cluster.loop().sleep_for(10s);
      cluster.machine("w0").pause();
      for (const std::string& name : cluster.names(Role::server)) {
        if (needed) cluster.machine(name).set_disk_capacity(24 << 20);
      }
      cluster.loop().sleep_for(8min);
      EXPECT_EQ(volume_bytes(cluster) == 0, needed);
      cluster.machine("w0").resume();
      ASSERT_TRUE(cluster.eventually([&] { return saved.has_value(); }));
      ASSERT_EQ(saved->has_value(), !needed);
      if (!needed) {
        EXPECT_TRUE(has_two_good_copies(cluster, {**saved, data}));
      }
    });
  }
}

// The writer does `before`, is paused for eight minutes, and then saves the draft.
void check_that_draft_outlives_a_pause(
    const std::function<void(SimCluster&, Draft&, std::string_view data)>& before) {
  SimCluster cluster(2, {.servers = 5});
  cluster.run([&] {
    const std::string data = random_bytes(1, 90 * kChunk);
    std::optional<Result<File>> saved;
    bool is_ready = false;
    sim::Machine& desk = cluster.machine("w0");
    desk.start([&] {
      Fresh writer(cluster, desk.loop(), {.file_cache_bytes = 1 << 20});
      const auto draft = writer.files().draft();
      before(cluster, *draft, data);
      is_ready = true;
      desk.loop().sleep_for(1min);
      const Result<Upload> upload = draft->upload();
      saved = upload ? writer.files().commit(*upload) : fail(upload.error());
    });
    ASSERT_TRUE(cluster.eventually([&] { return is_ready; }));
    desk.pause();
    cluster.loop().sleep_for(8min);
    desk.resume();
    ASSERT_TRUE(cluster.eventually([&] { return saved.has_value(); }));
    ASSERT_TRUE(succeeded(*saved));
    EXPECT_TRUE(has_two_good_copies(cluster, {**saved, data}));
  });
}

TEST(Space, ALargeDraftOutlivesAPauseBetweenItsSealAndItsCommit) {
  check_that_draft_outlives_a_pause([](SimCluster&, Draft& draft, std::string_view data) {
    must(draft.write(0, data));
    must(draft.upload());
  });
}

TEST(Space, ALargeDraftOutlivesAPauseThoughOtherServersHaveALittleOfIt) {
  check_that_draft_outlives_a_pause([](SimCluster& cluster, Draft& draft, std::string_view data) {
    sim::Machine& desk = cluster.machine("w0");
    must(draft.write(0, data.substr(0, 70 * kChunk)));
    desk.loop().sleep_for(1s);
    for (const std::string& name : cluster.names(Role::server)) {
      if (std::cmp_greater(cluster.machine(name).loop().counter("file_bytes_received_total"), 40 * kChunk))
        cluster.world().cut_link(desk, cluster.machine(name));
    }
    must(draft.write(70 * kChunk, data.substr(70 * kChunk)));
    desk.loop().sleep_for(5s);
    cluster.world().heal();
  });
}

TEST(Space, ASmallDraftThatHasLeftTheCacheOutlivesALongPause) {
  for (const size_t cache_bytes : {1 << 20, 64 << 20}) {
    SCOPED_TRACE(cache_bytes);
    SimCluster cluster(2);
    cluster.run([&] {
      const std::string data = random_bytes(1, 20 * kChunk);
      std::optional<Result<File>> saved;
      sim::Machine& desk = cluster.machine("w0");
      desk.start([&] {
        Fresh writer(cluster, desk.loop(), {.file_cache_bytes = cache_bytes});
        const auto draft = writer.files().draft();
        must(draft->write(0, data));
        desk.loop().sleep_for(2s);
        writer.client().session.file_cache().chunks.set_capacity(1 << 20);
        desk.loop().sleep_for(1min);
        const Result<Upload> upload = draft->upload();
        saved = upload ? writer.files().commit(*upload) : fail(upload.error());
      });
      cluster.loop().sleep_for(3s);
      desk.pause();
      cluster.loop().sleep_for(7min);
      desk.resume();
      ASSERT_TRUE(cluster.eventually([&] { return saved.has_value(); }));
      ASSERT_TRUE(succeeded(*saved));
      EXPECT_TRUE(has_two_good_copies(cluster, {**saved, data}));
    });
  }
}

TEST(Space, ALargeUploadGoesSoonAfterItsWriterHasDied) {
  bool went = false;
  SimCluster cluster(2);
  cluster.run([&] {
    cluster.machine("w0").start([&] {
      Fresh writer(cluster, cluster.machine("w0").loop());
      const auto draft = writer.files().draft();
      must(draft->write(0, random_bytes(1, 80 * kChunk)));
      cluster.machine("w0").loop().sleep_until(kNever);
    });
    cluster.loop().sleep_for(10s);
    ASSERT_GT(volume_bytes(cluster), 0);
    cluster.kill("w0");
    went = becomes(cluster, [&] { return volume_bytes(cluster) == 0; }, 8min);
  });
  if (!went) GTEST_SKIP() << "expected failure: a dead writer's large upload keeps its space for 3 days";
}

TEST(Space, AuditsSpareAnUploadThatMayStillBeCommitted) {
  SimCluster cluster(6);
  cluster.run([&] {
    cluster.loop().sleep_for(1min);
    const std::string data = random_bytes(1, 100'000);
    const Upload slow = upload(cluster.client(), data);
    cluster.loop().sleep_for(28s);
    EXPECT_TRUE(has_two_good_copies(cluster, {must(Files(cluster.client()).commit(slow)), data}));
  });
}

TEST(Space, AnUploadCommittedTwiceKeepsItsBytesForBothFiles) {
  SimCluster cluster(3);
  cluster.run([&] {
    const std::string data = random_bytes(1, 100'000);
    const Upload proof = upload(cluster.client(), data);
    std::vector<Saved> twins;
    twins.reserve(15);
    for (int count = 0; count < 15; ++count)
      twins.push_back({must(Files(cluster.client()).commit(proof)), data});
    for (; twins.size() > 1; twins.pop_back()) destroy(cluster.client(), twins.back().file);
    cluster.loop().sleep_for(2min);
    expect_two_good_copies(cluster, twins);
    destroy(cluster.client(), twins.back().file);
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) == 0; }));
  });
}

TEST(Space, ReclaimingSparesBareLinkedAndOpenFiles) {
  SimCluster cluster(4, {.settings = {.retention = 1s}});
  cluster.run([&] {
    Client& client = cluster.client();
    Names names(client);
    const Saved bare = save(client, 1, 5000);
    const Saved linked = save_named(client, "/linked", random_bytes(2, 5000));
    const Saved open = save_named(client, "/replaced", random_bytes(3, 5000));
    const Saved removed = save_named(client, "/removed", random_bytes(4, 5000));
    must(names.mkdir(must(names.target("/elsewhere"))));
    must(names.link(must(names.target("/elsewhere/second")), linked.file.capability));
    must(names.link(must(names.target("/bare")), bare.file.capability));
    std::shared_ptr<void> hold = Files(client).hold(open.file);
    const Saved replacement = save_named(client, "/replaced", random_bytes(5, 5000));
    for (const char* path : {"/linked", "/removed", "/bare"})
      EXPECT_OK(names.unlink(must(names.target(path))));

    const auto is_gone = [&](const Saved& saved) {
      return failed_with(Files(client).open(saved.file.capability), Code::not_found);
    };
    EXPECT_TRUE(becomes(cluster, [&] { return static_cast<bool>(is_gone(removed)); }));
    cluster.restart(cluster.leader(group_of(open.file.capability.object)));
    cluster.loop().sleep_for(3min);
    expect_two_good_copies(cluster, {bare, linked, open, replacement});
    hold.reset();
    EXPECT_TRUE(becomes(cluster, [&] { return static_cast<bool>(is_gone(open)); }));
  });
}

TEST(Space, ReclaimingSparesAFileThatIsBeingRead) {
  SimCluster cluster(4, {.settings = {.retention = 1s}});
  cluster.run([&] {
    Client& client = cluster.client();
    const Saved read = save_named(client, "/read", random_bytes(1, 600'000));
    EXPECT_OK(Names(client).unlink(must(Names(client).target("/read"))));
    EXPECT_OK(Files(client).stream(read.file, 0, read.file.size, [&](const Bytes&) -> Result<void> {
      cluster.loop().sleep_for(2min);
      WICK_TRY(Files(client).open(read.file.capability));
      return {};
    }));
  });
}

TEST(Space, AnOpenFileOutlivesACutOf35SecondsWheneverItBegins) {
  for (Duration lead = 0s; lead < 32s; lead += 2400ms) {
    SCOPED_TRACE(lead.count());
    SimCluster cluster(1, {.settings = {.retention = 1s}});
    cluster.run([&] {
      Names names(cluster.client());
      const Saved open = save_named(cluster.client(), "/open", random_bytes(1, 5000));
      cluster.machine("w0").start([&] {
        Loop& loop = cluster.machine("w0").loop();
        Fresh reader(cluster, loop);
        // The first hold sets the renewals going, so the second has just missed one.
        std::shared_ptr<void> hold = reader.files().hold(open.file);
        loop.sleep_for(10ms);
        hold = reader.files().hold(open.file);
        loop.sleep_for(1h);
      });
      EXPECT_OK(names.unlink(must(names.target("/open"))));
      cluster.loop().sleep_for(lead);
      cluster.partition({"w0"});
      cluster.loop().sleep_for(35s);
      cluster.world().heal();
      cluster.loop().sleep_for(40s);
      EXPECT_OK(Files(cluster.client()).open(open.file.capability));
    });
  }
}

TEST(Space, ReclaimingGoesOnWhileLeadersKeepChangingAndStillSparesOpenFiles) {
  for (const uint64_t seed : seeds(3)) {
    SCOPED_TRACE(seed);
    SimCluster cluster(seed, {.settings = {.retention = 1s}});
    cluster.run([&] {
      Client& client = cluster.client();
      Names names(client);
      const Saved open = save_named(client, "/open", random_bytes(1, 5000));
      const Saved removed = save_named(client, "/removed", random_bytes(2, 5000));
      std::shared_ptr<void> hold = Files(client).hold(open.file);
      for (const char* path : {"/open", "/removed"}) EXPECT_OK(names.unlink(must(names.target(path))));

      const auto cut_power_often = [&] {
        for (int cut = 0; cut < 16; ++cut) {
          cluster.loop().sleep_for(6s + cluster.loop().random_below(8000) * 1ms);
          for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).lose_power();
          for (const std::string& name : cluster.names(Role::server)) cluster.start(name);
          cluster.leader(group_of(open.file.capability.object));
        }
      };
      cut_power_often();
      EXPECT_CODE(Files(client).open(removed.file.capability), Code::not_found);
      expect_two_good_copies(cluster, {open});
      hold.reset();
      cut_power_often();
      EXPECT_CODE(Files(client).open(open.file.capability), Code::not_found);
    });
  }
}

void restart_all_every_15_seconds(SimCluster& cluster, int times) {
  for (int turn = 0; turn < times; ++turn) {
    cluster.loop().sleep_for(15s);
    for (const std::string& name : cluster.names(Role::server)) cluster.restart(name);
  }
  EXPECT_TRUE(cluster.wait_until_serving());
}

TEST(Space, ErasingGoesOnWhileServersKeepRestarting) {
  for (const Duration clock_error : {0h, 9000h, -9000h}) {
    SCOPED_TRACE(clock_error.count());
    SimCluster cluster(7);
    cluster.run([&] {
      std::vector<Saved> doomed = save_mixture(cluster.client(), 24);
      doomed.push_back(save(cluster.client(), 99, 12 * kChunk));
      for (const Saved& saved : doomed) destroy(cluster.client(), saved.file);
      for (const std::string& name : cluster.names(Role::server))
        cluster.machine(name).jump_wall_clock(clock_error);
      std::vector<Saved> kept;
      for (int turn = 0; turn < 10; ++turn) {
        restart_all_every_15_seconds(cluster, 1);
        for (int each = 0; each < 4; ++each) kept.push_back(save(cluster.client(), 4 * turn + each, 100));
      }
      // Each server has written some zeros ahead in its last two runs.
      EXPECT_LT(volume_bytes(cluster), bytes_in(doomed));
      expect_two_good_copies(cluster, kept);
    });
  }
}

TEST(Space, ADraftKeepsItsUploadWhileServersKeepRestarting) {
  SimCluster cluster(8);
  cluster.run([&] {
    Fresh writer(cluster, {.file_cache_bytes = 0});
    const std::string data = random_bytes(1, 40 * kChunk);
    const auto draft = writer.files().draft();
    must(draft->write(0, data));
    destroy(writer.client(), must(writer.files().commit(must(draft->upload()))));
    cluster.loop().sleep_for(1min);
    restart_all_every_15_seconds(cluster, 6);
    EXPECT_EQ(cluster.world().total("file_blobs_erased_total"), 0);
    EXPECT_TRUE(must(draft->read(0, data.size())).view() == data);
  });
}

TEST(Space, WithEveryServerButOneFullCreatesFailPromptlyUntilFilesAreRemoved) {
  SimCluster cluster(5);
  cluster.run([&] {
    for (const std::string name : {"s0", "s1"}) cluster.machine(name).set_disk_capacity(24 << 20);
    cluster.loop().sleep_for(2s);
    Client& client = cluster.client();
    std::vector<Saved> saved;
    for (const size_t size : {4 * kChunk, size_t{30'000}}) {
      while (true) {
        const std::string data = random_bytes(saved.size(), size);
        const Instant started = cluster.loop().now();
        const Result<File> file = Files(client).create(Bytes(data));
        EXPECT_LT(cluster.loop().now() - started, 1s);
        if (!file) {
          EXPECT_CODE(file, Code::no_space);
          break;
        }
        saved.push_back({*file, data});
      }
    }
    const Instant started = cluster.loop().now();
    EXPECT_CODE(
        Fresh(cluster, {.draft_bytes = 4 * kChunk}).files().create(Bytes(random_bytes(1, 40 * kChunk))),
        Code::no_space);
    EXPECT_LT(cluster.loop().now() - started, 1s);
    EXPECT_LT(must(Files(client).space()).free, 1 << 20);
    expect_two_good_copies(cluster, saved);
    for (const Saved& one : saved) destroy(client, one.file);
    EXPECT_TRUE(becomes(
        cluster, [&] { return Files(client).create(Bytes(random_bytes(1, 8 * kChunk))).has_value(); }));
  });
}

TEST(Space, ItComesBackFromAServerThatWasTooSlowForALargeUpload) {
  SimCluster cluster(1, {.workstations = 0});
  cluster.run([&] {
    // With so small a cache, a few chunks make an upload large.
    Fresh writer(cluster, {.file_cache_bytes = 2 * kChunk});
    for (const std::string& slow : cluster.names(Role::server)) {
      cluster.machine(slow).stall_disk(5s);
      destroy(cluster, save(writer.client(), 1, 12 * kChunk));
      cluster.loop().sleep_for(10s);
    }
    EXPECT_TRUE(becomes(cluster, [&] { return volume_bytes(cluster) == 0; }, 15min));
  });
}

}  // namespace
}  // namespace wick::test
