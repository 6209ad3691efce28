// A server's shards repeat the replies to popular reads, and never one that the first loop would not give.
#include <fmt/format.h>

#include "client/claims/claimant.h"
#include "client/claims/reservation.h"
#include "client/connect/admin.h"
#include "client/names/name_calls.h"
#include "protocol/safety_times.h"
#include "support/sim_cluster.h"
#include "wick/files.h"

namespace wick::test {
namespace {

// 0 for a name that does not exist. No cache on the caller's side is used.
Result<uint64_t> version_of(const Client& client, const Capability& directory, const std::string& name) {
  const Result<Entry> entry = name_calls::fetch_entry(client, directory, {&name, 1});
  if (!entry && entry.error().code == Code::not_found) return 0;
  return WICK_TRY(entry).version;
}

Result<uint64_t> listed_version_of(const Client& client, const Capability& directory,
                                   const std::string& name) {
  const std::vector<Entry> entries = WICK_TRY(name_calls::fetch_page(client, directory, {})).entries;
  const auto found = std::ranges::find(entries, name, &Entry::name);
  return found == entries.end() ? 0 : found->version;
}

Result<uint64_t> version_after_change(const Client& client, const Capability& directory,
                                      const std::string& name) {
  return WICK_TRY(Names(client).symlink({directory, {name}}, "anywhere")).version;
}

class Reuse : public testing::Test {
 protected:
  explicit Reuse(uint64_t seed = 1) : cluster_(seed, {.workstations = 3, .server_cores = 4}) {}

  void run(const std::function<void()>& body) {
    cluster_.run([&] {
      hot_ = must(names().mkdir({cluster_.login().root, {"hot"}})).capability;
      cluster_.loop().sleep_for(3s);
      body();
    });
  }

  Names names() { return Names(cluster_.client()); }
  uint64_t change(const std::string& name) {
    return must(version_after_change(cluster_.client(), hot_, name));
  }
  Result<uint64_t> version(const std::string& name) { return version_of(cluster_.client(), hot_, name); }
  std::string leader() { return cluster_.leader(group_of(hot_.object)); }

  // Reads twenty times, and tells how many of the replies came from a shard.
  int64_t repeat(const std::function<void()>& read) {
    const auto reused = [&] {
      cluster_.loop().sleep_for(100ms);
      return cluster_.world().total("kernel_replies_reused_total");
    };
    const int64_t before = reused();
    for (int turn = 0; turn < 20; ++turn) read();
    return reused() - before;
  }

  // The first loop answers twice, and once more for a new channel.
  void make_popular(const std::function<void()>& read) { EXPECT_GE(repeat(read), 17); }

  // With a session of its own.
  Client log_in(const Capability& pass) {
    sessions_.push_back(must(Session::open(cluster_.loop(), cluster_.address(), {.pass = pass})));
    return {*sessions_.back(), {hot_, pass}};
  }

