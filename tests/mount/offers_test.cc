// A job's reads from the stores of pages, with the node acting between any two of their system calls.
#include "mount/pages/offers.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <filesystem>
#include <random>

#include "client/files/file_cache.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "support/seeds.h"
#include "support/sim_cluster.h"
#include "wick/service.h"

namespace wick::test {
namespace {

using files::kChunkSize;
using preload::OfferTable;

constexpr size_t kSize = 6 * kChunkSize + 1234;

struct Folder {
  Folder()
      : path(testing::TempDir() + "wick-offers-XXXXXX"), descriptor(open(mkdtemp(path.data()), O_PATH)) {}
  ~Folder() { std::filesystem::remove_all(path); }

  std::string path;
  Descriptor descriptor;
};

// A processor with one job, whose inode N is the Nth file.
class Processor {
 public:
  Processor(SimCluster& cluster, size_t cache_bytes)
      : cluster_(cluster),
        session(must(Session::open(cluster.loop(), cluster.address(), {.file_cache_bytes = cache_bytes}))) {
    session->locator().present(cluster.login().file_pass);
    must(offers.open("job"));
  }
  ~Processor() {
    if (table_ != nullptr) munmap(table_, sizeof(OfferTable));
  }

  uint64_t add_file(std::mt19937_64& dice) {
    std::string bytes(kSize, '\0');
    for (char& byte : bytes) byte = static_cast<char>(1 + dice() % 255);
    data.push_back(bytes);
    files.push_back(must(Files(cluster_.client()).create(Bytes(bytes))));
    return files.size() - 1;
  }
  void revoke(uint64_t inode) {
    const Client& other = cluster_.client();
    files[inode].capability =
        must(object::revoke(other.session.kernel(), files[inode].capability, other.deadline()));
  }

  // As the mount does at a miss.
  Result<void> bring(uint64_t inode, const File& saved, files::Extent read) {
    const files::OpenFile file = must(files::OpenFile::from(saved));
    must(stores.prepare(file));
    EXPECT_EQ(WICK_TRY(Files(client).read(saved, read.begin, read.size())).view(),
              std::string_view(data[inode]).substr(read.begin, read.size()));
    must(offers.offer(inode, file, WICK_TRY(stores.to_offer(client, file))));
    for (const uint64_t chunk : read.chunks())
      session->file_cache().chunks.move_to_annex(file.key({0, chunk}));
    return {};
  }

  Descriptor open_offered(const std::string& name) {
    return Descriptor(openat(folder_.descriptor.get(), ("job/" + name).c_str(), O_RDONLY));
  }
  const OfferTable& table() {
    if (table_ == nullptr) {
      table_ = mmap(nullptr, sizeof(OfferTable), PROT_READ, MAP_SHARED,
                    open_offered(preload::kOfferTableName).get(), 0);
    }
    return *static_cast<const OfferTable*>(table_);
  }

  std::optional<std::string> read(
      const OfferTable& table, uint64_t inode, files::Extent part,
      const std::function<void()>& meanwhile = [] {}) {
    struct {
      int open(uint64_t inode) {
        meanwhile();
        return (store = processor.open_offered(std::to_string(inode))).get();
      }
      bool read(int file, void* out, size_t size, uint64_t offset) {
        meanwhile();
        return std::cmp_equal(pread(file, out, size, static_cast<off_t>(offset)), size);
      }
      void close(int /*file*/) { meanwhile(); }
      int64_t now() { return processor.cluster_.loop().now().time_since_epoch().count(); }

      Processor& processor;
      const std::function<void()>& meanwhile;
      Descriptor store = {};
    } calls{*this, meanwhile};
    std::string out(part.size(), '\0');
    if (!preload::copy_offered(table, {inode, part.begin, part.size()}, kSize, out.data(), calls))
      return std::nullopt;
    return out;
  }

 private:
  SimCluster& cluster_;
  Folder folder_;
  void* table_ = nullptr;

