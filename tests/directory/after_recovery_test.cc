// What a client still holds from a history that was given up has no power in the one that goes on.
#include <gtest/gtest.h>

#include <set>

#include "client/claims/claimant.h"
#include "client/claims/file_lock.h"
#include "client/connect/admin.h"
#include "directory/name_space.h"
#include "protocol/growth.pb.h"
#include "replica/skipped_numbers.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/directory/keys.h"
#include "servers/process/log_shipper.h"

namespace wick::test {
namespace {

constexpr LockRange kAll{.mode = LockMode::exclusive};

void back_up(SimCluster& cluster) {
  cluster.loop().sleep_for(1s);
  for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).remember_disk();
}

void restore(SimCluster& cluster) {
  for (const std::string& name : cluster.names(Role::server)) {
    cluster.machine(name).lose_power();
    cluster.machine(name).roll_back_disk();
  }
  cluster.recover(cluster.names(Role::server));
  cluster.wait_until_serving();
}

TEST(AfterRecovery, NoVersionIsGivenAgainAlthoughTheClocksWereOnceAhead) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const auto save = [&] { return must(names.write(names.at("/f"), "x")).version; };
    for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).jump_wall_clock(1h);
    save();
    for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).jump_wall_clock(-1h);
    back_up(cluster);
    const uint64_t lost = save();
    restore(cluster);
    EXPECT_GT(save(), lost);
  });
}

TEST(AfterRecovery, ANewFileIsNoDirectoryAndNoForgery) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const auto list = [&](const Capability& file) {
      return names.list({file, {}}, [](const Entry&) { return Result<void>(); });
    };
    back_up(cluster);
    restore(cluster);
    const Capability first = must(names.write(names.at("/f"), "x")).capability;
    EXPECT_CODE(list(first), Code::not_directory);
    EXPECT_CODE(names.lookup({first, {"x"}}), Code::not_directory);
    EXPECT_CODE(names.write({first, {"x"}}, "x"), Code::not_directory);

    EXPECT_CODE(list(must(names.revoke(names.at("/f")))), Code::not_directory);
    EXPECT_CODE(list(first), Code::bad_capability);
    EXPECT_CODE(list(cluster.keys().make(first.object, 0)), Code::bad_capability);
  });
}

TEST(AfterRecovery, GroupsThatAreAddedAgainRepeatNoCapability) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::set<uint64_t> given;
    const auto grow_and_fill = [&] {
      must(must(Admin::of(cluster.client())).grow_to(14));
      for (int number = 0; number < 60; ++number) {
        const Capability folder = names.make("/d" + std::to_string(number));
        EXPECT_TRUE(given.insert(folder.object).second);
        EXPECT_TRUE(given.insert(must(names.write({folder, {"f"}}, "x")).capability.object).second);
      }
    };
    back_up(cluster);
    grow_and_fill();
    ASSERT_GE(group_of(*given.rbegin()), kFoundedGroups);
    restore(cluster);
    grow_and_fill();
  });
}

// Sets a counter as if the group had made so many objects that its next number is always the same.
void use_numbers_up(SimCluster& cluster, GroupId id, std::string_view key,
                    const std::function<std::string(uint64_t)>& encode) {
  const std::string leader = cluster.leader(id);
  cluster.on(leader, [&](Client&) {
    Group& group = cluster.server(leader)->context().replicas.group(id);
    proto::GrowthCommand command;
    proto::CommonKeys::Key& counter = *command.mutable_common()->add_keys();
    counter.set_key(std::string(key));
    counter.set_value(encode((uint64_t{1} << 34) - must(skipped_numbers(group))));
    counter.set_ordered(true);
    must(group.commit(MachineId::growth, command.SerializeAsString(), {}));
  });
}

TEST(AfterRecovery, TwoRestoresThatGiveOutOneNumberShareNoCapability) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const auto restore_and_make = [&] {
      restore(cluster);
      use_numbers_up(cluster, kFirstNameGroup, files::kSequenceKey, big_endian<uint64_t>);
      use_numbers_up(cluster, kFirstNameGroup, directory::key::kCounters, [](uint64_t last) {
        stored::DirectoryCounters counters;
        counters.set_last_sequence(last);
        return counters.SerializeAsString();
      });
      const NameChange mkdir{"d", NameChange::MakeDirectory{.with_parent = true}};
      must(names.change(names.at("/").start, {&mkdir, 1}));
      return std::array{names.get("/d").capability, must(names.write(names.at("/f"), "x")).capability};
    };
    back_up(cluster);
    const auto lost = restore_and_make();
    const auto present = restore_and_make();
    for (size_t index = 0; index < lost.size(); ++index) {
      ASSERT_EQ(lost.at(index).object, present.at(index).object);
      EXPECT_CODE(names.info(lost.at(index)), Code::bad_capability);
      EXPECT_OK(names.info(present.at(index)));
    }
  });
}