  SimCluster cluster_;
  Capability hot_;
  std::vector<std::unique_ptr<Session>> sessions_;
};

TEST_F(Reuse, AChangeToANameIsSeenAtOnceByLookupsAndListings) {
  run([&] {
    const auto expect = [&](uint64_t wanted) {
      make_popular([&] { EXPECT_EQ(must(version("a")), wanted); });
      make_popular([&] { EXPECT_EQ(must(listed_version_of(cluster_.client(), hot_, "a")), wanted); });
    };
    expect(0);
    expect(change("a"));
    expect(change("a"));
    const Capability other = must(names().mkdir({cluster_.login().root, {"other"}})).capability;
    ASSERT_NE(group_of(other.object), group_of(hot_.object));
    must(names().rename({hot_, {"a"}}, {other, {"a"}}));
    cluster_.loop().sleep_for(100ms);
    expect(0);
  });
}

TEST_F(Reuse, AChangeElsewhereInTheGroupLeavesRepliesInUse) {
  run([&] {
    const NameChange beside{"beside", NameChange::MakeDirectory{.with_parent = true}};
    const Capability busy = must(names().change(hot_, {&beside, 1})).at(0).capability;
    make_popular([&] {
      must(names().symlink({busy, {"b"}}, "anywhere"));
      EXPECT_EQ(must(version("a")), 0U);
    });
  });
}

TEST_F(Reuse, AReplyGoesOnlyToTheCapabilityThatEarnedItUntilThatIsRevoked) {
  run([&] {
    const uint64_t made = change("a");
    make_popular([&] { EXPECT_EQ(must(version("a")), made); });
    Capability forged = hot_;
    forged.check[0] ^= 1;
    EXPECT_CODE(version_of(cluster_.client(), forged, "a"), Code::bad_capability);
    EXPECT_CODE(version_of(cluster_.client(), hot_.restricted(0).value(), "a"), Code::denied);
    must(names().revoke({hot_, {}}));
    EXPECT_CODE(version("a"), Code::bad_capability);
  });
}

TEST_F(Reuse, AFilesRecordIsRepeatedUntilItIsRevokedOrDestroyed) {
  run([&] {
    const Client& client = cluster_.client();
    Kernel& kernel = client.session.kernel();
    Capability file = must(Files(client).create(Bytes("five."))).capability;
    cluster_.loop().sleep_for(5s);
    const auto info = [&] { return object::info(kernel, file, client.deadline()); };
    make_popular([&] { EXPECT_EQ(must(info()).size(), 5U); });
    const Capability successor = must(object::revoke(kernel, file, client.deadline()));
    EXPECT_CODE(info(), Code::bad_capability);
    file = successor;
    make_popular([&] { EXPECT_EQ(must(info()).size(), 5U); });
    must(object::destroy(kernel, file, client.deadline()));
    EXPECT_CODE(info(), Code::not_found);
  });
}

TEST_F(Reuse, ANameThatAClaimHidesIsAskedOfItsHolderEachTime) {
  run([&] {
    make_popular([&] { EXPECT_EQ(must(version("a")), 0U); });
    int recalls = 0;
    const auto held =
        must(reserve_name(Claimant::for_client(cluster_.client()), {hot_, {"a"}}, [&] { ++recalls; }));
    EXPECT_EQ(must(version("a")), 0U);
    EXPECT_EQ(recalls, 1);
    EXPECT_EQ(repeat([&] { must(version("a")); }), 0);
    EXPECT_EQ(recalls, 21);
  });
}

TEST_F(Reuse, ARemovedUserAndARevokedLoginAreRefused) {
  run([&] {
    const Finally log_out([&] { sessions_.clear(); });
    Kernel& kernel = cluster_.client().session.kernel();
    Admin admin = must(Admin::of(cluster_.client()));
    const Client leaver = log_in(must(admin.add_account("leaver", {ObjectKind::file_pass})).at(0));
    make_popular([&] { must(version_of(leaver, hot_, "a")); });
    must(admin.remove_account("leaver"));
    make_popular([&] { must(version("a")); });
    EXPECT_CODE(version_of(leaver, hot_, "a"), Code::bad_capability);

    const Capability first = must(admin.add_account("careless", {ObjectKind::file_pass})).at(0);
    const Capability second = must(object::revoke(kernel, first, cluster_.client().deadline()));
    const Client careless = log_in(second);
    repeat([&] { must(version_of(careless, hot_, "a")); });
    must(object::revoke(kernel, second, cluster_.client().deadline()));
    EXPECT_CODE(version_of(careless, hot_, "a"), Code::bad_capability);
  });
}

TEST_F(Reuse, MemoryIsBoundedAndComesBack) {
  run([&] {
    const auto bytes = [&] { return cluster_.world().total("kernel_reply_cache_bytes"); };
    std::vector<NameChange> links;
    links.reserve(150);
    for (int index = 0; index < 150; ++index)
      links.push_back({fmt::format("n{:03}", 500 + index), NameChange::Symlink{std::string(1000, 'x')}});
    must(names().change(hot_, links));
    for (int page = 0; page < 2 * 150; ++page)
      must(name_calls::fetch_page(cluster_.client(), hot_, fmt::format("n{:03}", page / 2)));
    cluster_.loop().sleep_for(100ms);
    EXPECT_GT(bytes(), 15 << 20);
    EXPECT_LE(bytes(), 16 << 20);
    cluster_.loop().sleep_for(35s);
    EXPECT_EQ(bytes(), 0);
  });
}

class ReuseBesideALateLeader : public Reuse {
 protected:
  // Repeats a popular read from before `fault` until after it, and gives the longest that one took.
  Duration read_during(const std::function<void()>& fault) {
    Loop& loop = cluster_.loop();
    const uint64_t made = change("a");
    const auto read = [&] {
      cluster_.on("w0", [&](Client& client) { EXPECT_EQ(must(version_of(client, hot_, "a")), made); });
    };
    make_popular(read);
    Threads faults(loop);
    faults.spawn(fault);
    Duration longest{};
    while (faults.size() > 0) {
      const Instant began = loop.now();
      read();
      longest = std::max(longest, loop.now() - began);
    }
    return longest;
  }

