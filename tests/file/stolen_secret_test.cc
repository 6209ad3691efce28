// After a rekey, the old secret and a new login together read nothing that the login alone does not.
#include "servers/storage/signer.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

TEST(StolenSecret, ATagThatItForgesReadsNoOtherFile) {
  const Secret stolen{1};
  const std::string text(100'000, 's');
  SimCluster cluster(1, {.first_secret = stolen});
  cluster.run([&] {
    const File wanted = must(Files(cluster.client()).create(Bytes(text)));
    File own = must(Files(cluster.client()).create(Bytes(std::string(text.size(), 'o'))));
    const files::Signer thief{ClusterKeys(stolen)};
    files::Content content = must(files::Content::parse(wanted.content));
    ASSERT_EQ(content.tag, thief.tag(content.blob, wanted.capability.object));
    content.tag = thief.tag(content.blob, own.capability.object);
    own.content = content.wire();
    cluster.on("w0", [&](Client& client) {
      EXPECT_CODE(Files(client).read(own, 0, text.size()), Code::bad_capability);
      EXPECT_EQ(must(Files(client).read(wanted, 0, text.size())).view(), text);
    });
  });
}

}  // namespace
}  // namespace wick::test
