// A job's batches, and the claims on directories that they rest on.
#include <gmock/gmock.h>

#include "client/claims/claim.h"
#include "client/claims/claimant.h"
#include "client/names/fences.h"
#include "client/names/name_cache.h"
#include "client/names/name_calls.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

using proto::RecallReply;
using testing::ElementsAre;
using testing::IsEmpty;

// A client that has claimed a directory, and commits what it has left behind when it is recalled.
struct Holder {
  Holder(const Client& base, const Capability& directory)
      : client(Claimant::for_client(base)), directory(directory) {
    proto::ClaimDirectoryRequest request;
    *request.mutable_origin() = name_calls::origin_of(client);
    *request.mutable_terms() = claim.terms();
    request.mutable_terms()->set_spares(2);
    claim.asked_of(group_holding(directory));
    granted = stub.claim_directory(directory, request, {client.deadline()});
  }

  proto::BatchRequest::Part& symlink(const Capability& parent, const std::string& name) {
    proto::BatchRequest::Part& part = *behind.add_parts();
    part.set_directory(parent.wire());
    proto::NameEdit& edit = *part.mutable_changes()->add_edits();
    edit.set_name(name);
    edit.set_symlink("x");
    return part;
  }

  void mkdir(const std::string& name, uint64_t object) {
    proto::BatchRequest::Made& made = *behind.add_made();
    made.set_object(object);
    made.set_spare_of(claim.id());
    *made.mutable_claim() = claim.terms();
    made.mutable_claim()->set_id(object);
    proto::BatchRequest::Part& part = *behind.add_parts();
    part.set_directory(directory.wire());
    part.add_homes()->set_name(name);
    part.mutable_homes(0)->set_object(object);
  }

  Result<proto::Changed> commit() {
    *behind.mutable_origin() = name_calls::origin_of(client);
    behind.mutable_origin()->add_directories(claim.id());
    return stub.batch(directory, std::exchange(behind, {}), {client.deadline()});
  }

  Client client;
  Capability directory;
  proto::DirectoryStub stub{client.session.kernel()};
  proto::BatchRequest behind;
  Task when_recalled = [] {};
  Claim claim{client, {[this](const proto::RecallRequest&) {
                when_recalled();
                EXPECT_OK(commit());
                return Claim::answer(RecallReply::RELEASED);
              }}};
  Result<proto::ClaimedDirectory> granted;
};

TEST(Batches, APathHasAnotherVersionOnceItsDirectoryIsReplacedByOneOfTheSameBatch) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Holder holder(cluster.client(), names.make("/a/b"));
    for (int index = 0; const char* name : {"live", "next"}) {
      const Capability spare = must(Capability::from_wire(must(holder.granted).spares(index++)));
      holder.mkdir(name, spare.object);
      holder.symlink(spare, "cut");
    }
    must(holder.commit());
    const uint64_t version = names.get("/a/b/live/cut").version;
    must(names.rename(names.at("/a/b/live"), names.at("/a/b/previous")));
    must(names.rename(names.at("/a/b/next"), names.at("/a/b/live")));
    EXPECT_CODE(names.put("/a/b/live/cut", "stale", {.if_version = version}), Code::version_conflict);
  });
}

// The claim holds the top of the walk back, while its guess below is answered.
TEST(Batches, AWalkUsesNoAnswerFromBeforeItsFolderCameBack) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/a/b");
    const Capability far = names.make("/far");
    ASSERT_NE(group_holding(far), group_holding(names.make("/a/b/live")));
    must(names.link(names.at("/a/b/live/lib"), far));
    must(names.put("/far/release", "first"));
    const Target release{top, {"live", "lib", "release"}};
    EXPECT_EQ(must(names.lookup(release)).content, "first");
    must(names.rename({top, {"live"}}, {top, {"spare"}}));
    cluster.loop().sleep_for(1min);

    Holder holder(cluster.client(), top);
    must(holder.granted);
    holder.when_recalled = [&] {
      cluster.loop().sleep_for(100ms);
      must(names.put("/far/release", "third"));
      must(Names(holder.client).rename({top, {"spare"}}, {top, {"live"}}));
    };
    EXPECT_EQ(must(names.lookup(release)).content, "third");
  });
}

