// A peer that has the keys to the path for ranges may answer anything. That may cost a reader only time.
#include "client/files/file_cache.h"
#include "client/files/leaf_hashes.h"
#include "file/file_testing.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr size_t kChunks = 40;
constexpr size_t kTile = 9000;

size_t offset_of(size_t tile) {
  return (1 + tile * 17 % kChunks) * kChunk + (tile / kChunks * 8 + 1) * files::kLeafSize + 5;
}

enum class Lie : uint8_t {
  a_byte,
  a_hash,
  bytes_with_a_proof_to_match,
  another_chunk_with_its_own_proof,
  the_next_leaves,
  too_little,
  refusal,
};

// It takes the place of a real peer's source, so the reader finds and meets it in the usual way.
class Liar final : public kernel::RangeSource {
 public:
  Liar(const Saved& saved, Lie lie) : saved_(saved), lie_(lie) {}

  std::optional<kernel::RangeBytes> read_at_once(Loop& /*loop*/, const kernel::RangeQuery& query) override {
    ++asked;
    if (lie_ == Lie::refusal) return std::nullopt;
    const files::PartSubject part = files::PartSubject::parse(query.subject).value();
    const uint64_t index = lie_ == Lie::another_chunk_with_its_own_proof ? 0 : part.chunk;
    std::string chunk = saved_.data.substr(index * kChunk, kChunk);
    const files::Hash hash = files::sha256(chunk);
    const files::Extent wanted = files::Extent::of_leaves(0, part.leaves);
    if (lie_ == Lie::bytes_with_a_proof_to_match) ++chunk[wanted.begin + 100];
    std::string hashes(files::leaf_hashes_of(Bytes(chunk)).view());
    // The hash is of a leaf that a later tile has.
    if (lie_ == Lie::a_hash) ++hashes[17 * sizeof(files::Hash)];
    if (lie_ == Lie::a_byte) ++chunk[wanted.begin + 100];
    std::string answer;
    if (part.wants_proof) answer.append(view_of(files::leaf_digest_of(hash, hashes))).append(hashes);
    answer +=
        chunk.substr(wanted.begin + (lie_ == Lie::the_next_leaves ? files::kLeafSize : 0), wanted.size());
    const size_t size = query.span.size() - (lie_ == Lie::too_little ? 1 : 0);
    return kernel::RangeBytes{Bytes(), Bytes(answer.substr(query.span.begin, size))};
  }
  Operation operation() const override { return 0; }

  size_t asked = 0;

 private:
  const Saved& saved_;
  Lie lie_;
};

class LyingPeers : public testing::TestWithParam<std::tuple<uint64_t, Lie>> {
 protected:
  // Gives the time of the slowest.
  Duration read(const std::string& reader, size_t first, size_t end) {
    Duration slowest{};
    cluster_.on(reader, [&](Client& client) {
      for (size_t tile = first; tile < end; ++tile) {
        const Instant began = client.session.loop().now();
        EXPECT_TRUE(must(Files(client).read(saved_.file, offset_of(tile), kTile)).view() ==
                    saved_.data.substr(offset_of(tile), kTile));
        slowest = std::max(slowest, client.session.loop().now() - began);
      }
    });
    // The holders are told by then.
    cluster_.loop().sleep_for(110ms);
    return slowest;
  }

  SimCluster cluster_{std::get<0>(GetParam()), {.workstations = 3}};
  Saved saved_;
};

INSTANTIATE_TEST_SUITE_P(
    Seeds, LyingPeers,
    testing::Combine(testing::ValuesIn(seeds(1)),
                     testing::Values(Lie::a_byte, Lie::a_hash, Lie::bytes_with_a_proof_to_match,
                                     Lie::another_chunk_with_its_own_proof, Lie::the_next_leaves,
                                     Lie::too_little, Lie::refusal)));

TEST_P(LyingPeers, MisleadNeitherTheirReaderNorWhoeverReadsFromThat) {
  cluster_.run([&] {
    saved_ = save(cluster_.client(), 1, (kChunks + 1) * kChunk);
    read("w0", 0, 3 * kChunks);
    read("w1", 0, 8);
    const auto liar = std::make_shared<Liar>(saved_, std::get<1>(GetParam()));
    cluster_.on("w0", [&](Client& client) {
      kernel::Ranges::of(client.session.kernel())
          ->serve_ranges(client.session.file_cache().fetcher.pool()->port(), liar);
    });
    EXPECT_LT(read("w1", 8, 3 * kChunks), 50ms);
    EXPECT_GT(liar->asked, 0);

    // No false hash has been kept, to be passed on.
    cluster_.kill("w0");
    const int64_t bad = cluster_.world().total("file_bad_chunks_received_total");
    read("w2", 0, 3 * kChunks);
    EXPECT_EQ(cluster_.world().total("file_bad_chunks_received_total"), bad);
    EXPECT_EQ(cluster_.world().total("file_blobs_mended_total"), 0);
  });
}

}  // namespace
}  // namespace wick::test
