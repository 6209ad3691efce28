// Drafts are given up, by outages, deaths and lost locks, while other descriptors of their files stay open.
#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

#include "mount/fake_machines.h"

namespace wick::test {
namespace {

// Makes one call at a time, on the first machine unless it is told otherwise.
class Caller {
 public:
  explicit Caller(FakeMachines& world) : world_(world) {}

  template <typename Method, typename... Arguments>
  auto on(size_t machine, Method method, const Arguments&... arguments) {
    std::optional<std::invoke_result_t<Method, FakeLinux&, const Arguments&...>> outcome;
    world_.on(machine, [&](FakeLinux& os) {
      outcome = std::invoke(method, os, arguments...);
      os.settle();
    });
    return *std::move(outcome);
  }
  auto operator()(auto method, const auto&... arguments) { return on(0, method, arguments...); }

  Result<void> expect_read(int descriptor, const std::string& wanted) {
    return expect_text(WICK_TRY(on(0, &FakeLinux::read, descriptor, 0, 1 << 20)), wanted);
  }
  Result<void> expect_stored(const std::string& wanted) { return expect_text(world_.published("f"), wanted); }
  void kill(pid_t process) {
    world_.on(0, [&](FakeLinux& os) {
      os.die(process, SIGKILL);
      os.settle();
    });
  }

 private:
  static Result<void> expect_text(const std::string& text, const std::string& wanted) {
    if (text == wanted) return {};
    return fail(Code::io, fmt::format("{:?} is not {:?}", text, wanted));
  }

  FakeMachines& world_;
};

Result<void> expect_refusal(const Result<void>& outcome, std::string_view call) {
  return outcome ? fail(Code::io, fmt::format("{} has succeeded", call)) : Result<void>();
}

// Two programs keep a file open throughout, and take turns with others that come and go. Each version is of
// one letter, and is written in two halves. Every lock must show the last whole one.
class Mishaps {
 public:
  explicit Mishaps(FakeMachines& world) : world_(world), call_(world) { world.save("f", stored_); }

  Result<void> tell() {
    for (const pid_t process : {1, 2})
      idle_.push_back(WICK_TRY(call_(&FakeLinux::open, process, "f", O_RDWR)));
    const std::array steps = {&Mishaps::edit, &Mishaps::edit_in_an_outage, &Mishaps::be_killed,
                              &Mishaps::lose_lock, &Mishaps::edit_elsewhere};
    for (int left = 12; left > 0; --left) {
      WICK_TRY((this->*steps.at(world_.below(steps.size())))());
      if (world_.below(3) == 0) WICK_TRY(call_(&FakeLinux::stat, kVisitor, "f"));
      if (world_.below(3) == 0) WICK_TRY(lock(some_idle()));
    }
    WICK_TRY(edit());
    return call_.expect_stored(stored_);
  }

 private:
  static constexpr size_t kHalf = FakeLinux::kPageSize + 5;
  static constexpr pid_t kVisitor = 3;

  int some_idle() { return idle_[world_.below(idle_.size())]; }
  std::string next_half() { return std::string(kHalf, ++letter_); }