TEST(Batches, OthersMeetWhatWasLeftBehindAndTheDirectoryIsNotClaimedAgainAtOnce) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/a/b");
    Holder holder(cluster.client(), top);
    const Capability spare = must(Capability::from_wire(must(holder.granted).spares(0)));
    holder.symlink(top, "lock");
    holder.mkdir("new", spare.object);
    holder.symlink(spare, "inner");
    EXPECT_CODE(Holder(cluster.client(), top).granted, Code::exists);

    EXPECT_CODE(names.reserve({top, {"lock"}}), Code::exists);
    EXPECT_EQ(names.get("/a/b/new").capability, spare);
    EXPECT_THAT(names.names_in({spare}), ElementsAre("inner"));
    EXPECT_CODE(Holder(cluster.client(), top).granted, Code::exists);
    cluster.loop().sleep_for(3s);
    EXPECT_EQ(must(Holder(cluster.client(), top).granted).entries_size(), 2);
  });
}

TEST(Batches, OneIsRefusedWholeIfItsAttemptIsFencedOrItTakesANumberThatWasNotSpare) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/a/b");
    Client job = cluster.client();
    job.login.fence = Fence{.processor = 9, .slot = 1, .epoch = 4};
    Holder holder(job, top);
    const uint64_t first = must(Capability::from_wire(must(holder.granted).spares(0))).object;
    for (const uint64_t object : {top.object - 1, first + 2}) {
      holder.symlink(top, "x");
      holder.mkdir("new", object);
      EXPECT_FALSE(holder.commit());
    }
    const Fence later{.processor = 9, .slot = 1, .epoch = 5};
    must(raise_fences(job.session, cluster.keys().server_pass(), {&later, 1}, job.deadline()));
    holder.symlink(top, "late");
    EXPECT_CODE(holder.commit(), Code::fenced);
    must(holder.claim.release());
    EXPECT_THAT(names.names_in({top}), IsEmpty());
  });
}

// A mount cannot drop a directory's names while a call in it is waiting.
TEST(Batches, OnlyTheClaimantWaitsForCachesToDropItsDirectory) {
  struct SlowMount final : NameWatcher {
    explicit SlowMount(Loop& loop) : loop(loop) {}
    void drop(const Port& /*port*/, uint64_t /*object*/, std::string_view /*name*/) override {
      loop.sleep_for(150ms);
      dropped = true;
    }
    Loop& loop;
    bool dropped = false;
  };
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/a/b");
    cluster.on("w0", [&](Client& reader) {
      Loop& loop = reader.session.loop();
      SlowMount mount(loop);
      const auto watch = reader.session.name_cache().watch(mount);
      must(reader.session.name_cache().lookup(reader, top, "absent"));
      Threads job(loop);
      job.spawn([&] {
        const Holder holder(reader, top);
        EXPECT_TRUE(mount.dropped);
      });
      loop.sleep_for(50ms);
      EXPECT_CODE(name_calls::fetch_entry(reader, top, std::array{std::string("absent")}), Code::not_found);
      EXPECT_FALSE(mount.dropped);
      job.join();
    });
  });
}

TEST(Batches, OneIsRefusedOnceOthersHaveBeenShownItsDirectoryWithoutIt) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/a/b");
    cluster.on("w0", [&](Client& client) {
      Holder holder(client, top);
      holder.symlink(top, "late");
      Threads other(cluster.loop());
      other.spawn([&] {
        cluster.partition({"w0"});
        EXPECT_THAT(names.names_in({top}), IsEmpty());
        cluster.world().heal();
      });
      client.session.loop().sleep_for(10s);
      EXPECT_CODE(holder.commit(), Code::fenced);
    });
    EXPECT_THAT(names.names_in({top}), IsEmpty());
  });
}

}  // namespace
}  // namespace wick::test
