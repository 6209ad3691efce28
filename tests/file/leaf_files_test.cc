// The stored hashes of leaves spare a holder its whole chunk, and can cost nothing but time.
#include "servers/storage/leaf_files.h"

#include "client/files/leaf_hashes.h"
#include "file/disk_rack.h"

namespace wick::test {
namespace {

constexpr size_t kChunks = 20;
constexpr size_t kTile = 16 << 10;

class StoredLeaves : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    all_.cluster.run([&] {
      all_.saved.push_back(save(all_.cluster.client(), 1, kChunks * kChunk));
      ASSERT_TRUE(gets_third_copies(all_.cluster));
      body();
    });
  }

  // Returns how many chunks the holders read whole for that.
  int64_t read_a_tile_of_each_chunk() {
    const int64_t before = all_.count("file_chunks_vouched_total");
    const Saved& saved = all_.saved[0];
    for (size_t offset = kTile; offset < saved.data.size(); offset += kChunk) {
      EXPECT_EQ(must(Fresh(all_.cluster).files().read(saved.file, offset, kTile)).view(),
                saved.data.substr(offset, kTile));
    }
    return all_.count("file_chunks_vouched_total") - before;
  }

  // Changes each file of hashes on a server, and returns how many there are.
  size_t change(size_t server, const std::function<void(std::string&)>& edit) {
    size_t count = 0;
    all_.cluster.on("s" + std::to_string(server), [&](Client&) {
      Disk& disk = all_.racks[server].disk(0);
      for (const std::string& name : must(disk.list(files::kLeafFolder))) {
        const auto file = must(disk.open_file(std::string(files::kLeafFolder) + "/" + name));
        std::string bytes(must(file->read(0, SIZE_MAX)).view());
        edit(bytes);
        must(file->truncate(0));
        must(file->write(0, std::array{Bytes(std::move(bytes))}, true));
        ++count;
      }
    });
    return count;
  }
  size_t change_all(const std::function<void(std::string&)>& edit) {
    return change(0, edit) + change(1, edit) + change(2, edit);
  }

  void expect_nothing_condemned() {
    ASSERT_TRUE(scrub(all_.cluster));
    EXPECT_EQ(all_.count("file_blobs_mended_total"), 0);
    all_.expect_whole();
  }

  Racked all_{1, 3, 1};
};

TEST_F(StoredLeaves, NoTileCostsAWholeChunkAfterASaveOrARestart) {
  run([&] {
    EXPECT_EQ(read_a_tile_of_each_chunk(), 0);
    all_.restart(false);
    EXPECT_EQ(read_a_tile_of_each_chunk(), 0);
    EXPECT_EQ(all_.count("file_leaf_hashes_stored_total"), 3 * kChunks);
  });
}

TEST_F(StoredLeaves, AScrubAddsThemToVolumesThatHaveNone) {
  run([&] {
    EXPECT_GE(change_all([](std::string& bytes) { bytes.clear(); }), 3);
    all_.restart(true);
    ASSERT_TRUE(becomes_whole(all_.cluster));
    EXPECT_EQ(read_a_tile_of_each_chunk(), 0);
  });
}

TEST_F(StoredLeaves, DamagedOnesAreComputedAgain) {
  run([&] {
    change_all([](std::string& bytes) {
      for (size_t at = 4 * sizeof(files::Hash); at < bytes.size(); at += files::kLeafSlotSize) bytes[at] ^= 1;
    });
    EXPECT_EQ(read_a_tile_of_each_chunk(), kChunks);
    EXPECT_EQ(all_.count("file_bad_chunks_received_total"), 0);
    expect_nothing_condemned();
  });
}

TEST_F(StoredLeaves, ThoseOfAnotherChunkAreNotUsed) {
  run([&] {
    change_all([](std::string& bytes) { bytes.insert(0, files::kLeafSlotSize, '\0'); });
    EXPECT_EQ(read_a_tile_of_each_chunk(), kChunks);
    EXPECT_EQ(all_.count("file_bad_chunks_received_total"), 0);
    expect_nothing_condemned();
  });
}

// A planted bug: one server has hashed wrongly, and its checksums pass.
TEST_F(StoredLeaves, WrongOnesThatPassAreReplacedAtAReadersComplaint) {
  run([&] {
    const files::LeafSeal seal(all_.cluster.keys());
    const size_t server = must(files::OpenFile::from(all_.saved[0].file)).content.places[0] - 1;
    const auto right_slots = [&](bool spoils) {
      size_t count = 0;
      change(server, [&](std::string& bytes) {
        for (size_t chunk = 0; chunk < kChunks; ++chunk) {
          const Bytes data(all_.saved[0].data.substr(chunk * kChunk, kChunk));
          const size_t at = bytes.find(files::leaf_hashes_of(data).view());
          if (at == std::string::npos) continue;
          ++count;
          const std::string wrong(files::kLeafHashesSize, 'x');
          if (spoils)
            bytes.replace(at, files::kLeafSlotSize, seal.slot_for(files::sha256(data.view()), wrong));
        }
      });
      return count;
    };
    EXPECT_EQ(right_slots(true), kChunks);
    read_a_tile_of_each_chunk();
    all_.cluster.loop().sleep_for(1s);
    const int64_t complaints = all_.count("file_bad_chunks_received_total");
    EXPECT_GT(complaints, 0);
    EXPECT_EQ(right_slots(false), complaints);
    read_a_tile_of_each_chunk();
    EXPECT_EQ(all_.count("file_bad_chunks_received_total"), complaints);
    expect_nothing_condemned();
  });
}

TEST_F(StoredLeaves, TheyGoWithTheirVolumes) {
  run([&] {
    destroy(all_.cluster, all_.saved[0]);
    EXPECT_TRUE(becomes(all_.cluster, [&] { return change_all([](std::string&) {}) == 0; }, 10min));
  });
}

TEST_F(StoredLeaves, AStartRemovesThoseWhoseVolumesAnEarlierReleaseHasCompacted) {
  run([&] {
    const size_t before = change_all([](std::string&) {});
    all_.cluster.on("s0", [&](Client&) { must(all_.racks[0].disk(0).open_file(files::leaf_file_name(7))); });
    all_.restart(false);
    ASSERT_TRUE(becomes_whole(all_.cluster));
    EXPECT_EQ(change_all([](std::string&) {}), before);
  });
}

}  // namespace
}  // namespace wick::test
