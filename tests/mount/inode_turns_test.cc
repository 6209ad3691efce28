#include <gtest/gtest.h>

#include "mount/files/inodes.h"
#include "wick/linux_loop.h"

namespace wick::mount {
namespace {

// A rename wants both turns, while the file's writer has one and is about to take the other.
TEST(InodeTurns, WhoeverWantsSeveralHasNoneWhileItWaits) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    Inodes inodes({}, 0, 0);
    const InodeRef follower = inodes.add(inodes.at(kRootId), {.name = "log", .kind = EntryKind::file});
    const InodeRef log = inodes.add(inodes.at(kRootId), {.name = "log", .kind = EntryKind::file});
    std::ignore = take_turn(*loop, *follower);
    Semaphore::Held writers = take_turn(*loop, *log);
    std::vector<Semaphore::Held> renamers;
    Threads renamer(*loop);
    renamer.spawn([&] { renamers = take_turns(*loop, {{follower->id, follower}, {log->id, log}}); });
    loop->yield();
    Semaphore::Held second = follower->turn->try_acquire();
    EXPECT_TRUE(second);

    writers = {};
    loop->yield();
    EXPECT_TRUE(renamers.empty());
    EXPECT_TRUE(log->turn->try_acquire());

    second = {};
    renamer.join();
    EXPECT_EQ(renamers.size(), 2);
    EXPECT_FALSE(follower->turn->try_acquire() || log->turn->try_acquire());
  });
}

}  // namespace
}  // namespace wick::mount
