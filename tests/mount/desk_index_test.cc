// A workstation's index gives only what its mount would, while packets and servers are lost.
#include <fcntl.h>
#include <fmt/format.h>

#include "mount/fake_machines.h"

namespace wick::test {
namespace {

// Machine 0 has a program that looks at some names all the time, and so keeps the index filled.
class Desk {
 public:
  Desk(FakeMachines& world, std::vector<std::string> names) : world_(world) {
    ask(names.front());
    looker_.spawn([&world, names = std::move(names)] {
      world.on(0, [&](FakeLinux& os) {
        for (size_t turn = 0;; os.pause(5ms)) std::ignore = os.stat(99, names[turn++ % names.size()]);
      });
    });
  }

  std::optional<int64_t> ask(const std::string& name) { return world_.linux_of(0).ask_index(name); }
  void await(const std::string& name, int64_t size) {
    if (!world_.cluster().eventually([&] { return ask(name) == size; }))
      note(fmt::format("the index never gave {} for {}", size, name));
  }
  // For that long, it may give this size or nothing. With no size, only nothing.
  void expect(const std::string& name, std::optional<int64_t> size, Duration time, std::string_view when) {
    for (const Instant end = world_.loop().now() + time; world_.loop().now() <= end;) {
      if (const auto said = ask(name); said && said != size)
        note(fmt::format("the index gave {} for {} {}", *said, name, when));
      world_.loop().sleep_for(200us);
    }
  }
  const std::string& wrong() const { return wrong_; }

 private:
  void note(std::string text) {
    if (wrong_.empty()) wrong_ = std::move(text);
  }

  FakeMachines& world_;
  std::string wrong_;
  Threads looker_{world_.loop()};
};

// It misses some changes, since its mount is stopped or it is cut off.
std::string change_elsewhere(FakeMachines& world) {
  SimCluster& cluster = world.cluster();
  Desk desk(world, {"scene", "other"});
  int64_t size = -1;
  for (int round = 0; round < 18; ++round) {
    desk.await("scene", size);
    if (round % 3 == 1) cluster.machine("w0").pause();
    for (const std::string& server : cluster.names(Role::server)) {
      if (round % 3 == 2) cluster.world().cut_link(cluster.machine(server), cluster.machine("w0"));
    }
    size = size >= 0 && round % 4 == 3 ? -1 : round + 1;
    if (size < 0) {
      must(Names(cluster.client()).unlink({cluster.login().root, {"scene"}}));
    } else {
      world.save("scene", std::string(size, 'x'));
    }
    desk.expect("scene", size, 20ms, "after another machine's change");
    // By then another server may lead, which has no notices to give.
    if (round % 6 > 3) world.loop().sleep_for(8s);
    if (round % 3 == 1) cluster.machine("w0").resume();
    cluster.world().heal();
    desk.expect("scene", size, 500ms, "once the machine was back");
  }
  return desk.wrong();
}

// Each file stays open through several clearings of the marks.
std::string change_here(FakeMachines& world) {
  Desk desk(world, {"scene", "other"});
  int64_t size = -1;
  for (const int flags : {O_WRONLY | O_CREAT, O_RDONLY, O_WRONLY | O_TRUNC, O_RDWR, O_WRONLY | O_APPEND}) {
    desk.await("scene", size);
    int file = 0;
    world.on(0, [&](FakeLinux& os) {
      file = must(os.open(1, "scene", flags));
      size = (flags & O_TRUNC) != 0 ? 0 : std::max<int64_t>(size, 0);
      if (flags == O_RDONLY) return;
      const std::string text(file, 'x');
      must(os.write(file, size, text));
      size += std::ssize(text);
    });
    desk.expect("scene", std::nullopt, 500ms, "while it was open");
    desk.await("other", -1);
    world.on(0, [&](FakeLinux& os) { must(os.close(file)); });
    desk.expect("scene", size, 200ms, "after its close");
  }
  desk.await("scene", size);
  return desk.wrong();
}

std::string revoke_the_root(FakeMachines& world) {
  world.save("scene", "x");
  Desk desk(world, {"scene", "other"});
  desk.await("other", -1);
  desk.await("scene", 1);
  const Client& owner = world.cluster().client();
  must(object::revoke(owner.session.kernel(), owner.login.root, owner.deadline()));
  for (const char* name : {"scene", "other"}) desk.expect(name, std::nullopt, 1s, "after the revocation");
  return desk.wrong();
}

class DeskIndex : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, DeskIndex, testing::ValuesIn(seeds(3)));

TEST_P(DeskIndex, NeverGivesWhatAnotherMachineHasChanged) {
  EXPECT_EQ(tell(GetParam(), Flaw::none, change_elsewhere), "");
}

TEST_P(DeskIndex, LeavesOpenFilesToTheMountAndTakesThemBackAfterwards) {
  EXPECT_EQ(tell(GetParam(), Flaw::none, change_here), "");
}

TEST_P(DeskIndex, GivesNothingOnceItsRootIsRevoked) {
  EXPECT_EQ(tell(GetParam(), Flaw::none, revoke_the_root), "");
}

}  // namespace
}  // namespace wick::test