  Result<void> lock(int file) {
    WICK_TRY(call_(&FakeLinux::lock, file));
    WICK_TRY(call_.expect_read(file, stored_));
    return call_.expect_stored(stored_);
  }
  Result<void> edit() {
    const int file = some_idle();
    WICK_TRY(lock(file));
    const std::string half = next_half();
    for (const size_t place : {size_t{0}, kHalf}) WICK_TRY(call_(&FakeLinux::write, file, place, half));
    stored_ = half + half;
    return call_(&FakeLinux::sync, file);
  }
  Result<void> edit_in_an_outage() {
    const int file = some_idle();
    WICK_TRY(lock(file));
    WICK_TRY(call_(&FakeLinux::write, file, 0, next_half()));
    world_.cluster().partition({"w0"});
    const Result<void> synced = call_(&FakeLinux::sync, file);
    world_.cluster().world().heal();
    return expect_refusal(synced, "a save in an outage");
  }
  Result<void> be_killed() {
    const int file = WICK_TRY(call_(&FakeLinux::open, kVisitor, "f", O_RDWR | O_TRUNC));
    WICK_TRY(call_(&FakeLinux::write, file, 0, next_half()));
    call_.kill(kVisitor);
    return {};
  }
  // The second half must not land in the stored version, even once that is on the inode again.
  Result<void> lose_lock() {
    const int file = WICK_TRY(call_(&FakeLinux::open, kVisitor, "f", O_RDWR));
    WICK_TRY(lock(file));
    const std::string half = next_half();
    WICK_TRY(call_(&FakeLinux::write, file, 0, half));
    world_.linux_of(0).lose_locks();
    if (world_.below(2) == 0) WICK_TRY(lock(some_idle()));
    WICK_TRY(expect_refusal(call_(&FakeLinux::write, file, kHalf, half), "a write after a loss"));
    return expect_refusal(call_(&FakeLinux::close, file), "a close after a loss");
  }
  Result<void> edit_elsewhere() {
    const std::string half = next_half();
    stored_ = half + half;
    const int file = WICK_TRY(call_.on(1, &FakeLinux::open, kVisitor, "f", O_RDWR));
    WICK_TRY(call_.on(1, &FakeLinux::write, file, 0, stored_));
    return call_.on(1, &FakeLinux::close, file);
  }

