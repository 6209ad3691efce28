#include "client/files/hash_tree.h"

#include "file/file_testing.h"
#include "platform/encoding.h"

namespace wick::test {
namespace {

using files::Position;
using files::TreeShape;

TEST(Sha256, ManyAtOnceGiveTheSameAsEachAlone) {
  EXPECT_EQ(to_hex(view_of(files::sha256("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  const Bytes pool(test::random_bytes(1, 2 * files::kChunkSize));
  for (const size_t count : {0, 1, 5, 6, 15, 16, 17, 200}) {
    for (const size_t step : {0, 1, 64, 1777}) {
      std::vector<Bytes> messages;
      messages.reserve(count);
      for (size_t index = 0; index < count; ++index)
        messages.push_back(pool.slice(index, step == 0 ? files::kChunkSize : index * step));
      const std::vector<files::Hash> hashes = files::sha256_all(messages);
      ASSERT_EQ(hashes.size(), count);
      for (size_t index = 0; index < count; ++index)
        EXPECT_EQ(hashes[index], files::sha256(messages[index].view()));
    }
  }
}

TEST(HashTree, ASmallFilesRootIsItsSha256) {
  EXPECT_EQ(TreeShape(kChunk).root(), (Position{0, 0}));
  EXPECT_EQ(to_hex(view_of(files::sha256("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(HashTree, TheShapeFollowsFromTheSize) {
  const TreeShape shape(files::kFanOut * kChunk + 1);
  EXPECT_EQ(shape.root(), (Position{2, 0}));
  EXPECT_EQ(shape.size_at({0, files::kFanOut}), 1);
  EXPECT_EQ(shape.size_at({1, 0}), 32 * files::kFanOut);
  EXPECT_EQ(shape.size_at({1, 1}), 32);
  EXPECT_EQ(shape.size_at({2, 0}), 64);
  EXPECT_EQ(TreeShape(files::kMaxFileSize).root(), (Position{3, 0}));
}

TEST(Content, RoundTripsAndRefusesOtherFormats) {
  const files::Content content{.blob = {1}, .root = {2}, .tag = {3}, .places = {7, 70000}};
  std::string wire = content.wire();
  EXPECT_EQ(must(files::Content::parse(wire)).places, content.places);
  EXPECT_CODE(files::Content::parse(wire.substr(1)), Code::invalid);
  wire.front() = 2;
  EXPECT_CODE(files::Content::parse(wire), Code::invalid);
}

}  // namespace
}  // namespace wick::test
