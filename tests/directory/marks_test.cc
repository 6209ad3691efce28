// What the servers record of declared outputs.
#include "directory/name_space.h"
#include "protocol/directory.wick.h"

namespace wick::test {
namespace {

// As a processor of release 0.4.0 does, which gives a trail for a log.
void mark(const Client& client, bool has_trail) {
  proto::ChangeRequest request;
  request.mutable_origin()->set_command(7);
  proto::NameEdit& edit = *request.add_edits();
  edit.set_name("out");
  edit.mutable_set_attributes();
  edit.set_unfinished(true);
  if (has_trail) edit.mutable_trail()->set_lines_size(5);
  must(proto::DirectoryStub(client.session.kernel()).change(client.login.root, request, {client.deadline()}));
}

bool is_outdated(const Client& client) {
  proto::LookupRequest request;
  request.add_names("out");
  return must(proto::DirectoryStub(client.session.kernel())
                  .lookup(client.login.root, request, {client.deadline()}))
      .entry()
      .outdated();
}

TEST(Marks, AnAppendClearsOnlyThoseThatHaveATrail) {
  with_names([](SimCluster&, NameSpace& names) {
    for (const bool has_trail : {true, false}) {
      EXPECT_OK(names.write(names.at("/out"), "old"));
      mark(names.client(), has_trail);
      EXPECT_TRUE(is_outdated(names.client()));
      EXPECT_OK(names.write(names.at("/out"), "old and more", {.builds_on = true}));
      EXPECT_EQ(is_outdated(names.client()), !has_trail);
    }
  });
}

TEST(Marks, AnEntryIsAnOutputUntilItsNextSave) {
  with_names([](SimCluster&, NameSpace& names) {
    EXPECT_OK(names.write(names.at("/out"), "a task's", {.is_output = true}));
    EXPECT_OK(names.rename(names.at("/out"), names.at("/final")));
    EXPECT_TRUE(names.get("/final").is_output);
    EXPECT_OK(names.write(names.at("/final"), "an artist's"));
    EXPECT_FALSE(names.get("/final").is_output);
  });
}

}  // namespace
}  // namespace wick::test