  FakeMachines& world_;
  Caller call_;
  std::vector<int> idle_;
  char letter_ = 'a';
  std::string stored_ = std::string(2 * kHalf, 'a');
};

Result<void> append_past_a_loss(FakeMachines& world) {
  Caller call(world);
  world.save("f", "first\n");
  const int log = WICK_TRY(call(&FakeLinux::open, 1, "f", O_WRONLY | O_APPEND));
  const int idle = WICK_TRY(call(&FakeLinux::open, 2, "f", O_WRONLY | O_APPEND));
  Result<void> written;
  world.on(0, [&](FakeLinux& os) {
    written = os.write(log, 0, "a line that is lost\n");
    os.lose_locks();
  });
  WICK_TRY(written);
  world.pause(3s);
  WICK_TRY(expect_refusal(call(&FakeLinux::write, log, 0, "refused\n"), "the next append"));
  WICK_TRY(call(&FakeLinux::write, log, 0, "later\n"));
  WICK_TRY(call(&FakeLinux::close, log));
  WICK_TRY(expect_refusal(call(&FakeLinux::sync, idle), "another descriptor's sync"));
  WICK_TRY(call(&FakeLinux::sync, idle));
  return call.expect_stored("first\nlater\n");
}

Result<void> lock_a_new_file_after_a_death(FakeMachines& world) {
  Caller call(world);
  const int survivors = WICK_TRY(call(&FakeLinux::open, 1, "f", O_RDWR | O_CREAT));
  WICK_TRY(call(&FakeLinux::open, 2, "f", O_RDWR | O_TRUNC));
  call.kill(2);
  const int theirs = WICK_TRY(call.on(1, &FakeLinux::open, 1, "f", O_RDWR | O_CREAT));
  WICK_TRY(call.on(1, &FakeLinux::write, theirs, 0, "theirs"));
  WICK_TRY(call.on(1, &FakeLinux::close, theirs));
  WICK_TRY(call(&FakeLinux::lock, survivors));
  WICK_TRY(call.expect_read(survivors, "theirs"));
  return call(&FakeLinux::close, survivors);
}

Result<void> lock_a_file_that_both_have_emptied(FakeMachines& world) {
  Caller call(world);
  world.save("f", "12345");
  const int survivors = WICK_TRY(call(&FakeLinux::open, 1, "f", O_WRONLY | O_TRUNC));
  WICK_TRY(call(&FakeLinux::open, 2, "f", O_WRONLY | O_TRUNC));
  call.kill(2);
  WICK_TRY(call(&FakeLinux::lock, survivors));
  WICK_TRY(call(&FakeLinux::write, survivors, 0, "67"));
  WICK_TRY(call(&FakeLinux::close, survivors));
  return call.expect_stored("67");
}

Result<void> store_past_a_loss(FakeMachines& world) {
  Caller call(world);
  world.save("f", "......");
  world.save("other", "");
  const int file = WICK_TRY(call(&FakeLinux::open, 1, "f", O_RDWR));
  const int anothers = WICK_TRY(call(&FakeLinux::open, 2, "f", O_RDWR));
  WICK_TRY(call(&FakeLinux::store, file, 0, "one"));
  world.cluster().partition({"w0"});
  WICK_TRY(expect_refusal(call(&FakeLinux::close, anothers), "a save in an outage"));
  world.cluster().world().heal();
  WICK_TRY(call(&FakeLinux::lock, WICK_TRY(call(&FakeLinux::open, 1, "other", O_RDONLY))));
  WICK_TRY(call(&FakeLinux::store, file, 3, "two"));
  WICK_TRY(expect_refusal(call(&FakeLinux::sync, file), "the mapping's sync"));
  return call.expect_stored("......");
}

// It is killed while it waits for its turn, which a save has.
Result<void> be_killed_before_a_write(FakeMachines& world) {
  Caller call(world);
  world.save("f", "old");
  const int file = WICK_TRY(call(&FakeLinux::open, 1, "f", O_RDWR));
  WICK_TRY(call(&FakeLinux::write, file, 0, "new"));
  const int copy = world.linux_of(0).copy(file, 2);
  world.cluster().partition({"w0"});
  Threads calls(world.loop());
  calls.spawn([&] { world.on(0, [&](FakeLinux& os) { std::ignore = os.close(copy); }); });
  world.loop().sleep_for(1s);
  Result<void> written;
  calls.spawn([&] { world.on(0, [&](FakeLinux& os) { written = os.write(file, 0, "bad"); }); });
  world.loop().sleep_for(1s);
  world.on(0, [](FakeLinux& os) { os.interrupt(1); });
  world.cluster().world().heal();
  calls.join();
  WICK_TRY(expect_refusal(written, "a killed write"));
  WICK_TRY(call(&FakeLinux::close, file));
  return call.expect_stored("new");
}

class GivenUpDrafts : public testing::TestWithParam<uint64_t> {
 protected:
  static std::string wrong_in(const std::function<Result<void>(FakeMachines&)>& story) {
    return tell(GetParam(), Flaw::none, [&](FakeMachines& world) {
      const Result<void> outcome = story(world);
      return outcome ? "" : outcome_text(outcome);
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUpDrafts, testing::ValuesIn(seeds(6)));

TEST_P(GivenUpDrafts, EveryLockShowsTheStoredVersion) {
  EXPECT_EQ(wrong_in([](FakeMachines& world) { return Mishaps(world).tell(); }), "");
}

TEST_P(GivenUpDrafts, AnAppenderHearsOfItsLostLinesAndGoesOn) { EXPECT_EQ(wrong_in(append_past_a_loss), ""); }

TEST_P(GivenUpDrafts, ALockOnANewFileIsOnTheNamesFile) {
  EXPECT_EQ(wrong_in(lock_a_new_file_after_a_death), "");
}

TEST_P(GivenUpDrafts, ATakerThatHasOnlyEmptiedTheFileGoesOn) {
  EXPECT_EQ(wrong_in(lock_a_file_that_both_have_emptied), "");
}

TEST_P(GivenUpDrafts, AnotherFilesLockLetsNoLaterStoresThrough) {
  EXPECT_EQ(wrong_in(store_past_a_loss), "");
}

TEST_P(GivenUpDrafts, AWriteThatIsKilledBeforeItsTurnDoesNothing) {
  EXPECT_EQ(wrong_in(be_killed_before_a_write), "");
}

}  // namespace
}  // namespace wick::test