TEST(AfterRecovery, NorDoTheFilesOfTheirJobsLogs) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    // One of each group, since the client chooses the group.
    const auto restore_and_save = [&] {
      restore(cluster);
      std::map<GroupId, Capability> first;
      for (GroupId id = kFirstNameGroup; id < kFoundedGroups; ++id)
        use_numbers_up(cluster, id, files::kSequenceKey, big_endian<uint64_t>);
      while (first.size() < kFoundedGroups - kFirstNameGroup) {
        proto::Log log;
        must(process::save_log_as_file(cluster.client(), "text", log));
        const Capability file = must(Capability::from_wire(log.file()));
        first.emplace(group_of(file.object), file);
      }
      return first;
    };
    back_up(cluster);
    const auto lost = restore_and_save();
    for (const auto& [id, present] : restore_and_save()) {
      ASSERT_EQ(lost.at(id).object, present.object);
      EXPECT_CODE(names.info(lost.at(id)), Code::bad_capability);
      EXPECT_OK(names.info(present));
    }
  });
}

TEST(AfterRecovery, NoLostLoginWorksHoweverManyThereWere) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const auto add = [&](const std::string& name) {
      return must(must(Admin::of(cluster.client())).add_account(name, {ObjectKind::file_pass})).at(0);
    };
    const auto call_with = [&](const Capability& pass) {
      const auto session = must(Session::open(cluster.loop(), cluster.address(), {.pass = pass}));
      return object::info(session->kernel(), cluster.login().root, cluster.loop().now() + 10s);
    };
    const Capability kept = add("kept");
    back_up(cluster);
    for (int number = 0; number < 1100; ++number) add("user" + std::to_string(number));
    const Capability lost = add("lost");
    restore(cluster);
    const Capability lost_after_a_skip = add("lost");
    restore(cluster);
    cluster.loop().sleep_for(1s);
    EXPECT_CODE(call_with(lost), Code::bad_capability);
    EXPECT_CODE(call_with(lost_after_a_skip), Code::bad_capability);
    EXPECT_OK(call_with(kept));
    EXPECT_OK(call_with(add("new")));
  });
}

// The holder sleeps through the recovery, and makes a change as it wakes.
Result<void> change_under_a_lock(uint64_t seed, bool is_in_backup) {
  Result<void> outcome;
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        const Capability top = names.make("/top");
        back_up(cluster);
        cluster.on("w0", [&](Client& session) {
          const Client client = Claimant::for_client(session);
          FileLock lock(client, 77, proto::LockRequest::FLOCK, {});
          ASSERT_FALSE(must(lock.lock(1, kAll, false)));
          const Claimant::Operation holders(*client.claimant, [] { return true; });
          client.claimant->on_refusal([&] { client.claimant->fence_operations({Code::fenced}); });
          Threads disaster(cluster.loop());
          disaster.spawn([&] {
            cluster.machine("w0").pause();
            if (is_in_backup) back_up(cluster);
            restore(cluster);
            cluster.machine("w0").resume();
          });
          client.session.loop().sleep_for(100ms);
          if (const auto written = NameSpace(client).write({top, {"x"}}, "late"); !written)
            outcome = fail(written.error());
        });
        EXPECT_EQ(names.lookup({top, {"x"}}).has_value(), outcome.has_value());
      },
      {}, seed);
  return outcome;
}

TEST(AfterRecovery, ALockThatWasLostWithTheHistoryChangesNothing) {
  for (const uint64_t seed : seeds(3)) EXPECT_CODE(change_under_a_lock(seed, false), Code::fenced);
}

TEST(AfterRecovery, ALockThatTheCopyHadStillHolds) {
  for (const uint64_t seed : seeds(3)) EXPECT_OK(change_under_a_lock(seed, true));
}

}  // namespace
}  // namespace wick::test
