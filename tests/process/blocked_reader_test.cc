// A thread that waits in a read of a pipe is found through the real /proc.
#include "servers/process/sandbox/blocked_reader.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <functional>
#include <thread>

#include "platform/linux/descriptor.h"

namespace wick::process {
namespace {

TEST(BlockedReader, IsFoundOnItsOwnPipeOnly) {
  const Descriptor proc(open("/proc", O_RDONLY | O_DIRECTORY));
  std::array<std::array<int, 2>, 2> ends{};
  for (auto& pair : ends) ASSERT_EQ(pipe(pair.data()), 0);
  const std::array owned{Descriptor(ends[0][0]), Descriptor(ends[0][1]), Descriptor(ends[1][0]),
                         Descriptor(ends[1][1])};
  EXPECT_FALSE(has_blocked_reader(proc.get(), ends[0][1]));

  char byte = 0;
  std::thread reader([&] { EXPECT_EQ(read(ends[0][0], &byte, 1), 1); });
  bool found = false;
  for (int tries = 0; tries < 100 && !found; ++tries) {
    usleep(20'000);
    found = has_blocked_reader(proc.get(), ends[0][1]);
  }
  EXPECT_TRUE(found);
  EXPECT_FALSE(has_blocked_reader(proc.get(), ends[1][1]));
  EXPECT_EQ(write(ends[0][1], "x", 1), 1);
  reader.join();
}

// Runs `wait` in a process that is alone in a folder like /proc, and says whether a watch comes to count it.
bool is_found_waiting(int looks, const std::function<void(int pipe)>& wait) {
  std::array<int, 2> ends{};
  EXPECT_EQ(pipe(ends.data()), 0);
  const std::array owned{Descriptor(ends[0]), Descriptor(ends[1])};
  const pid_t child = fork();
  if (child == 0) {
    for (;;) wait(ends[0]);
  }
  std::string folder = testing::TempDir() + "proc-XXXXXX";
  EXPECT_NE(mkdtemp(folder.data()), nullptr);
  std::filesystem::create_symlink("/proc/" + std::to_string(child), folder + "/2");
  const Descriptor proc(open(folder.c_str(), O_RDONLY | O_DIRECTORY));
  InputWatch watch;
  bool found = false;
  for (int look = 0; look < looks && !found; ++look) {
    usleep(10'000);
    found = watch.is_awaited(proc.get(), ends[1]);
  }
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  std::filesystem::remove_all(folder);
  return found;
}

TEST(BlockedReader, PollingCountsOnceTheJobHasBeenIdleForAWhile) {
  const auto polls = [](int pipe) {
    pollfd watched{pipe, POLLIN, 0};
    poll(&watched, 1, 1000);
  };
  EXPECT_FALSE(is_found_waiting(3, polls));
  EXPECT_TRUE(is_found_waiting(3000, polls));
  EXPECT_TRUE(is_found_waiting(3000, [](int pipe) {
    fd_set watched{};
    FD_SET(pipe, &watched);
    select(pipe + 1, &watched, nullptr, nullptr, nullptr);
  }));
  EXPECT_TRUE(is_found_waiting(3000, [](int pipe) {
    const Descriptor epoll(epoll_create1(0));
    epoll_event event{.events = EPOLLIN};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, pipe, &event);
    epoll_wait(epoll.get(), &event, 1, -1);
  }));
  EXPECT_FALSE(is_found_waiting(20, [](int /*pipe*/) { poll(nullptr, 0, -1); }));
}

}  // namespace
}  // namespace wick::process