  // The first loop either refuses a lookup or runs it.
  int64_t lookups_on_first_loops() {
    return cluster_.machine("w0").loop().counter("kernel_redirections_total") +
           cluster_.world().total("directory_lookups_total");
  }
};

// The followers still hear the leader, so they elect no other.
TEST_F(ReuseBesideALateLeader, WaitsOnTheShardForItsLease) {
  run([&] {
    std::vector<std::string> followers = {"s0", "s1", "s2"};
    ASSERT_EQ(std::erase(followers, leader()), 1U);
    const Duration longest = read_during([&] {
      const int64_t before = lookups_on_first_loops();
      cluster_.partition(followers, true);
      cluster_.loop().sleep_for(kLease + 20ms);
      EXPECT_EQ(lookups_on_first_loops(), before);
      cluster_.world().heal();
    });
    EXPECT_GT(longest, 15ms);
  });
}

// The packet that follows a late one looks as if the server's clock had stood still.
TEST_F(ReuseBesideALateLeader, WaitsOnTheShardForAWitnessOfItsClock) {
  run([&] {
    auto& machine = cluster_.machine(leader());
    const Duration longest = read_during([&] {
      const int64_t before = lookups_on_first_loops();
      machine.pause();
      cluster_.loop().sleep_for(70ms);
      machine.resume();
      cluster_.loop().sleep_for(50ms);
      EXPECT_EQ(lookups_on_first_loops(), before);
    });
    EXPECT_GT(longest, 60ms);
  });
}

// The reader stays with the old leader, which hears nothing of the change.
class ReuseBesideAnOldLeader : public Reuse, public testing::WithParamInterface<bool> {};

TEST_P(ReuseBesideAnOldLeader, EndsWithItsLease) {
  const bool clock_stops = GetParam();
  run([&] {
    const uint64_t old = change("a");
    const auto read = [&] {
      Result<uint64_t> seen;
      cluster_.on("w0", [&](Client client) {
        client.timeout = 200ms;
        seen = version_of(client, hot_, "a");
      });
      return seen;
    };
    make_popular([&] { EXPECT_EQ(must(read()), old); });
    const std::string deposed = leader();
    cluster_.partition({deposed, "w0"});
    if (clock_stops) cluster_.machine(deposed).pause_with_clock();
    change("a");
    if (clock_stops) cluster_.machine(deposed).resume();
    EXPECT_FALSE(read());
  });
}

INSTANTIATE_TEST_SUITE_P(Clock, ReuseBesideAnOldLeader, testing::Bool());

class ReuseUnderFaults : public Reuse, public testing::WithParamInterface<uint64_t> {
 protected:
  ReuseUnderFaults() : Reuse(GetParam()) {}

  void use_names(Client client) {
    Loop& loop = client.session.loop();
    client.timeout = 500ms;
    for (; !done_; loop.sleep_for(Duration(loop.random_below(Duration(4ms).count())))) {
      const std::string name = fmt::format("n{}", loop.random_below(2));
      const uint64_t least = shown_[name];
      const uint64_t kind = loop.random_below(100);
      const Result<uint64_t> seen = kind == 0   ? version_after_change(client, hot_, name)
                                    : kind < 30 ? listed_version_of(client, hot_, name)
                                                : version_of(client, hot_, name);
      if (!seen) continue;
      ASSERT_GE(*seen, least) << name;
      shown_[name] = std::max(shown_[name], *seen);
    }
  }

  // The preferred leader comes back after each, so there are hand-overs too.
  void cause_a_fault() {
    Loop& loop = cluster_.loop();
    const std::string victim = leader();
    const uint64_t kind = loop.random_below(4);
    if (loop.random_below(2) == 0) cluster_.partition({victim, fmt::format("w{}", loop.random_below(3))});
    if (kind == 0) cluster_.machine(victim).pause();
    if (kind == 1) cluster_.machine(victim).pause_with_clock();
    if (kind == 2) cluster_.restart(victim);
    loop.sleep_for(Duration(loop.random_below(Duration(1200ms).count())));
    if (kind < 2) cluster_.machine(victim).resume();
    loop.sleep_for(100ms);
    cluster_.world().heal();
    cluster_.wait_until_serving();
    loop.sleep_for(Duration(loop.random_below(Duration(2s).count())));
  }

  std::map<std::string, uint64_t> shown_;
  bool done_ = false;
};

TEST_P(ReuseUnderFaults, NoReadGoesBackInTime) {
  run([&] {
    cluster_.world().network() = {.loss = 0.02, .duplicate = 0.01, .reorder = 0.05, .jitter = 300us};
    Threads users(cluster_.loop());
    for (int user = 0; user < 6; ++user)
      users.spawn([&, user] {
        cluster_.on(fmt::format("w{}", user % 3), [&](Client& client) { use_names(client); });
      });
    for (int fault = 0; fault < 10; ++fault) cause_a_fault();
    done_ = true;
    EXPECT_TRUE(users.join(cluster_.loop().now() + 10s));
    EXPECT_GT(cluster_.world().total("kernel_replies_reused_total"), 1000);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReuseUnderFaults, testing::ValuesIn(seeds(6)));

}  // namespace
}  // namespace wick::test
