// A name that is claimed ahead of its job shows nothing stale, and a wrong guess leaves no trace.
#include "client/claims/claimant.h"
#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "mount/names/claimed_names.h"
#include "protocol/claim.wick.h"
#include "protocol/directory.wick.h"

namespace wick::test {
namespace {

// Plays a job's mount, on the cluster's own client.
struct Guesser final : NameWatcher {
  Guesser(SimCluster& cluster, NameSpace& outside)
      : cluster(cluster),
        client(Claimant::for_client(
            {cluster.client().session, cluster.client().login, cluster.client().timeout, this})),
        top(outside.make("/top")) {}

  void drop(const Port& /*port*/, uint64_t /*directory*/, std::string_view name) override {
    dropped.emplace(name);
  }

  void look(std::string_view name) { must(client.session.name_cache().lookup(client, top, name)); }
  void guess_at_out() {
    look("out");
    dropped.clear();
    claimed.guess(top, "out", std::nullopt);
    while (claimed.find(top, "out") && !claimed.find_open(top, "out")) cluster.loop().sleep_for(1ms);
    look("other");
    EXPECT_TRUE(claimed.find_guess(top, "out"));
  }
  void elsewhere(const std::function<void(NameSpace)>& body) {
    cluster.on("w0", [&](Client& other) { body(NameSpace(other)); });
  }

  SimCluster& cluster;
  Client client;
  Capability top;
  std::set<std::string> dropped;
  std::function<void()> commit = [] {};
  mount::ClaimedNames claimed{client, [this](const mount::ClaimedName& name) {
                                commit();
                                name.reservations.hand_to_servers(client, name.directory, name.claim->id());
                              }};
  std::shared_ptr<void> watch = client.session.name_cache().watch(*this);
};

void with_guesser(const std::function<void(Guesser&, NameSpace&)>& body) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    Guesser job(cluster, names);
    body(job, names);
  });
}

TEST(GuessedNames, AWrongGuessLeavesTheDirectorysTimeAlone) {
  with_guesser([](Guesser& job, NameSpace& names) {
    const int64_t before = must(names.directory_time(job.top));
    job.guess_at_out();
    EXPECT_TRUE(job.cluster.eventually([&] { return job.claimed.all().empty(); }));
    EXPECT_EQ(must(names.directory_time(job.top)), before);
  });
}

TEST(GuessedNames, AReaderOfTheTimeSeesTheCloseAndNoLaterTime) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    const auto time_from = [&](const NameSpace& other) {
      return must(other.client().session.name_cache().directory_time(other.client(), job.top)).value;
    };
    job.cluster.loop().sleep_for(1s);
    int64_t closed = 0;
    job.elsewhere([&](const NameSpace& other) { closed = time_from(other) + 1000; });
    job.guess_at_out();
    job.commit = [&] { must(NameSpace(job.client).write({job.top, {"out"}}, "x", {.changed = closed})); };
    job.elsewhere([&](const NameSpace& other) { EXPECT_EQ(time_from(other), closed); });
    EXPECT_TRUE(job.claimed.has_guess_been_recalled());
  });
}

TEST(GuessedNames, OnlyTheGuesserKeepsTheTimeAndOnlyUntilTheNextChange) {
  with_guesser([](Guesser& job, NameSpace& names) {
    NameCache& cache = job.client.session.name_cache();
    const int64_t before = must(cache.directory_time(job.client, job.top)).value;
    job.guess_at_out();
    const Instant asked = job.cluster.loop().now();
    EXPECT_EQ(must(cache.directory_time(job.client, job.top)).value, before);
    EXPECT_EQ(job.cluster.loop().now(), asked);
    EXPECT_FALSE(cache.known_directory_time(job.top));
    job.elsewhere([](NameSpace other) { must(other.put("/top/new", "theirs")); });
    job.look("new");
    EXPECT_FALSE(cache.known_directory_time(job.top));
    const int64_t after = must(cache.directory_time(job.client, job.top)).value;
    EXPECT_EQ(after, must(names.directory_time(job.top)));
  });
}

TEST(GuessedNames, AnothersSaveIsHiddenNeitherByTheGuessNorByLinux) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    job.guess_at_out();
    EXPECT_TRUE(job.dropped.contains("out"));
    job.elsewhere([](NameSpace other) { must(other.put("/top/out", "theirs")); });
    EXPECT_FALSE(job.claimed.find_guess(job.top, "out"));
    EXPECT_FALSE(job.claimed.reserve(job.top, "out"));
  });
}

TEST(GuessedNames, AGuessThatANameIsAbsentFailsIfItIsNot) {
  with_guesser([](Guesser& job, NameSpace& names) {
    must(names.put("/top/out", "theirs"));
    job.claimed.guess(job.top, "out", std::nullopt);
    EXPECT_FALSE(job.claimed.reserve(job.top, "out"));
  });
}

