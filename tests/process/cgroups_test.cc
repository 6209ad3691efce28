// Which cgroups a node takes for its own, on a folder that imitates them.
#include "servers/process/sandbox/cgroups.h"

#include <gtest/gtest.h>
#include <sys/xattr.h>

#include <fstream>

#include "wick/threads.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

TEST(Cgroups, OnlyOneThatIsDelegatedToTheNodeAloneIsTaken) {
  const fs::path mount = fs::path(testing::TempDir()) / ("wick-cgroups-" + std::to_string(getpid()));
  const Finally clean_up([&] { fs::remove_all(mount); });
  const fs::path own = mount / "wick.service";
  fs::create_directories(own);
  const std::string pid = std::to_string(getpid()) + "\n";
  const auto taken = [&](const std::string& place, const std::string& controllers, const std::string& procs) {
    std::ofstream(mount / "place") << place;
    std::ofstream(own / "cgroup.controllers") << controllers;
    std::ofstream(own / "cgroup.procs") << procs;
    return delegated_cgroup(mount, mount / "place") == own;
  };
  EXPECT_FALSE(taken("0::/wick.service\n", "cpu memory\n", pid));
  if (setxattr(own.c_str(), "user.delegate", "1", 1, 0) != 0) GTEST_SKIP() << "no extended attributes here";
  EXPECT_TRUE(taken("0::/wick.service\n", "cpu memory\n", pid));
  EXPECT_FALSE(taken("0::/wick.service\n", "cpu memory\n", pid + "1\n"));
  EXPECT_FALSE(taken("0::/wick.service\n", "cpuset memory pids\n", pid));
  EXPECT_FALSE(taken("4:memory:/other\n0::/wick.service\n", "cpu memory\n", pid));
}

}  // namespace
}  // namespace wick::process
