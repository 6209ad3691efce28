// The last copy of a file is on a server that its record does not name, as after its group has gone back.
#include "servers/catalogue/stray_copies.h"

#include "client/connect/admin.h"
#include "file/file_testing.h"
#include "servers/catalogue/renewal.h"

namespace wick::test {
namespace {

class StrayCopies : public testing::Test {
 protected:
  // The stray copy's server is no member of the file's group, which can thus do without it and the holders.
  void with_stray_copy(const std::function<void()>& body) {
    cluster_.run([&] {
      save_apart_from_groups();
      for (const std::string& name : cluster_.names(Role::server)) {
        if (std::ranges::count(holders_, name) == 0 &&
            !cluster_.server(name)->context().replicas.status(group()).member)
          stray_ = name;
      }
      proto::FileRecord record;
      record.set_size(saved_.file.size);
      record.set_content(must(files::OpenFile::from(saved_.file)).content.wire());
      const proto::ServerRecord server = cluster_.config(stray_).server_record();
      at_leader([&](ServerContext& context) {
        must(files::request_copy(context, server, 0, record, files::Need::ordinary));
      });
      prepare_();
      for (const std::string& holder : holders_) cluster_.kill(holder);
      cluster_.loop().sleep_for(3s);
      body();
    });
  }

  // The groups that the tests need must outlive the file's holders.
  void save_apart_from_groups() {
    const auto outlives_holders = [&](GroupId needed) {
      return !std::ranges::all_of(holders_, [&](const std::string& name) {
        return cluster_.server(name)->context().replicas.status(needed).member;
      });
    };
    while (true) {
      saved_ = save(cluster_.client(), 1, 4 * kChunk);
      ASSERT_TRUE(gets_third_copies(cluster_));
      holders_ = holders_of(cluster_, saved_.file);
      if (outlives_holders(kLocateGroup) && outlives_holders(group())) return;
      must(object::destroy(cluster_.client().session.kernel(), saved_.file.capability, kNever));
    }
  }

  Result<void> adopt() {
    Result<void> adopted;
    at_leader([&](ServerContext& context) {
      adopted = files::adopt_stray_copies(context, context.replicas.group(group()));
    });
    return adopted;
  }

  void set_state(const std::string& server, proto::ServerRecord::State state) {
    must(must(Admin::of(cluster_.client())).set_server_state(server, state));
    cluster_.loop().sleep_for(3s);
  }

  GroupId group() const { return group_of(saved_.file.capability.object); }

  void at_leader(const std::function<void(ServerContext&)>& act) {
    const std::string leader = cluster_.leader(group());
    cluster_.on(leader, [&](Client&) { act(cluster_.server(leader)->context()); });
  }

  SimCluster cluster_{1, {.servers = 8}};
  Saved saved_;
  std::vector<std::string> holders_;
  std::string stray_;
  std::function<void()> prepare_ = [] {};
};

TEST_F(StrayCopies, AServerThatIsSilentIsAskedAgain) {
  with_stray_copy([&] {
    cluster_.machine(stray_).pause();
    cluster_.loop().sleep_for(3s);
    EXPECT_CODE(adopt(), Code::busy);
    cluster_.machine(stray_).resume();
    cluster_.loop().sleep_for(3s);
    EXPECT_OK(adopt());
    EXPECT_TRUE(reads_as(Fresh(cluster_).client(), saved_.file, saved_.data));
  });
}

TEST_F(StrayCopies, OneOnARetiringServerGoesToAnother) {
  prepare_ = [&] { set_state(stray_, proto::ServerRecord::RETIRING); };
  with_stray_copy([&] {
    EXPECT_OK(adopt());
    EXPECT_TRUE(reads_as(Fresh(cluster_).client(), saved_.file, saved_.data));
  });
}

TEST_F(StrayCopies, OneThatIsBeyondRepairHoldsNothingUp) {
  // It may have had the chunks from the upload already, and then trusts its check of them for 5 s.
  prepare_ = [&] { cluster_.loop().sleep_for(3s); };
  with_stray_copy([&] {
    cluster_.machine(stray_).flip_disk_bits("volumes", 200);
    // Until the holders have been expelled, one of them may yet bring a sound copy back.
    EXPECT_CODE(adopt(), Code::unavailable);
    for (const std::string& holder : holders_) set_state(holder, proto::ServerRecord::GONE);
    EXPECT_OK(adopt());
  });
}

}  // namespace
}  // namespace wick::test
