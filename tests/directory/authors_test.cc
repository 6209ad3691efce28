// The servers decide who has made a change.
#include <gmock/gmock.h>

#include "directory/name_space.h"
#include "protocol/directory.wick.h"

namespace wick::test {
namespace {

TEST(Authors, OnlyAProcessorIsBelieved) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability folder = names.make("/folder");
    proto::ChangeRequest request;
    request.mutable_origin()->set_account(12345);
    request.mutable_origin()->set_processor("p7");
    request.mutable_origin()->set_job(99);
    proto::NameEdit& edit = *request.add_edits();
    edit.set_name("claimed");
    edit.set_symlink("x");
    const Client client = cluster.client();
    must(proto::DirectoryStub(client.session.kernel()).change(folder, request, {client.deadline()}));

    const Author author =
        must(names.author(names.at("/folder/claimed"), names.get("/folder/claimed").version));
    EXPECT_EQ(author.user, "admin");
    EXPECT_EQ(author.node, client.session.kernel().address().ip_text());
    EXPECT_EQ(author.job, 0);
  });
}

TEST(Authors, EventsExpireWithTheRestOfTheHistory) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        names.make("/folder");
        const Entry file = must(names.write(names.at("/folder/a"), "work"));
        must(names.rename(names.at("/folder/a"), names.at("/folder/b")));
        must(names.revoke({file.capability}));
        const auto events = [&] {
          return must(names.history(names.at("/folder/a"), HistoryScope::all)).size() +
                 must(names.history(names.at("/folder/b"), HistoryScope::all)).size();
        };
        EXPECT_EQ(events(), 2);
        cluster.loop().sleep_for(2min);
        EXPECT_EQ(events(), 0);
      },
      {.settings = {.retention = 1min}});
}

TEST(Authors, AMoveHoldsNoReference) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/folder");
    const Entry first = must(names.write(names.at("/folder/scene"), "first"));
    must(names.rename(names.at("/folder/scene"), names.at("/folder/scene1")));
    must(names.write(names.at("/folder/scene"), "second"));
    must(names.restore(names.at("/folder/scene"), first.version));
    for (const char* path : {"/folder/scene1", "/folder/scene"}) {
      EXPECT_EQ(must(names.read(names.at(path))), "first");
      must(names.unlink(names.at(path)));
      must(names.forget(names.at(path)));
      cluster.loop().sleep_for(5min);
    }
    EXPECT_CODE(names.info(first.capability), Code::not_found);
  });
}

}  // namespace
}  // namespace wick::test