 public:
  std::vector<File> files{1};
  std::vector<std::string> data{1};
  std::unique_ptr<Session> session;
  Client client{*session, cluster_.login()};
  std::shared_ptr<void> leases_wanted = session->leases().expect_use();
  mount::PageStores stores{*session, folder_.descriptor.get()};
  mount::Offers offers{&stores};
};

enum class Bug : uint8_t { none, reader_misses_changes, stores_miss_notices };

struct Tally {
  int hits = 0;
  int wrong = 0;
  int revoked = 0;  // Hits that began after their capability's revocation had been acknowledged.
};

// It passes on a lease's renewals, but not its notices.
struct Deafener final : LeasedCache {
  explicit Deafener(Processor& processor) : processor(processor) {
    processor.session->leases().remove_cache(processor.stores);
    processor.session->leases().add_cache(*this);
  }
  ~Deafener() override { processor.session->leases().remove_cache(*this); }
  void forget(uint64_t /*object*/, std::string_view /*name*/) override {}
  void forget_group(GroupId /*group*/) override {}
  void renewed(GroupId group, Instant ends) override { processor.stores.renewed(group, ends); }

  Processor& processor;
};

Tally read_at_random(uint64_t seed, Bug bug) {
  Tally tally;
  SimCluster cluster(seed);
  cluster.run([&] {
    std::mt19937_64 dice(seed);
    Processor processor(cluster, 5 * kChunkSize);
    std::optional<Deafener> deafener;
    if (bug == Bug::stores_miss_notices) deafener.emplace(processor);
    std::vector<File> opened{1};
    for (int count = 0; count < 2; ++count) opened.push_back(processor.files[processor.add_file(dice)]);
    const auto any_part = [&] {
      const uint64_t begin = dice() % kSize;
      return files::Extent{begin, std::min<uint64_t>(kSize, begin + 1 + dice() % (kChunkSize / 2))};
    };
    const auto meanwhile = [&] {
      const uint64_t inode = 1 + dice() % 2;
      const uint64_t roll = dice() % 400;
      if (roll < 3) {
        processor.revoke(inode);
      } else if (roll < 4) {
        processor.session->leases().start_afresh();
      } else if (roll < 6) {
        cluster.loop().sleep_for(std::chrono::milliseconds(dice() % 1500));
      } else if (roll < 10) {
        processor.offers.withdraw(inode);
      } else if (roll < 30) {
        files::ChunkCache& cache = processor.session->file_cache().chunks;
        const size_t capacity = cache.capacity();
        cache.set_capacity(dice() % capacity);
        cache.set_capacity(capacity);
      } else if (roll < 120) {
        const files::Extent part = any_part();
        EXPECT_EQ(must(Files(processor.client).read(processor.files[inode], part.begin, part.size())).view(),
                  std::string_view(processor.data[inode]).substr(part.begin, part.size()));
      }
    };
    must(processor.bring(1, opened[1], {0, 1}));
    const auto copy = std::make_unique<OfferTable>();
    for (int step = 0; step < 1500; ++step) {
      const uint64_t inode = 1 + dice() % 2;
      const files::Extent part = any_part();
      if (dice() % 10 == 0) opened[inode] = processor.files[inode];
      const bool was_revoked = opened[inode].capability != processor.files[inode].capability;
      if (dice() % 2 == 0) {
        const Result<void> brought = processor.bring(inode, opened[inode], part);
        EXPECT_TRUE(was_revoked ? !brought : brought || brought.error().code == Code::busy);
      }
      if (bug == Bug::reader_misses_changes)
        std::memcpy(static_cast<void*>(copy.get()), &processor.table(), sizeof(OfferTable));
      const auto bytes = processor.read(bug == Bug::reader_misses_changes ? *copy : processor.table(), inode,
                                        part, meanwhile);
      if (!bytes) continue;
      ++tally.hits;
      tally.wrong += *bytes != processor.data[inode].substr(part.begin, part.size()) ? 1 : 0;
      tally.revoked += was_revoked ? 1 : 0;
    }
  });
  return tally;
}

TEST(Offers, NoHitIsWrongOrFollowsARevocation) {
  for (const uint64_t seed : seeds(3)) {
    SCOPED_TRACE(seed);
    const Tally tally = read_at_random(seed, Bug::none);
    EXPECT_GT(tally.hits, 300);
    EXPECT_EQ(tally.wrong, 0);
    EXPECT_EQ(tally.revoked, 0);
  }
}

TEST(Offers, TheModelCatchesAReaderThatMissesAnEviction) {
  EXPECT_GT(read_at_random(1, Bug::reader_misses_changes).wrong, 0);
}

TEST(Offers, TheModelCatchesAnOfferThatOutlivesARevocation) {
  EXPECT_GT(read_at_random(1, Bug::stores_miss_notices).revoked, 0);
}

// The job has been offered one tile of one file, and keeps that store open.
void with_a_tile(const std::function<void(SimCluster&, Processor&, int store)>& body) {
  SimCluster cluster(1);
  cluster.run([&] {
    std::mt19937_64 dice(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
    Processor processor(cluster, 64 * kChunkSize);
    processor.add_file(dice);
    must(processor.bring(1, processor.files[1], {kChunkSize + 5, kChunkSize + 9000}));
    ASSERT_TRUE(processor.read(processor.table(), 1, {kChunkSize + 5, kChunkSize + 9000}));
    body(cluster, processor, processor.open_offered("1").get());
  });
}

bool shows(int store, uint64_t offset) {
  char byte = 0;
  return pread(store, &byte, 1, static_cast<off_t>(offset)) == 1 && byte != 0;
}

TEST(Offers, AStoreThatIsKeptOpenGetsNoPageAfterARevocation) {
  for (const bool is_idle : {false, true}) {
    with_a_tile([&](SimCluster& cluster, Processor& processor, int store) {
      must(Files(processor.client).read(processor.files[1], 2 * kChunkSize + 5, 9000));
      EXPECT_TRUE(shows(store, 2 * kChunkSize + 5));
      // An idle node has no lease, and so hears nothing.
      if (is_idle) cluster.loop().sleep_for(5s);
      processor.revoke(1);
      must(Files(processor.client).read(processor.files[1], 4 * kChunkSize + 5, 9000));
      EXPECT_FALSE(shows(store, 4 * kChunkSize + 5));
      must(processor.bring(1, processor.files[1], {5 * kChunkSize + 5, 5 * kChunkSize + 9000}));
      EXPECT_FALSE(shows(store, 5 * kChunkSize + 5));
      EXPECT_TRUE(processor.read(processor.table(), 1, {5 * kChunkSize + 5, 5 * kChunkSize + 9000}));
    });
  }
}

TEST(Offers, ALapsedLeaseStopsHitsAndANewOneFindsThePages) {
  with_a_tile([](SimCluster& cluster, Processor& processor, int /*store*/) {
    const files::Extent tile{kChunkSize + 5, kChunkSize + 9000};
    cluster.loop().sleep_for(5s);
    EXPECT_FALSE(processor.read(processor.table(), 1, tile));
    const int64_t served = cluster.world().total("file_bytes_served_total");
    processor.session->leases().start_afresh();
    must(processor.bring(1, processor.files[1], tile));
    EXPECT_TRUE(processor.read(processor.table(), 1, tile));
    EXPECT_EQ(cluster.world().total("file_bytes_served_total"), served);
  });
}

TEST(Offers, StoresLeaveMostDescriptorsToTheNode) {
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const Finally restore([&] { setrlimit(RLIMIT_NOFILE, &before); });
  const rlimit few{256, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  with_a_tile([](SimCluster& cluster, Processor& processor, int /*store*/) {
    EXPECT_GT(cluster.world().total("page_store_bytes"), 0);
    files::OpenFile file = must(files::OpenFile::from(processor.files[1]));
    for (int count = 0; count < 1000; ++count) {
      ++file.capability.object;
      ASSERT_TRUE(processor.stores.prepare(file));
      cluster.loop().sleep_for(100us);
    }
    EXPECT_FALSE(processor.read(processor.table(), 1, {kChunkSize + 5, kChunkSize + 9000}));
    EXPECT_EQ(cluster.world().total("page_store_bytes"), 0);
  });
}

TEST(Offers, AStoreThatAJobHasBlownUpIsEmptied) {
  with_a_tile([](SimCluster& cluster, Processor& processor, int store) {
    // A job does this by mapping the holes, if the folder is in memory.
    const std::string path = "/proc/self/fd/" + std::to_string(store);
    std::filesystem::permissions(path, std::filesystem::perms::owner_all);
    ASSERT_EQ(posix_fallocate(Descriptor(open(path.c_str(), O_WRONLY)).get(), 0, kSize), 0);
    cluster.loop().sleep_for(2s);
    EXPECT_EQ(lseek(store, 0, SEEK_END), 0);
    must(processor.bring(1, processor.files[1], {kChunkSize, kChunkSize + 9000}));
  });
}

}  // namespace
}  // namespace wick::test
