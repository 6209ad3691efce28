// A simulated cluster whose jobs run C++ functions, and which counts how often each really ran.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "support/fake_sandboxes.h"
#include "support/sim_cluster.h"
#include "wick/jobs.h"

namespace wick::test {

struct Execution {
  process::FakeProcess& process;
  std::string node = process.variable("WICK_NODE");
  int frame = number("WICK_FRAME");
  int attempt = number("WICK_ATTEMPT");

  int number(std::string_view variable) const { return std::stoi("0" + process.variable(variable)); }
  // Gives the status, for a body to return.
  int exit_after(Duration time, int status = 0) const {
    process.work_for(time);
    return status;
  }
};

using Body = std::function<int(Execution&)>;

inline Body lasting(Duration time) {
  return [time](Execution& run) { return run.exit_after(time); };
}

class Studio {
  // Before the cluster, whose processes use them until it is gone.
  std::map<std::string, size_t> executions_;
  std::map<uint64_t, std::string> commands_;  // By job.
  size_t running_ = 0;

 public:
  static void test(uint64_t seed, const Shape& shape, const std::function<void(Studio&)>& body,
                   const sim::Network& network = {});
  static void test(const Shape& shape, const std::function<void(Studio&)>& body) { test(1, shape, body); }
  static void test_seeds(const Shape& shape, const std::function<void(Studio&)>& body) {
    for (const uint64_t seed : seeds(1)) test(seed, shape, body);
  }

  Jobs jobs() { return Jobs(cluster.client()); }
  Client add_user(const std::string& name);

  Command command(Body body);
  Result<Capability> try_submit(Body body, const JobOptions& options = {});
  Capability submit(Body body, const JobOptions& options = {}) {
    return must(try_submit(std::move(body), options));
  }

  int status_of(const Capability& job) { return must(jobs().result(job, now() + 20min)).status; }
  std::vector<proto::Attempt> history(const Capability& job);
  size_t executions(const Capability& job) { return executions_[commands_.at(job.object)]; }
  size_t running() const { return running_; }
  size_t processors_in(proto::ProcessorStatus::State state);

  // Nothing then leads round a cut link.
  void drop_bypasses();

  Instant now() { return cluster.loop().now(); }
  void sleep(Duration time) { cluster.loop().sleep_for(time); }
  Duration random(Duration below) { return Duration(cluster.loop().random_below(below.count())); }

  SimCluster cluster;

 private:
  Studio(uint64_t seed, const Shape& shape) : cluster(seed, shape) {}
};

}  // namespace wick::test