TEST(GuessedNames, NoGuessOutlivesTheJobsOwnChangeOrFollowsIt) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    job.guess_at_out();
    job.claimed.note_change(job.top, "out");
    EXPECT_FALSE(job.claimed.find_guess(job.top, "out"));
    EXPECT_TRUE(job.cluster.eventually([&] { return job.claimed.all().empty(); }));
    job.claimed.guess(job.top, "out", std::nullopt);
    EXPECT_TRUE(job.claimed.all().empty());
  });
}

TEST(GuessedNames, AGuessDoesNotAnswerForARevokedDirectory) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    job.guess_at_out();
    job.elsewhere([](NameSpace other) { must(other.revoke(other.at("/top"))); });
    EXPECT_FALSE(job.claimed.find_guess(job.top, "out"));
  });
}

TEST(GuessedNames, AnExclusiveCreateUnderAGuessKeepsOthersOut) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    job.guess_at_out();
    const std::unique_ptr<Reservation> own = job.claimed.reserve(job.top, "out");
    ASSERT_TRUE(own);
    EXPECT_FALSE(job.claimed.reserve(job.top, "out"));
    job.elsewhere([&](NameSpace other) { EXPECT_CODE(other.reserve({job.top, {"out"}}), Code::exists); });
    EXPECT_OK(own->release());
    job.elsewhere([&](NameSpace other) { EXPECT_OK(other.reserve({job.top, {"out"}})); });
  });
}

TEST(GuessedNames, SuchAFileIsRefusedIfAnotherHadItsNameWhileTheClaimWasRevoked) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    job.guess_at_out();
    const std::unique_ptr<Reservation> own = job.claimed.reserve(job.top, "out");
    proto::ClaimIds revoked;
    revoked.add_ids(job.claimed.find(job.top, "out")->claim->id());
    job.elsewhere([&](NameSpace other) {
      must(proto::ClaimsStub(other.client().session.kernel())
               .release(job.top, revoked, {other.client().deadline()}));
      EXPECT_OK(must(other.reserve({job.top, {"out"}}))->release());
    });
    job.claimed.give_back(job.top, "out");
    EXPECT_CODE(NameSpace(job.client).write({job.top, {"out"}}, "x", {.reservation = own.get()}),
                Code::exists);
  });
}

// Makes `out` and then `out/below` with these two spare numbers, the second as one of this claim's.
Result<proto::Changed> make_two_levels(Guesser& job, const mount::ClaimedName& name, uint64_t second_from) {
  proto::BatchRequest request;
  request.mutable_origin()->set_claimant(claimant_of(job.client));
  for (const int level : {0, 1}) {
    proto::BatchRequest::Made& made = *request.add_made();
    made.set_object(must(Capability::from_wire(name.spares[level])).object);
    made.set_spare_of(level == 0 ? name.claim->id() : second_from);
    *made.mutable_claim() = name.claim->terms();
    made.mutable_claim()->set_id(level + 1);
    proto::BatchRequest::Part& part = *request.add_parts();
    part.set_directory(level == 0 ? job.top.wire() : name.spares[0]);
    proto::BatchRequest::Home& home = *part.add_homes();
    home.set_name(level == 0 ? "out" : "below");
    home.set_object(made.object());
  }
  return proto::DirectoryStub(job.client.session.kernel()).batch(job.top, request, {job.client.deadline()});
}

TEST(GuessedNames, AGuessHandsItsSpareNumbersToTheDirectoryThatIsMadeUnderIt) {
  with_guesser([](Guesser& job, NameSpace& names) {
    const auto guess = [&] {
      job.claimed.guess_directory(job.top, "out", 4);
      EXPECT_TRUE(job.claimed.take(job.top, "out", 0));
      return job.claimed.find(job.top, "out");
    };
    EXPECT_TRUE(guess()->spares.empty());
    job.top = names.make("/top/deep/enough");
    const mount::ClaimedNameRef name = guess();
    ASSERT_EQ(name->spares.size(), 4);
    EXPECT_CODE(make_two_levels(job, *name, name->claim->id()), Code::fenced);
    EXPECT_OK(make_two_levels(job, *name, 1));
    EXPECT_EQ(names.get("/top/deep/enough/out/below").capability.wire(), name->spares[1]);
  });
}

TEST(GuessedNames, ANewDirectoryIsShownUntilItIsCommittedOrTheJobChangesItsName) {
  with_guesser([](Guesser& job, NameSpace& /*names*/) {
    ASSERT_TRUE(job.claimed.take(job.top, "out", 0));
    job.claimed.find(job.top, "out")->has_directory = true;
    job.commit = [&] {
      EXPECT_TRUE(job.claimed.find_made(job.top, "out"));
      job.claimed.note_change(job.top, "out");
      EXPECT_FALSE(job.claimed.find_made(job.top, "out"));
      must(Names(job.client).mkdir({job.top, {"out"}}));
    };
    job.elsewhere([](NameSpace other) { EXPECT_OK(other.lookup(other.at("/top/out"))); });
  });
}

}  // namespace
}  // namespace wick::test
