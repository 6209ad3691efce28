// Jobs that share their stored environments.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "run/studio.h"

namespace wick::test {
namespace {

using Variables = std::vector<std::string>;

Variables shell(int which) {
  Variables variables;
  for (int count = 0; count < 60; ++count)
    variables.push_back(fmt::format("TEST_{}={:*<50}", count, fmt::format("/opt/{}/{}", which, count)));
  return variables;
}

std::map<std::string, std::string> by_name(const auto& variables) {
  std::map<std::string, std::string> found;
  for (const std::string& variable : variables) {
    if (variable.starts_with("TEST_")) found[variable.substr(0, variable.find('='))] = variable;
  }
  return found;
}

// It exits with `status` if it has just those variables. The last setting of a name counts.
Capability submit(Studio& studio, Jobs jobs, const Variables& variables, int status = 0) {
  Command command = studio.command([=](Execution& run) {
    return by_name(run.process.plan().environment()) == by_name(variables) ? status : 99;
  });
  command.environment = variables;
  return must(jobs.submit(command, {}));
}

int64_t bases(Studio& studio, const std::string& event) {
  return studio.cluster.world().total("run_environments_" + event + "_total");
}

// A retry reads the descriptor from the store.
void expect_again(Studio& studio, const Capability& job) {
  ASSERT_EQ(must(studio.jobs().retry(job)), 1);
  EXPECT_EQ(studio.status_of(job), 1);
}

TEST(Environments, ComeBackAsTheyWereGiven) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    std::mt19937 dice(studio.cluster.loop().random_below(UINT32_MAX));
    std::vector<Capability> jobs;
    for (int count = 0; count < 100; ++count) {
      Variables variables = shell(count % 3);
      const auto any = [&] { return variables.begin() + static_cast<int>(dice() % variables.size()); };
      for (int edits = count < 3 ? 0 : static_cast<int>(dice() % 3); edits > 0; --edits) {
        variables.erase(any());
        std::iter_swap(any(), any());
        variables.insert(any(), fmt::format("TEST_{}={}", dice() % 60, count));
        if (dice() % 2 == 0) variables.push_back(fmt::format("TEST_LAST_{}=", edits));
      }
      jobs.push_back(submit(studio, studio.jobs(), variables, 1));
    }
    for (const Capability& job : jobs) EXPECT_EQ(studio.status_of(job), 1);
    EXPECT_EQ(bases(studio, "stored"), 3);
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    for (const Capability& job : jobs) expect_again(studio, job);
  });
}

TEST(Environments, AreNotSharedBetweenUsers) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Client other = studio.add_user("other");
    for (const Jobs& jobs : {studio.jobs(), Jobs(other), studio.jobs(), Jobs(other)})
      EXPECT_EQ(studio.status_of(submit(studio, jobs, shell(0))), 0);
    EXPECT_EQ(bases(studio, "stored"), 2);
  });
}

TEST(Environments, ABaseGoesWithItsLastUser) {
  Studio::test({.processors = 1, .settings = {.job_memory = 20s}}, [](Studio& studio) {
    const auto is_forgotten = [&](const Capability& job) {
      return studio.cluster.eventually([&] { return !studio.jobs().status(job); });
    };
    const Capability first = submit(studio, studio.jobs(), shell(0));
    studio.sleep(15s);
    const Capability second = submit(studio, studio.jobs(), shell(0), 1);
    ASSERT_TRUE(is_forgotten(first));
    studio.sleep(5s);
    expect_again(studio, second);
    EXPECT_EQ(bases(studio, "erased"), 0);

    ASSERT_TRUE(is_forgotten(second));
    ASSERT_TRUE(studio.cluster.eventually([&] { return bases(studio, "erased") == 1; }));
    const Capability third = submit(studio, studio.jobs(), shell(0), 1);
    EXPECT_EQ(studio.status_of(third), 1);
    expect_again(studio, third);
    EXPECT_EQ(bases(studio, "stored"), 2);
  });
}

}  // namespace
}  // namespace wick::test
