#include "mount/files/releases.h"

#include <gtest/gtest.h>

#include "mount/fuse/connection.h"

namespace wick::mount {
namespace {

TEST(Releases, OneThatWasReadAndHasNotRunYetIsWaitedFor) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    Connection with_nothing_queued(*loop);
    Releases releases(*loop, with_nothing_queued);
    bool published = false;
    Threads dispatcher(*loop);
    dispatcher.spawn([&] {
      const Releases::Ticket ticket(releases);
      for (int turn = 0; turn < 10; ++turn) loop->yield();
      published = true;
    });
    releases.collect();
    releases.wait();
    EXPECT_TRUE(published);
  });
}

}  // namespace
}  // namespace wick::mount
