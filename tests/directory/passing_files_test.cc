// One batch may save a file and then replace or remove it, with the same result as two batches.
#include <gmock/gmock.h>

#include "client/names/name_calls.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

using testing::ElementsAre;

struct Save {
  std::string text;
  bool then_unlink = false;
};

Result<proto::Changed> save_in_turn(const Client& client, const Target& name,
                                    const std::vector<Save>& saves) {
  proto::BatchRequest request;
  std::string bulk;
  for (const Save& save : saves) {
    const auto draft = Files(client).draft();
    must(draft->write(0, save.text));
    proto::BatchRequest::Part& part = *request.add_parts();
    part.set_directory(name.start.wire());
    part.mutable_changes()->set_file_pass(client.login.file_pass.wire());
    proto::NameEdit& edit = *part.mutable_changes()->add_edits();
    name_calls::write_edit(client.session.loop(), {name.names[0], must(draft->upload())}, edit, bulk);
    part.set_bulk_size(edit.save().bulk_size());
    edit.mutable_save()->set_then_unlink(save.then_unlink);
  }
  return proto::DirectoryStub(client.session.kernel())
      .batch(name.start, request, {.deadline = client.deadline(), .bulk = Bytes(std::move(bulk))});
}

std::vector<std::string> history_of(NameSpace& names, const Target& name) {
  std::vector<PastEntry> history = must(names.history(name));
  std::ranges::sort(history, {}, [](const PastEntry& past) { return past.entry.version; });
  std::vector<std::string> lines;
  for (const PastEntry& past : history) {
    const Bytes bytes = must(Files(names.client()).read(past.entry.file(), 0, past.entry.size));
    lines.push_back(std::string(bytes.view()) + (past.removed ? " removed" : " replaced"));
  }
  return lines;
}

TEST(PassingFiles, EachGoesIntoTheHistoryInItsTurn) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target name = {names.make("/top"), {"f"}};
    must(names.write(name, "old"));
    EXPECT_OK(save_in_turn(cluster.client(), name, {{"a"}, {"b", true}, {"c"}}));
    EXPECT_EQ(must(names.read(name)), "c");
    EXPECT_EQ(must(names.info(name.start)).size(), 1);
    EXPECT_OK(save_in_turn(cluster.client(), name, {{"d", true}}));
    EXPECT_CODE(names.lookup(name), Code::not_found);
    EXPECT_EQ(must(names.info(name.start)).size(), 0);
    // A file with no reference would have been reclaimed by then.
    cluster.loop().sleep_for(3min);
    EXPECT_THAT(history_of(names, name),
                ElementsAre("old replaced", "a replaced", "b removed", "c replaced", "d removed"));
  });
}

}  // namespace
}  // namespace wick::test
